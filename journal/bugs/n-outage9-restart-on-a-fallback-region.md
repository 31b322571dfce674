# n-outage9: a restarted speaker was aired after the end

**Found by** the campaign, in seed 9000962.

**Symptom.** A meeting ended while the fallback region was cut off. The speaker's own servers then paused, and its program restarted. Attendees on the fallback region saw that speaker for 4 s.

**Cause.** The speaker stored a restriction only if a server that it dialed lacked it, and it does not dial the fallback region while its own works. It never stored an end (J-7).

**Fix.** It stores each restriction that any server, dialed or not, has not confirmed. That includes an end once two servers have had it, since no single lost disk can then strand the speaker.

**Cost.** With a fallback region, each mute writes a small file. After a restore that loses an end, a restarted speaker stays off air until all servers of its region answer.

**Test.** `TestRestartedSpeakerKeepsARestrictionThatItsFallbackRegionLacks`, and the seed in `TestRestartedSpeakerKeepsAnEndOnItsFallbackRegion`.
