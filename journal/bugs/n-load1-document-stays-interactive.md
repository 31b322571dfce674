# n-load1: a page's load event never came

**Found by** the browser tests: about 1% of loads on lossy links, and `TestAttendeeGoesOnAirWithConsentAndReturns` under load.

**Cause.** HTML lets a media element delay the load event until it has a frame. If the page's script created its video element before the logo had arrived, and no speaker was on air, the document stayed `interactive`.
A page of four lines shows it every time. The page itself worked, and the tests' driver waited for an event that need not come.

**Fix.** The player gives its video element a track only after the load event or with the first picture. The driver waits for the scripts, style sheets and images.

**What remains.** A page that plays by WHEP creates other media elements, which can keep its loading indicator until the first frame.

**Test.** `TestAttendeePageFinishesLoadingWithNobodyOnAir`. `TestPageWhoseVideoHasNoFrameCountsAsLoaded` times out with the earlier driver.
