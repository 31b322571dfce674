# n-late3: an attendee on a mobile link had no picture for 8 s (open)

**Found by** the campaign: seed 1502668, one of two failures of seeds 1502000 to 1503999.

**How it showed.** At 23.3 s, 7 s after the last fault, the attendee lowered its own level from full to audio. It rose again at 31.3 s. Its audio continued.

**Cause.** Not confirmed. The 8 s are `linkHold`, so the attendee blamed its own link. It had the full level again 0.5 s after that hold.

**Fix.** None has been tried.

**Test.** `TestMobileAttendeeKeepsThePictureAfterTheLastFault` is marked as intermittent. The seed passes after later changes, which may only have hidden the bug.
