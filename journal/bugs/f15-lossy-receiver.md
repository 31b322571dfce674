# F15: one lossy server took the video from its siblings

**Found by** a tester (a model) of the live path.

**How it showed.** One server dropped 40% of its inbound UDP. A viewer on a healthy sibling played 15% of the other region's video.

**Cause.** A server that answered heartbeats got a third of the first copies. Their loss, and the requests for its own gaps, exceeded the budget for
resends.

**Fix.** A sender avoids a server whose loss is 10 points above twice that of a sibling, until 15 s after that ends, and logs a warning. It resends no
video to that server, whose siblings can supply it.

**Test.** `TestLossyReceiverCostsItsSiblingsNoVideo`, at 20%, 40% and 60%. Without the rule for resends, 79 of 630 frames stayed unplayable at 60%.

**Cost.** Detection takes seconds. Loss below the threshold is left to parity and resends.
