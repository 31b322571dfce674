# n-dating9: a file whose video starts after its audio has no lip sync at first

**Found by** a tester (a model) of the timing fixes.

**Symptom.** With video from second 2, the picture led the sound by 1.97 s at first. Offsets of 0.2 to 0.3 s in either direction gave errors of that size.

**Cause.** ffmpeg sends the earlier track's excess at once, and the first burst's tracks were aligned at their starts.

**Fix.** The first burst is also held if its audio is read first. Video whose lead is at least 0.6 s below the audio's is postponed by the difference.

**Test.** `TestTrackOffsetKeepsLipSyncIfAudioIsReadFirst`. With ffmpeg and 2 s, lip sync is within 22 ms.

**Cost.** Such a session's first pictures wait about 50 ms.

**Remainder.** Video under 0.6 s late and audio under 0.4 s late kept their error during the first burst.
An ordinary burst of 0.5 s of which one track is only partly read looks the same when the hold ends.

**Attempt.** With both thresholds at 100 ms the marked test passes, but ffmpeg's sessions do not improve. With offsets of 0.3 s, on an overloaded machine,
the first picture was over 50 ms from its sound in 17 of 18 sessions, before and after. So the thresholds are not the only cause, and a fix must be measured with ffmpeg.

**Second fix.** ffmpeg sends a sender report before each track's first packet, and the receiver discarded it. Those reports now align the first burst.
With ffmpeg 9 and offsets of 280 ms either way, the error was 247 to 262 ms in 6 of 6 sessions. The reports alone were not enough:

| Step | Sessions over 50 ms |
| --- | --- |
| Reports | Late video 4 of 4: audio cancelled the hold of a single picture. |
| That hold stays | Late audio 10 of 20 under load: the second picture came after the hold of 10 ms. |
| A declared file's first picture is held for up to 200 ms | 1 of 147, by 64 ms, and 2 of 3 at a load of 7 per core |
| Reports align a declared file for 2 s instead of 0.5 s | 4 of 120 at a load of 5 per core, by 52 to 125 ms |

An undeclared file keeps the hold of 10 ms, since a live source must not wait. `TestFFmpegKeepsLipSyncOfAFileWithASmallTrackOffset` covers a declared one.

**Third fix.** Every call of the receiver was recorded in 540 sessions of ffmpeg 9, 12 to 15 at a time on two cores, and replayed. Five were wrong, by 234 to 542 ms:

| Sessions | Cause | Fix |
| --- | --- | --- |
| 3 | The hold began after the reports had dated a picture, and shifted the next ones twice. | No hold starts after such a picture. |
| 2 | The reports, which another goroutine reads, came after the hold's end. | A declared file's hold waits 200 ms longer for them. |

The replay now has no error. `TestFileKeepsLipSyncInEachReadOrderOfItsFirstBurst` also found that video was not held if the audio track existed without a packet.
Replayed as undeclared, 29 of the 540 are wrong before and after, since a live source does not wait.

**Open.** With stalls of 0.7 to 1.6 s, at a load of 100 on 32 cores, 7 real sessions of the fixed build were still wrong by 53 to 409 ms. That test stays marked.

**Rerun (Z7).** Without `source=file`, 78 sessions of real ffmpeg with offsets of 0 and 280 ms either way all had their first 40 pictures within 50 ms of the sound, on 6 busy cores.
The replay's read orders did not occur there. An undeclared file has no hold, so a stall can still cause them, which the known issue covers.

**Fourth fix.** CI failed `TestFFmpegStartsAFileWithASmallTrackOffsetInLipSync` by 205 ms, after ffmpeg had stalled for 0.7 s. `TestDeclaredFileKeepsLipSyncIfItsEncoderStallsInItsFirstBurst` models such stalls, and failed 44 of 200 seeds, by up to 1.3 s.

| Cause | Fix, for a declared file | Failures |
| --- | --- | --- |
| The hold ended before the first audio. | If the offer has audio, the hold waits up to 2 s for it. | 22 of 200 |
| A picture that was held across a step of the audio's clock was placed after its gap. | It is placed before. | 9 of 200 |
| The first picture was dated while its audio was undecided. | It waits for that. | 32 of 3,000 |
| After 2 s, an offset of under 150 ms was not corrected. | The reports align the whole file. | 17 of 3,000 |

Those 17 are 59 to 104 ms off, none at the first picture, and none among the test's 200 seeds.

**Cost.** A declared file whose offer has audio, and which sends none, starts 2 s late.
