# n-outage4: failed promotions took the budget of the picture

**Found by** the campaign, as `liveness_picture` in 17 of about 4,000 seeds from 6100000 and 7000000. Nearly all have a region that needs its whole floor, and a fallback region.

**Symptom.** After an outage, a cell whose members all had thumbnails spent 120 to 200 kB/s of its 480 on leases, and refused pictures.

**Cause.** A promotion recruits relays for the stripes that it adds. If a later stripe did not fit, the member's own stripes were released, but not those relays. They were told to pull main video from the server,
and the next attempt withdrew it. A withdrawn stripe is leased for a while, and each member tried once a second. Any cell near its limit did this, with or without a fallback region.

**Fix.** A failed promotion dismisses the relays that it has recruited, before they are announced.

**Test.** Only `TestFailedPromotionLeavesNobodyAStripeThatNobodyPlays` fails without the fix. Seed 6100323 lost its failure of the audio with this change, which was not traced.

**Cost.** None known.

## What remains

Six of those seeds still fail. Four were read, and their measured time falls into the return from the fallback region:

- Both regions then divide a floor that the audience needs, and members on TCP lose video for seconds. That is n-region1, and `TestAttendeesOnTCPKeepTheirVideoWhenTheirRegionReturns` is marked.
  [A larger share for the guests](x4-home-servers-unreachable.md#the-floor-of-a-failover) made it worse.
- In seeds 7000441, 7001058 and 7002065 an attendee on TCP took a stall of its long path for a narrow downlink. It stayed at audio for as long as it used the fallback region, and 3 to 4 s more.
  Resetting the level at the return would save only those seconds, and cost a really narrow link a second overload, so it was not built.

## The stall

After a loss, TCP on the long path delivers 10 to 16 kB/s for a moment. Cells that have only their floor refuse the padding that would correct that estimate. Two attempts were not kept:

- Resetting the level at the return, if the downlink had no limit before, raised the picture of 7001058 and 7002065 from 0% to 34% and 40%. The limit is 50%.
- Ignoring the first second of overloads on TCP to the fallback region passed both seeds. After the next change of the floor, 7002065 had two stalls 3.3 s apart and failed again.
  A downlink of 400 kbit/s shows its overloads 2.5 to 3 s apart too, so their timing cannot tell the two apart. Six such links were limited 3 s later, and had 22% of their audio instead of 41% for 4 s.

**Fix.** After a first overload on that path, the level rises at the first refusal of padding instead of the eighth, 4 s sooner. An overload within 30 s of a rise is believed as before.

**Test.** `TestAttendeeOnTCPRegainsThePictureAfterAStallInTheFallbackRegion`. Without the fix 7002065 fails, and so do 7004280 and 9501907. Which seeds have a stall moves with any change of timing:
7000441 passed before the division of the floor, failed with it, and passed again after the next change.

**Cost.** A link that is really narrow has its next overload sooner. With 6 of 24 such attendees at 400 kbit/s, the region had 93.4% and 93.6% of its audio on two seeds, instead of 93.9%. Doubting relapses too gave 92.0% on one.

## The first verdict keeps the picture

Every change of a packet's size moved the stall to other seeds, and the attendee then fell to audio for 2 to 8 s. The estimate was wrong, not its timing: it took the connection's rate during TCP's
recovery, 4 to 18 kB/s, for the downlink's. The queue was back at 2 ms within 0.2 s. A first verdict on that path now lowers the level only to the picture, and another overload is believed.

| Option | Failing seeds of eight that had shown it |
| --- | --- |
| Unchanged | 5 on one commit, 4 on the next |
| Raise the estimate to the picture's rate | 1 on the first. With excerpts the level did not fall, and pacing at that rate made the key frames late. |
| The picture, paced at twice its rate | 1 on the first, 2 on the next. Both lose their picture again at the return, which is n-region1. |

**Cost.** With 6 of 24 pages on TCP whose downlink falls to 400 kbit/s for half of the run, three seeds gave them 88.9%, 89.1% and 92.6% of their audio instead of 90.3%, 90.0% and 91.8%,
and 45% to 50% of their picture instead of 48% to 60%. At 200 kbit/s, audio was 67.7%, 65.3% and 66.6% instead of 67.8%, 66.3% and 69.8%.

**Open.** The stall itself still costs 0.5 s of audio, and the picture until the next key frame.

## Fewer packets in a full window

Seed 6100323 failed again after unrelated changes. Two or three losses near BBR's window of four segments held one attendee's audio for 0.8 s, and each waiting manifest was a segment of its own.
A cell of the fallback region now puts up to six manifests into one packet while that connection has unsent bytes.

With 30 pages without UDP, 1% loss and 90 ms to the fallback region, five simulated seeds went from 99.49% to 99.66% of the audio, and from 74% to 87% of the picture. One lost 0.2 points of audio.
**Seed 6100323 passes, but its whole run differs,** so that is no proof. A real kernel merges unsent messages into segments and the model does not, so the real gain is probably smaller. It was not measured, and the bug stays open.
