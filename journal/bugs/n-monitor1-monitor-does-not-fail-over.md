# n-monitor1: the monitor did not fail over

**Found by** a tester (a model) of the clients.

**Symptom.** The console's monitor stayed at "Connecting" while the link's server was down, or while its region was lost, although the console had moved to another server.

**Cause.** A worker's scripts can come only from the page's origin, and the link worker did not control a console's first load. The monitor selected its region once, and never replaced its link.

**Fix.** The console asks the link worker to control it. A monitor that is not connected probes its region every 3 s, and starts again in another if only others answer. It replaces a worker that has failed, and shows why it cannot start.

**A second bug.** `TestReportPageReadsFromAnotherServer` then failed. The link worker answered the console's probe of its dead origin from another server, so the console could select the dead one again.
Every console that the worker already controlled had that race. The probe now has a query, which the worker leaves alone.

**Cost.** The monitor stays in the other region until it is turned off. In a browser without service workers it cannot start while the link's server is down, and says so.

**Test.** `TestMonitorOutlastsTheLinksServerAndItsRegion`.
