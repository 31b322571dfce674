# The green room, the monitor and cues

**Problem.** Speakers could not see anybody backstage. A producer brought people on stage without seeing or hearing them, and could address them only by a public banner.

| Question | Options | Choice |
| --- | --- | --- |
| Which backstage picture? | Main video is 13 Mbit/s for 11 others. Thumbnails are 1.65 Mbit/s, and every region already has them. | Thumbnails, on the speaker's own session. They enter no manifest, and the backbone carries nothing more. |
| How does the producer receive? | WHEP from a server has six thumbnails and shares its code with attendees, so one wrong condition would leak backstage. A new socket needs its own failover and congestion control. | The speaker's core with a producer's token. It takes no epoch, and servers accept only pings and repair requests from it. |
| Where do levels come from? | Received audio omits muted and quiet speakers, whom a producer most needs to check. The console's event stream would send the whole state for each change. | The forwarder answers a monitor's ping with the levels in the chunk headers. |
| How does a cue travel? | The control log is durable, but every report and backup would hold the text, and a cue could arrive minutes late. | The console asks every server. Those with the speaker's session repeat it until its receipt, and the producer learns whether one came. |

A speaker who shares a whole screen would show the green room and cues to everybody. A page cannot tell which monitor or window is shared, so it hides both from
the moment the browser's dialog opens, unless the share is a tab or the speaker asks for them.

A banner's limit (E24) stays in bytes, because a fixed count of characters that fits the datagram would be 100. The console counts characters as wide as the last one typed.

**Sound between speakers.** The first jitter buffer followed the peak delay of the last seconds in both directions, and each fall was a step in speech. It now falls
by resampling, or in a pause. With 12 speakers and 80 ms between the regions, intact audio went from 98.1% to 99.87%, and capture to sound at p99 from 312 to 262 ms
(one run of 12 s each, on a busy machine).
