# Rebroadcast

**Problem.** A third of a global company sleeps during a meeting. Its replay comes only from servers: 10,000 viewers take 6 TB an hour, ten times the live meeting, and an office of 200 pulls 280 Mbit/s.

**Choice.** `schedule_rebroadcast` in the installation's log creates a meeting that names one publication of a replay. A server plays its own copy into that meeting as a speaker, with a token that it signs as it does a guest's.
The ingest machine, the mesh, the cap and the recording see an ordinary meeting. Rejected options were not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Position | The time since the first `go_live`, on the server's clock | A stored position needs a write every second, and is stale after a pause. The scheduled time would skip the start of a rebroadcast that opens late. |
| Who publishes | Whoever finds the speaker absent, after 1.5 s for each reachable server before it. The speaker's presence is the lease. | A lease in the log needs a quorum, so a partitioned region would fall silent. Always the first reachable server would change publishers whenever that one returns. |
| Two publishers | All share one speaker ID, so the later epoch supersedes the earlier one, and a player never returns to that | Fencing by the log, as above. In a partition each side has a publisher at the same position, and no attendee plays two. |
| Stopping | A withdrawal makes every server's snapshot `Ended`, and the source's removals count as the meeting's | If only the publisher stopped, one that is paused or cut off would air to servers that have the withdrawal. |
| Conversion | ffmpeg while it plays, from the position | A converted copy would be another kind of stored data on 18 servers, and would fix the bit rate. The replay cannot be sent as it is: it has AAC, any bit rate, and no thumbnail. |
| Captions | The publisher saves each cue in the text log, under an ID from its index | Each server could derive them from the clock, but would need its own copy of the on-air rule. |
| Priority | An ordinary meeting opens first, and its opening ends a rebroadcast | Two meetings at once would change every part that assumes one. |

The speaker's path records, so a rebroadcast's recording is a second copy of its source. The schedule therefore deletes it with the source, through the two phases of the retention, and it cannot be published.
That also deletes its questions and report. The speaker's spool is a hidden directory, which is removed when the publisher stops and when a server starts.

An erasure stops nothing, since it does not change a replay: speakers stay named in it. The captions lose their voice tags anyway.

**Links.** A producer cannot issue links, and the source's would have expired when the rebroadcast opened, 30 minutes before anybody could take questions or withdraw it. So the source's producers and moderators keep their role in it.
Attendees need new links. Admitting their old ones would save a mailing, but would take the replay from them while the rebroadcast is open, and touches every check of a token's meeting.

**Languages.** Each language's file is published by an interpreter of its own, from the same position. That file is a mix which already has the original at 15%, so the page silences the rebroadcast's original
where it would lower it. Otherwise both copies would sound, a few milliseconds apart. Keeping the interpreters' bare sound in the replay would avoid that special case, at the cost of another file for each language.
The first version was 3 dB too loud (gains of 0.21 and 1.35 in Chromium), because ffmpeg's mono mix adds the channels at 0.707 each.

## Measurements

Six server processes and two attendees on two cores of a busy machine. The replay's loudness encodes its position, and every played audio frame is compared with the time since the origin, within 0.4 s.

| Event | Pause of the sound |
| --- | --- |
| The publisher's server is paused | 1.8 s |
| It is killed, and the first server has just stopped publishing | 3.3 s |
| Its whole region is killed, and the fallback region continues | 1.8 s |
| A partition cuts a region off from it | 1.8 s, or 3.3 s as above |
| The partition ends, and one publisher supersedes the other | None: 19 ms between two packets |

The 1.8 s are the presence timeout of 1 s and the 0.7 s for which the transcoder starts ahead. A server whose publisher has ended yields its turn, in case its ffmpeg is at fault, which costs the other 1.5 s.

## Not done

- The director runs in the process, not in the simulated core, so the campaign does not cover its choice of a publisher. It was not run with a large audience, and the conversion's processor time was not measured; the mesh gets the three layers of a speaker at the meeting's rate.
- The media also crosses the backbone to regions that were not chosen.
- If no server of the chosen regions has ffmpeg, the meeting goes live without media, and only the servers' logs say why. The command checks only the server that takes it.
