# n-export2: video delayed resent audio on a speaker's narrow uplink

**Found by** `TestNarrowUplinkCarriesAudio`, after an unrelated change had moved its random losses.

**How it showed.** At 200 kbit/s, a lost audio packet arrived up to 480 ms after capture, above the 400 ms of the test, on 5 of 16
seeds.

**Cause.** The base delay, which stands for another program's queue, followed the queue of the speaker's own video. Audio waited about
175 ms at the median, and a resend waited twice.

**Fix.** On a narrow uplink the base delay rises only while no video is in flight, which alone left 10 of 48 seeds failing. Video also
waits from 25 ms above it, instead of 60 ms.

**Test.** The same test, unchanged. Its workload passed on 48 of 48 seeds, with a median of about 130 ms.

**Cost.** Video on a narrow uplink waits sooner.
