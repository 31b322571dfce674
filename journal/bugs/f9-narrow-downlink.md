# F9: A narrow downlink cost audio before video

**Found by:** A tester (a model) of live media, on real processes.

**Symptom.** No audio on 1 Mbit/s with a queue of 1 s or on 700 kbit/s over TCP, 80% on 256 kbit/s, and no picture behind a short queue.

**Cause.** Nothing measured the attendee's own downlink, and its repairs filled it further.

**Fix.** [narrow-downlinks.md](../decisions/narrow-downlinks.md), in 3e9d211. All four cases now have 100% of their audio on real processes, and 15
frames/s where the picture fits.

**Test.** `TestNarrowDownlinkKeepsAudioAndTheLevelThatFits`, now also with the deep queue. The TCP and 256 kbit/s cases have no test of
their own.

**Cost.** Probes of the downlink while the level is lowered.
