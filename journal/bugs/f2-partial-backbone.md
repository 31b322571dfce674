# F2: a region heard nothing although a link to it worked

**Found by** a tester (a model) of the previous round.

**How it showed.** One European server was cut off from the US, and the other two from Asia. Asia heard nothing, and nobody was warned.

**Cause.** The speaker's one forwarder sent to every region itself, and no server had both links.

**Fix.** A server without a link passes that region's messages to a sibling that has it, and logs a warning.

**Test.** `TestTrafficLeavesFromAServerThatHasTheLink`, which fails with the delegation disabled. On real processes both regions hear at least 99.9%
of the audio.

**Cost.** One more hop on the LAN. The first 600 ms after the link fails are lost.
