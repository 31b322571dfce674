# F11: Each pause of an unused server delayed main video longer

**Found by:** A tester (a model) of live media, on real processes.

**Symptom.** Attendees on TCP regained main video after 12, 12, 36 and 108 s. On 3e9d211 that case took 4 s each time, but with five
speakers the simulator still showed the growth, up to 30 s.

**Cause.** A paused server's floor stays unused, which demotes members. Each demotion tripled the hold, as if the promotion had come too
early.

**Fix.** A demotion while the floor is under 85% of its recent peak starts from the least hold.

**Test.** `TestMainVideoReturnsAsSoonAfterEachPauseOfAnUnusedServer`.

**Cost.** A server that keeps stalling changes these attendees' quality each time.
