# Z2: four tests of impaired links passed on their one seed only

**Found by** an audit of the history (a model). The four tests now run on seeds 1 to 10, with unchanged limits. They hid three bugs.

## A narrow uplink was filled with tests of UDP

**How it showed.** At 300 kbit/s with a queue of 2 s, `TestNarrowUplinkCarriesAudio` had 40% of its audio late or lost on 6 of 10 seeds.

**Cause.** The first key frame queued for over 1.5 s, so all servers seemed silent for a moment. `isOnlyOnStreams` was true if no server responded at all, and the
speaker recorded "on TCP because UDP does not answer" while all its sessions were on UDP. It then tested UDP with trains of 330 kbit/s, which filled the uplink
and failed for as long as it stayed narrow. Any outage of 600 ms set that state, and the first train that passed replaced all sessions, which lost 2 audio frames.

**Fix.** That state needs a server that responds over TCP. All three uplinks pass on seeds 1 to 30. **Cost.** None known.

## A growing downlink queue was noticed late

**How it showed.** At 1 Mbit/s with a queue of 2 s, `TestSpeakerWithANarrowDownlinkHearsAndIsHeard` played 94.6% of the audio in time on 3 of 10 seeds.

**Cause.** The queue's age counted from the first feedback that waited 180 ms, and one that waited 173 ms restarted it. A try of video was declined after 850 ms,
when 810 ms were queued.

**Fix.** The queue's age counts from 60 ms. The verdict still needs 180 ms, so a burst that only drains is judged as before. Seeds 1 to 24 play 98.5% or more.

**Cost.** A queue that takes over 200 ms to grow from 60 to 180 ms pauses video even if it would then have drained. On seed 19 the test's last check lacks 1 of 60
video frames after the recovery, which was not examined.

## Jitter delayed the acceptance of a long path

**How it showed.** With a wrong calendar, 8 ms of jitter and 2% loss, `TestDistantSpeakerWithAnImpairedLinkHasTrueCaptureTimes` was still 159 ms early after 6 s on 5 of 10 seeds.

**Cause.** A window whose least delay was 2 ms off the floor counted as evidence of a queue, although jitter alone moves it by that much. Two such windows could
also move the floor up to an outlier.

**Fix.** A window within the measured jitter of the floor changes no score, and only lowers the floor. What raises the score is unchanged.
The tests of full and varying queues date nothing late on seeds 1 to 6, before and after.

**Cost.** A standing queue whose least delay varies by less than its jitter is taken for a path sooner.

**Still open.** Each lost packet lowers the score, so acceptance can take over 6 s: on 1 of seeds 1 to 40 at 2% loss, and usually at 5%
(`TestDistantSpeakerWithModerateLossSoonHasTrueCaptureTimes`, marked). Loss is what tells a full queue from a path; see [f13-distant-speaker.md](f13-distant-speaker.md).

## A server withdraws just before its downlink recovers

`TestServersStayReadyIfAllDownlinksAreCongested` failed on one seed in the audit. It passes on seeds 1 to 10, before and after these fixes, and fails on 17 and 26 of 1 to 30.
The test restores the three downlinks 1 s apart, and the last server withdraws after about 0.9 s as the only congested one. That may be right, since
`TestServerWithACongestedDownlinkLosesItsReadiness` expects such a server to withdraw. No fix was tried, and the test is unchanged.

**Correction, and the fix.** With shifted packets 9 of the seeds 1 to 40 failed, five of them while all three downlinks were narrow. The queue follows the load: a server
that others avoid drains, reports itself available after 5 s, and is congested again only when the two others have refused the load in turn, which takes longer than
the withdrawal delay of 1 s. That delay is now 3 s if every available sibling was unavailable in the last 30 s. Seeds 1 to 80 pass, and the test runs 20.

**Cost.** In that state a server whose congestion is its own withdraws 2 s later.
