# When an attendee asks its server

All figures are simulated, one run each, on short copies of the scenarios: one region of pages, with the size and seed given.

## A pause of the servers

`server-stalls` with 1,200 pages, seed 44, 18 s with one pause of all servers for 1.5 s. In the second after the pause the cells read 21,000
packets with 144,000 chunk requests, and then 8,500 faults a second, against 2,000 packets normally. The mesh was torn down.

| Change | Audio | Main |
| --- | --- | --- |
| None | 65.6% | 35.8% |
| No blame while the source is silent, `Offer.Inherited` on every link, and the request window | 92.1% | 59.7% |
| Those, no fall of the level after such a gap (400 pages fell), and the cell pays seeds first | 92.4% | 77.4% |

The pause itself is 8.3% of the run. The three parts of the second row were not measured apart.

The window needs no grant message: any packet from the server opens it, so a cell that cannot pay for refusals closes it by its silence.
Suppliers first announced every change of `Starving`. Only changes of `Inherited` are announced now, which leaves the timing of ordinary leases alone.

## A throttled region of pages: first attempts

[A throttled region](throttled-region.md) has the later design.

`downlink-outage-browsers` with 600 pages, seed 31. Audio stays near 5% for the 9 s at 400 kbit/s. The trace shows three causes.

1. **Retransmissions overdraw the budget.** SCTP stalls, suppliers seem silent, and every page leases its video. In one second the servers write
   16 MB, and TCP adds 23 MB. They are 8 MB over the cap, and send nothing for a whole window, not even to the seed.
2. **Acknowledgments fill a relay's downlink.** One seed supplies 24 relays with audio. Their SCTP acknowledgments take up to 78 kB/s of its
   50, and so do those of its keepalives. The page cannot observe them.
3. **The tracker replans video** onto pages that have not yet reported their own overload: about 3,000 dials in 2 s.

| Change | Audio in the first and second second after the throttle |
| --- | --- |
| None (1,000 pages) | 28%, 38% |
| Batched manifests, and an upload limit of six times the downlink (1,000 pages) | 52%, 66% |
| Those, no video requests while audio is late, no blame on a narrow downlink, and a reserve in the budget for retransmissions | 73%, 95% |
| The same with a limit of twice the downlink | 79%, 92%, with 6,300 dials |
| That, and the lower level is reported only once audio plays | 95%, 97%, with 7,400 dials |
| The same without an upload limit | 93%, 95%, with 770 dials |

The last row was chosen, without the reserve, which touches every scenario and was not measured on others. A ban on leases alone moved the bytes to
chunk requests. Suppressing failovers, and falling to audio instead of the picture, gained nothing. The ban on video requests costs nothing in
`home-day-browsers` with 600 pages: 99.79% of main video with and without it.

As committed, seed 101 gives 96% and 99% in those two seconds and no `audio_stall`, but 64% of the audio of 22 s. With 600 agents and that seed, against
1afd69d, audio is 98.4% instead of 98.6% in `downlink-outage`, and 82.3% instead of 84.8% in `uplink-outage`. That difference includes the changes to cells and trackers.

Audio during the throttle needs a fan-out of about five before it begins, or links for video that stay open while it lasts, so that the budget is left for moving audio.

## Stale requests

They came from offices. After any lost packet, a member of a LAN asked its supplier for every missing chunk every 30 ms, although the `Nack` had
repaired that loss. It now counts the losses that no resend has followed, does not ask a starving supplier, and does not ask again after a refusal.
In `stale-maps-browsers` with 800 pages, seed 6, stale requests fell from 86% to 2.8%; changes to sites lie between the two runs too.

## Trials of a level

A trial removed the pacing even where the level's mean rate fitted the known capacity, so each key frame overflowed the link and cost audio. Such a level now stays paced.
