# n-monitor1: monitor does not fail over

**Found by** a tester (a model) of the clients.

**Symptom.** The console's monitor stays at "Connecting" while the link's server is down, or while its region is lost, although the console has moved to another server.

**Cause.** `console_monitor.js` asks only the page's origin, selects its region once, and never restarts its link.

**Open.** No fix was tried, and no test is marked.
