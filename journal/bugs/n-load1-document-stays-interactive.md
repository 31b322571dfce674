# n-load1: a page's load event never came

**Found by** the browser tests: about 1% of loads on lossy links, and `TestAttendeeGoesOnAirWithConsentAndReturns` under load.

**Cause.** HTML lets a media element delay the load event until it has a frame. If the page's script created its video element before the logo had arrived, and no speaker was on air, the document stayed `interactive`.
A page of four lines shows it every time. The page itself worked, and the tests' driver waited for an event that need not come.

**Fix.** The player gives its video element a track only after the load event or with the first picture. The driver waits for the scripts, style sheets and images.

A WHEP player has no sign of its first frame before its elements have their tracks, so its session waits for the load event instead, for at most 2 s.

The attendee page's logo is lazy, so it does not delay that event.

**Cost.** None measured.

**Test.** `TestAttendeePageFinishesLoadingWithNobodyOnAir`, `TestWHEPPageFinishesLoadingWithNobodyOnAir`, `TestWHEPPageFinishesLoadingWithoutItsLogo`. `TestPageWhoseVideoHasNoFrameCountsAsLoaded` times out with the earlier driver.
