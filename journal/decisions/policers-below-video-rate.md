# Policers below the rate of video

A policer drops packets above a rate and has no queue. The [fallback to TCP](policed-udp.md) covered only agents whose downlink shows an overload below the rate of audio. On 1b181d26, `policed-udp` gave visitors 2% to 4% of their main video
and the office 17% to 46%, and agents in `starved-udp` had no audio for 23 to 30 s. All figures are simulated; [a stall is not congestion](stalls-and-congestion.md#results) has the final ones.

## Pages

A page reports a `PolicedFault` if most of its paths lose packets without a queue for a second. The tracker then treats it as one without UDP, and tests that verdict
with its usual probes. The page answers one only after padding at its media's rate has passed.

| Option | Result |
| --- | --- |
| Join again without UDP for a minute, then for two | The prototype: visitors 87%. Each retry costs seconds of video. |
| Compare with the delay of TCP | Half of the visitors needed over 3 s, since a page that suspects its downlink asks the server for nothing, and so has no samples. |
| **The queue that all paths share** | Chosen. At least 17 of 19 visitors moved within 3 s. |

The remaining 10% are the detection and the wait for a key frame, and the visitors that are agents. An agent has no TCP connection to compare with, and moves only when its audio starves.

## Agents

Two kbit/s pass too few packets for an overload, and enough to keep a session. Audio now counts as starved from a window of 500 ms in which most packets were lost, until manifests return.
Windows of 1 s gave gaps of 3.3 to 4.1 s, and these 2.4 to 2.9 s, once 3.7 s. Loss shows only when a later packet arrives. Dating the starvation back to the last manifest was not tried: it would
move agents to TCP after every short outage.

## Relays on a LAN

Half of an office of 180 is policed to three copies. Main video in percent, over 17 s and then 31 s, on two or three seeds:

| Option | Result |
| --- | --- |
| None | 23, 27 |
| A relay lowers its rate if two thirds of its consumers lose packets in a second, for 90 s (the prototype) | 51, 24. Its consumers move to leaves, of which half are policed too. |
| Over half in 300 ms | 73, 58 |
| And a consumer with loss has its path paced | 61, 66 |
| And it takes no further consumers | 81, 61 |
| Two thirds in 150 ms, over 31 s | 89, 85, 87 |
| And probes of a paced path become rarer | 88, 87, 92 |
| And late chunks of a starving supplier lower no level | 91, 88, 93 |

So the gain comes from knowing in advance who is policed. A leaf learns it from its own key frames, since a rate limit of a Wi-Fi client applies in both directions.
Neither verdict has a hold of its own: padding ends the pacing, and a packet train without loss raises the rate.

**All members policed** is the likelier network, and nearly went wrong. The first version lowered a relay's rate until it shed audio too: 77% of the audio, against 98.6% without any remedy.
A floor of 1.8 copies gave 97%. Reporting the paced rate as the site's rate, instead of as an upload limit, makes the tracker plan such an office like homes: 99.98% of the audio,
and 65% to 72% of the picture instead of 34%. Main video still fails there.

### False verdicts

Two gaps on one path marked members of healthy offices, because one loss burst leaves a gap in each of a link's two associations of video. Four gaps, together with ignoring a new supplier's backlog, cost the policed office about five points, so
it takes three. An office relay shed all its pages once in about 50 runs, when they started together; it has declared its rate, and now keeps it. The verdict also made a page suspect
its own downlink, so it leased no audio for 450 ms if its supplier had died in mid-burst.

## Not kept: loss on the way to homes

A policed visitor measures its uplink over TCP, and so becomes a relay. In a region of 240 with 8% visitors, homes then had 77% to 100% of their main video.

| A relay lowers its rate if most of its remote consumers have | Homes, two seeds | `deep-cascade`, picture |
| --- | --- | --- |
| No rule | 89, 77 | 81, 80 |
| Any loss in 150 ms | 94, 98 | 86, 87 |
| That in two windows | 86, 17 | 81, 80 |
| Two gaps each in 450 ms | 93, 28 | 81, 80 |

Only the first rule helps, and by calculation one loss burst of four packets on Wi-Fi would trigger it, about every 40 s for a relay. A next step is a packet train over a data channel before a page becomes a seed.
