# E5: a banner was hidden or refused

**Found by** a tester (a model) of the previous round.

**Symptom.** It did not show in full screen, and 100 Japanese characters were refused.

**Cause.** It lay outside the full-screen element, and the limit was 280 bytes.

**Fix.** Since 3e9d211 it is inside, and the limit is 400 bytes, or 133 Japanese characters.

**Test.** `TestPageShowsEverySpeakerAndTheBannerOnEveryScreen`, in Chromium.

**Cost.** A long banner leaves less of a view's datagram to the speakers' names.
