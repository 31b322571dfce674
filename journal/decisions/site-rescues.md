# A site's link under a burst of rescues

When many relays of an office stall or leave together, their consumers ask the server. The cap allows that, but the site's link does not carry it. All figures are simulated.

## An office of 4,200

`office-4200`, seed 301, one run each, of about 11 core-minutes. 4% of its members pause at 14 s, and its line carries 125 MB/s.

| Option | Main video, % | In the two seconds of the pause | Peak egress, MB/s | Audio, % |
| --- | --- | --- | --- | --- |
| The copies of the next section only | 67.6 | 31, 1 | 133 | 99.59 |
| And a bound on the site's rescues | 95.4 | 88, 90 | 105 | 99.97 |
| Or video from a neighbor, instead of the server | 97.2 | 94, 95 | 79 | 99.98 |
| The bound, and video from a neighbor and the server (chosen) | 96.7 | 91, 94 | 96 | 99.97 |

**The bound.** Rescues for members that are not entries take at most as many copies as probes have proven. Loss shows a full link too late: by then the entries have lost their video too.

**The lease.** The neighbor that first answers a [lease of audio](audio-leases.md) also sends the video, if it is on the LAN and half of its upload is free. Idle links now prefer members without children.
The lease needs no budget and no server. Its first version also suppressed the requests to the server, which is the better one at this size. But it is about 50 ms slower than a rescue, since
it waits for a manifest and then for a cold association, and most stalls last only 200 ms. In `office-wifi` with 300 members, on seeds 1 to 3:

| Option | Main video, % | Rescues, % of delivery |
| --- | --- | --- |
| No lease | 97.9, 98.2, 98.1 | About 0.8 |
| The lease replaces rescues | 98.0, 97.9, 97.8 | 0.26, 0.21, 0.59 |
| It replaces them until the chunk's deadline | 96.5, 98.0, 97.6 | 0.45, 0.37, 0.69 |
| The lease and rescues compete | 97.5, 97.8, 98.6 | |

Runs differ by about 0.4 points, so these rows hardly differ. I had expected the lease to remove most inherited stalls, and **it does not**: detection takes 100 ms, and the first video 55 ms more.

## Copies that could not grow

Audio may add entries at seven hops without a proof, so two cells of 1,930 had 24 each, and 12 to 16 of video. Video followed the audio's entries only if all of those were proven, and a round of probes
tested two more than the copies of video that flowed. So each waited for the other, and video stayed up to 12 hops deep.

Video now counts its own copies. With credit, a round tests a third more, and one probe in five may fail on its member's own Wi-Fi. Such a cell had 26 entries at Go live and 39 about ten seconds later, with 99% of its members within four hops of one.
This was not measured alone at full size.

## Where the late video is

A traced build followed each late chunk to the hop that delayed it most. Speakers are 125 ms away, so a chunk is announced at the age of 200 ms.

| Hop | Share of the late frames |
| --- | --- |
| From the planned supplier, with a median of 250 ms: its stall and its backlog | 29% |
| The first key frame at Go live, which is not yet owed | 22% |
| A rescue for the consumer of a stalled relay | 11% |
| The receiver's own stall | 10% |
| A chunk that was requested again on the LAN | 9% |
| A false verdict of a policer | 4% |

One cause was an estimator. Two pages in three measure their LAN at the ceiling of 50 Mbit/s, and one in ten under 12, on a link of 32. Such a page paced its children at that rate, and delayed them by 600 ms until it shed one.
A train over a data channel is only a lower bound, so only congestion now lowers the pace below 32 Mbit/s. Few such events remained in the trace. Its gain in main video, 0.1 points, is within the noise.

**What stands in the way** of good sessions: five links with a stall of 200 ms every 28 s each, and about 250 ms of slack. At 1.2 Mbit/s the same office has 99.6% of its main video and over 90% good sessions.

## A narrow line: audio before video

900 agents share 4 Mbit/s, and their 36 busiest relays vanish. This is their audio in the 10 s from a second before, in %.

| Option | Seed 8 | 10 | 12 | 18 | 110 | 112 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 98.0 | 91.9 | 90.4 | 97.1 | 92.1 | **58.5** |
| Unsent directives are no loss on a clear link | **57.6** | 89.9 | 93.0 | 98.7 | 92.8 | **51.3** |
| And first transmissions of directives are paced | **52.0** | | | | | 89.5 |
| Or video rescues get an eighth of a copy, except the entry's | **57.6** | 94.2 | 93.0 | 99.3 | 94.3 | **40.7** |
| A third of a copy, including the entry's | 96.6 | 85.1 | 90.9 | 95.3 | 92.8 | **57.9** |
| And audio rescues get 80 kB/s | 78.1 | 95.0 | 90.0 | 96.0 | 95.5 | 78.6 |
| The second row, and no video but the picture while the loss debt exceeds 1 s (chosen) | 98.0 | 99.5 | 95.3 | 99.1 | | 94.3 |
| And audio rescues get 80 kB/s | 96.7 | | | | | 93.3 |

The earlier guesses were directives and false losses, and both were wrong: those changes only drew another run. Bytes by cause showed the order. The entry's repairs and the members' first requests for audio fill the line.
About 2 s later, members reconnect and try TCP, and control traffic alone is then twice the line. Limiting each kind of request could not work, since the planned video and the statuses already take 80% of the line.
Withholding the video frees half of it at once. Audio is then whole 2 s after the departure, and the picture returns over 5 s, as the paced demotions allow. The rule spares sites under 30, where one key frame can be that many lost packets.
