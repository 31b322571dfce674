# n-office11: an office on Wi-Fi that stalls plays 2% to 3% of its main video late

**Open, in part. Found by** the scenario `office-4200`, in the simulator, seed 201. That office lost most of its main video after Go live, and after a pause of 4% of its members. It now plays 97%.
What remains is late video after each stall of an ancestor, so most sessions miss 99% of their picture. `TestOfficeOnStallingWiFiHasGoodSessions` is marked for that.

[The trees of a large LAN](../decisions/large-lan-trees.md) and [a site's link under a burst of rescues](../decisions/site-rescues.md) have the causes, the corrections and the next steps.
