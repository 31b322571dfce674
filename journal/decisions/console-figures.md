# Counting what was owed in the console

## The problem

Agents reported chunks due and chunks on time, and "due" meant announced, plus any jump in a stream's counters.

- A mute or digital silence is a jump, so a perfect network read as 69% to 79% audio.
- What never arrived was never due. A region behind a cut backbone read 100% live, and a missing main picture 97%.
- Reports that were lost, or came from an attendee that was not admitted, were not counted. Those are the bad seconds.
- Servers added up sessions, so two browsers, a failover or a clock step counted a person twice.
- "Shared" meant that the tracker had assigned a consumer, whether or not a byte was sent.

## Options for the owed media

The first three were reasoned through and not built.

| Option | Why not |
| --- | --- |
| The attendee tells loss from silence by the coverage of its manifests | A manifest that arrives late is covered and still missed. Loss before the server is covered too. |
| Owed per second is the most that any server published | Exact in a partition, but the live page cannot reach the other regions then. Capture times differ between servers, so the edge of a talkspurt is one chunk in 250: a false warning at 99.9%. |
| Presence time multiplied by the published rate | Reports have a random phase. Each start and end of speech moves a 5 s window by up to 10%. |
| **The attendee counts what it played by second of capture time, and its cell holds the same seconds** | Chosen. Both sides use the manifest's capture times, so a healthy meeting reads exactly 100%. |

Numbered seconds also make reports idempotent: the attendee repeats a second until a `Status` answers that very report,
and the cell skips what it has. That costs about 12 bytes a second of ingress and no egress.

The cell adds three things that it never published:

- A jump in audio counters after a chunk with voice, if the speaker stayed on air. The layout keeps forwarding for
  1 s after the last voice, so a deliberate gap always follows a chunk without voice.
- Main video that stalls while the thumbnail runs, or for 4 s without one.
- Slots without a voice while an audible speaker's region is unreachable. This is a guess that errs toward a miss.

## Results

`internal/testbed/figuretest`, 24 attendees and 24 s, in the affected region. Console, then checker:

| Fault | Audio | Picture | Main |
| --- | --- | --- | --- |
| None, or speaker switches | 1.000, 1.000 | 1.000, 1.000 | 1.000, 1.000 |
| Backbone cut for 12 s | 0.501, 0.499 | 0.503, 0.496 | 0.503, 0.496 |
| Backbone loses 40% | 0.998, 0.998 | 0.451, 0.450 | 0.451, 0.450 |
| Speaker's uplink at 300 kbit/s | 0.950, 0.950 | 0.495, 0.496 | 0.495, 0.496 |
| Half of the downlinks at 400 kbit/s | 0.924, 0.924 | 0.713, 0.711 | 0.491, 0.490 |
| Half of the links dead for 8 s | 0.825, 0.826 | 0.807, 0.808 | 0.807, 0.808 |
| All servers of a region down for 8 s | 0.665, 0.637 | 0.588, 0.558 | 0.588, 0.558 |

The last row is the worst. Its 0.7 s is probably the time in which a restarted server runs and has no media yet.

## People

Each server stores spans of presence for each person, and the report takes their union, which gives exact seconds, peaks
and plots under any move between servers. The live page sends 7 bytes for each person, a hash and the sharing state: 280 kB
a second for 40,000, only while a console is open. A run's seconds come from the monotonic clock, anchored at its first
live sample. Anchoring at the first sample with an audience is wrong, because a standby server gets its audience after
the clock step.

The first version named an isolated laptop `symmetric_nat`, since the tracker lowers a member's reachability after
failed dials. The attendee's own evidence now comes first: at least two assigned peers and no byte exchanged for 3 s.

## Replication of reports

Reports already had a copy loop between siblings, over the console's signed HTTP. It copied only the current meeting.
It now copies every meeting and starts at once. The recording's replication was not reused: it moves append-only ranges
of chunks inside the ingest machine, and a report is a small document that is replaced whole.

## The checker's screen

The checker counted any decodable frame, on whatever channel. With a model of the page's tiles, `all-hands`,
`starved-region` and `congestion-cascade` at scale 0.01 keep their main video to the last digit. Only
`quality_changes_per_minute` moved: 0.66 to 0 in `starved-region`, where the callback had counted a change that the
picture never made.

## Deviations in the independent load script

The script opens event streams that count as pages which play nothing, and scales the audio share by a constant to remove them. Without faults, that gave 0.976 to 1.053 where 1.000 was due.
Without those streams and the factor, the same seed had no deviation above the tolerance of 0.01. Its viewers use WHEP, so their share is `whep_audio_sent`, and `audio_on_time` is null.

## A gap is not an audience of 0

The others copy a server's figures every 10 s. After a kill, its attendees were in no figures from the last copy until their failover: 9 s in the test, during which they played on.
The plots drew 0. A gap now starts where a run stops sampling with people present, and ends when 90% of those who return have returned. The last of them would be a worse mark, since
with churn somebody always leaves and comes back. The timeline omits those steps. Filling them with the last audience was rejected: nobody has counted it.
The live plot cannot know who will return, so it omits the 15 s after a server with attendees has stopped answering.
