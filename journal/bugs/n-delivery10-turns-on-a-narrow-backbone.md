# n-delivery10: every turn costs audio on a narrow link between regions

**Found by** a tester (a model) of the core.

**Symptom.** On a link of 600 kbit/s with a queue of 600 ms, each change of the active speaker cost the other region 2.6 to 2.9 s of all audio. With turns of 10 s, 66% played.

**Cause.** A server removed its limit on main video once that had shed nothing for 3 s. That also holds while its speaker is not shown, and says nothing about the link.
Each of a region's servers has its own limit, so the next forwarder began without one.

**Fix.** The limit records whether main video has passed whole since it last shed. If not, its last rate applies again at the next turn. So it does if a sibling is shedding on that link.
In simulation, turns of 4 and 10 s keep over 99% of the audio instead of 61% to 89%.

**A regression of that fix.** A tester (a model) of it saw main video return 28 to 44 s after the link had recovered, instead of 2 to 8 s, since each server rose from 0 in its own turns.
An idle server's rate now rises and falls with that of a sibling that sheds, and a resumed limit counts only once it sheds.

**Tests.** `TestTurnsCostNoAudioOnALinkTooNarrowForThePicture` and `TestMainVideoReturnsSoonAfterANarrowLinkRecoversDuringTurns`.

**Cost.** After a recovery during turns, main video is shed for 9 to 16 s in simulation. On real processes it was missing for 14 s in two runs, as for one speaker; an earlier form of the change had 21 and 35 s on busy cores. Before, a turn ended that at once.
A server whose turn ended while it shed starts its next one from that rate, however much later.
