# C7: The checker did not notice a blank screen

**Found by:** A tester (a model) of the previous round.

**Symptom.** Frames without a channel left the figures unchanged, and quality changes came from the relay's callback.

**Cause.** The checker counted frames that were handed over, shown or not.

**Fix.** Since 3e9d211 it models the page's tiles (`checker/screen.go`).

**Test.** `TestVideoCountsOnlyWhereAScreenShowsIt` and `TestQualityChangesFollowThePictureAndNotTheCallback`.

**Cost.** None.
