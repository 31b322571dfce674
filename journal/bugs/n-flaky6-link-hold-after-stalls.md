# n-flaky6: a page had only sound for a minute after an overload of its processor

**Found by** `TestDemoLinkOpenedTwiceFeedsOnePageFromTheOther`, under CPU load.

**Symptom.** The page that the server fed had no video for 57 s after its last stall, until the test ended. It supplied its neighbor only with audio.

**Cause.** On a busy computer, packets arrived 80 to 115 ms late for 300 ms or more while the page's own timers were on time, so they had waited in another process.
That counts as an overload of the downlink, and a second one raises the hold from 8 s to 64 s. A neighbor's burst usually ends the hold within 3 s, but a page without a supplier gets none.

**Fix.** Within 15 s of an overload of the processor, the hold doubles instead. A larger delay allowance would detect a narrow link later, at the cost of audio,
and bursts from the server would cost egress. Neither was built.

**Test.** `TestServerFedVideoReturnsAfterPacketDelaysBetweenStalls`.

**Cost.** An attendee with both stalls and a narrow link makes two more failed tries before its hold reaches 2 minutes. After a long overload, the hold can still be as long as the overload was.

**Second fix.** Padding replaces the holds ([path-estimator.md](../decisions/path-estimator.md)), and an overload without video ends the backoff.
Before that, in `TestServerFedVideoReturnsSoonAfterALongOverloadWithPacketDelays`, video returned 34 s after an overload of 80 s, and 72 s after one of 3 minutes.

**Attempts.** With a cap of 16 s on the hold, video that overloads the processor did so for 120 s of 240 s, against a limit of 60 s. Ending the hold 15 s after the last stall,
with the processor's backoff, passed that test and 200 campaign seeds, for three more failed tries in `TestVideoThatCausesAStallAndPacketDelaysIsRetriedWithBackoff`.
It was not run with real pages, and is not included.
