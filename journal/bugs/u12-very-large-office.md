# U12: A very large office on a narrow line recovered slowly or not at all

**Found by:** `bench workloads`, in the simulator, seeds 70095 and 70129.

**Symptom.** `audio_stall` after a fault, from about 100 attendees for each Mbit/s of an office's line, or where one copy takes two thirds of it.

**Cause.** Answers to first requests for audio filled the line, with up to 2.1 MB/s for 900 behind 500 kB/s. Directives were then lost. Their
resends left in one burst and grew to 300 kB/s, and each late one caused a fault and more directives. A search of 256 members also missed the
few that had a stripe, so up to five copies entered.

**Fix.** Members of a site whose link has been full in the last minute ask the server for nothing, also across a failover. Its promotions and
resends are paced, its trees are not optimized, its second copies are merged, and no supplier is suspended for a late ticket. The search goes on
until it finds a supplier. After a failover, an office of 360 on 3.1 Mbit/s has 99.6% of its audio instead of 62%.

**Returning video.** On such a line, video that returned after a fault still took up to a quarter of the audio of single seconds.
Demoting the whole site after 1.5 s of overload was worse in 3 of the 4 runs that it changed: its 1,500 directives fill the line themselves.
A [paced limit for the site](../decisions/site-line.md#one-limit-for-the-site) ends the lasting losses. Those before it applies remain.

**Test.** `TestOfficeOfNineHundredOnANarrowLineOutlastsItsRelays` and `TestOfficeWhoseLineBarelyFitsOneCopyOutlastsAFailover`.
`TestVideoThatReturnsToANarrowOfficeCostsNoAudio` covers the limit. `TestLargeOfficeOnANarrowLineKeepsItsAudioWhenItsRelaysLeave` is marked.

**Leases.** With [audio from neighbors](../decisions/audio-leases.md), the marked case has 97.5% of its audio over five seeds, instead of 91.1%.

**Cost.** One byte in `Status`. For 10 s after a site's link was full, a member whose supplier fails has no rescue until it gets another.

**Other seeds.** On seeds 1 to 6 of `narrow_office.yaml`, the region has 95.0% to 99.9% of its audio, without a violation. On seed 2 the worst second has only 63%.
The margin is small: in the first version of the fix of n-relay1, 14 members that dialed another backup turned that run into 75% and `audio_stall`.

**The collapse for over 10 s** is [fixed](../decisions/site-rescues.md#a-narrow-line-audio-before-video). The loss in the second of the departure remains, and the marked test now bounds that second.
