# U12: A very large office on a narrow line recovered slowly or not at all

**Found by:** `bench workloads`, in the simulator, seeds 70095 and 70129.

**Symptom.** `audio_stall` after the office's relays fail, from about 100 attendees for each Mbit/s of its line, or where one copy takes two
thirds of it.

**Cause.** First requests for audio are always answered. For 900 behind 500 kB/s, those answers took up to 2.1 MB/s, and the directives of
promotions and replacements up to 0.9 MB/s.

**Fix.** `Status` tells members that their site's link has been full in the last 10 s. Those that are supplied within the site then ask the
server for nothing, and the tracker promotes at most 100 of them a second. The test's office had 98% of its audio instead of 30%, and all of
it 1 s after the fault. An office of 600 whose link had never been full took 4 s. Neither seed has a violation.

**What remains.** Seed 70129, where one copy takes two thirds of the line, still ends at about 89% of its audio. Resent directives keep that
line full. Its large office alone has 99.9%, and the difference is not explained. These figures predate the changes of K12.

**Test.** `TestOfficeOfNineHundredOnANarrowLineOutlastsItsRelays`.

**Cost.** One byte in `Status`. In such a site, a member whose supplier fails has no rescue until it gets another supplier.
