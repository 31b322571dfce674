# n-refusal2: a fallback region without a new key ended all attendees

**Found by** a tester (a model) of the fixes of delivery, on real processes.

**Symptom.** The fallback region had missed the reload after `rotate-key`. A restart of the attendees' own region for 3 s then stopped all six agents with "token signature is invalid".

**Cause.** Two refusals are final, and the servers of a region share one outdated file. On TCP that was old. On UDP it came with the [dial of a second server](n-outage8-further-delivery-seeds.md) after a refusal.

**Fix.** A guest cell does not answer a token whose signature it cannot verify, as for one of another meeting. The attendee's own region decides.

**Test.** `TestOnlyTheOwnRegionRefusesATokenOfAnUnknownKey`. In the tester's steps all six agents play again.

**Cost.** An attendee with an invalid link learns of that only when its own region answers.
