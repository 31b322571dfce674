# n-picture3: an agent's picture freezes for 2 s when a turn with shed main video ends

**Status.** Open, with no test. It is probably a regression of 6fd683e.

**Finder.** A tester (a model), on the picture's changes.

**Symptom.** Of two agents, one has a downlink of 900 kbit/s. The turn passes from a speaker on an uplink of 800 kbit/s to one on an unlimited link.
The unlimited agent had no picture for 2.0 to 2.4 s in 4 of 9 runs on real processes. A direct viewer had no such gap.
It also showed in one of the two reruns of n-picture1, after that fix.

**Cause.** Not confirmed. The hypothesis is that the narrow agent reaches the full level while the main channel carries a thumbnail, and supplies main stripes.
The next main key frame then overloads its downlink. In both reruns the narrow agent played a few main frames at the switch, so it was at the full level.

**Test.** The simulator did not reproduce it in 88 runs with those two links. They had 2 or 4 agents, shed turns of 12 to 40 s, thumbnails of 1 to 30 frames/s,
and a downlink that was narrow from the start or from the middle of the turn. From 1 s after the switch, at most 3 frames were late or lost.
Whether the narrow agent reached the full level in those runs was not checked.

**Fix.** None was tried.

**Later.** [A speaker says when it sheds](../decisions/announced-shedding.md) supersedes the status above.

**Rerun (Z7).** With the tester's links on real processes, 9 turns passed from the shedding speaker to the other. The wide agent's longest time without a main frame was 0.46 to 0.67 s,
each from the pin to the first frame, which includes the playout delay. It then played 30 frames/s. The freeze is gone.
