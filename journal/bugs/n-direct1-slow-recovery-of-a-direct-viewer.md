# n-direct1: a direct viewer recovers slowly after congestion (open)

**Found by** a tester (a model) of the viewer fixes.

**Symptom.** After 10 to 17 s of congestion that cost audio, main video returned after 34 to 47 s. Before the fix of n-delivery5 it took 7 s.

**Cause.** `levelLimiter` holds each level for 15 s, also without loss.

**Fix.** Padding ends the holds ([path-estimator.md](../decisions/path-estimator.md)): `TestDirectViewerRegainsFullQualityWhenItsDownlinkWidens`.

**Why it is open.** A player without transport-wide feedback keeps them, and the cell's own hold of up to 30 s applies when demotions recur. The fix of n-delivery5 stays, because a viewer otherwise loses a third of its audio for as long as its link is narrow.

**Test.** `TestViewerRegainsItsLevelSoonAfterCongestion` is marked as expected to fail.
