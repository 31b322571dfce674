# n-monitor1: the monitor did not fail over

**Found by** a tester (a model) of the clients.

**Symptom.** The console's monitor stayed at "Connecting" while the link's server was down, or while its region was lost, although the console had moved to another server.

**Cause.** A worker's scripts can come only from the page's origin, and the link worker did not control a console's first load. The monitor selected its region once, and never replaced its link.

**Fix.** The console asks the link worker to control it. A monitor that is not connected probes its region every 3 s, and starts again in another if only others answer. It replaces a worker that has failed, and shows why it cannot start.

**A second bug.** `TestReportPageReadsFromAnotherServer` then failed. The link worker answered the console's probe of its dead origin from another server, so the console could select the dead one again.
Every console that the worker already controlled had that race. The probe now has a query, which the worker leaves alone.

**Cost.** The monitor stays in the other region until it is turned off. In a browser without service workers it cannot start while the link's server is down, and says so.

**Test.** `TestMonitorOutlastsTheLinksServerAndItsRegion`.

## A region that does not answer

**Found by** a tester (a model) of the clients, as a lead.

**Symptom.** With the servers of the link's region paused, the monitor was blank for 29 s. It then connected, and showed no picture for as long as they stayed paused.

**Cause.** The link worker takes the server that answered last for busy, and waits 15 s for it. While that is the page's origin, it leaves scripts to the browser, which has no timeout for a worker's script.
So the new monitor's video worker never loaded.

**Fix.** The console and the monitor tell the link worker which server has just answered them. The monitor does not probe the lost region a second time. The picture returns after 7 s.

**Test.** `TestMonitorLeavesARegionThatDoesNotAnswer`.
