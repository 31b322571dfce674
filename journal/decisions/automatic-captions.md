# Automatic captions

Captions existed only if somebody typed them or wrote a client of the API. A tester (a model) who tried the product as a buyer named that as the first reason not to switch.
`meshrelay caption` closes the gap with the operator's recognizer. Options without a number were not built.

## Where the audio comes from

| Option | Verdict |
| --- | --- |
| A recognizer inside the servers | It would share cores with the media, and need a second check of the on-air rule. |
| The producer's monitor | It has backstage audio, so one wrong filter would leak it. |
| **A player of an ordinary attendee** | It cannot get more than the audience gets, and has failover, the fallback region and removal already. |

The cost is one attendee's video, which is discarded, and the playout delay. The player takes audio 300 ms early, as pages do, so a busy machine loses less of it.
The instance uploads nothing, since a recognizer can take every core: pocketsphinx took 3.0 s of a core for 17 s of audio with its general model.

## One active instance, without consensus

Each instance adds a report to the text log every second, and each server derives the active one of a language from those. The console needed the reports anyway.
A lease alone doubles text after a pause or a partition, and loses the words of the 4 s before it expires. So the standby recognizes too and keeps 30 s, and the board decides between captions:

- Two sources' captions of one speaker are rivals if they overlap by half of the shorter. The longer one counts.
- A server refuses a new caption unless it is 1 s longer than its rival. That is how a standby learns where to continue, and a resumed instance that it is late.

With that rule switched off, the test of a takeover showed the earlier lines twice in both languages.

| Rejected | Why |
| --- | --- |
| All instances post, and the board selects | Twice the records, and pages would flicker whenever the loser's caption arrives first. |
| The older instance's caption counts | A killed instance leaves half a line, which would hide the standby's whole one. |
| IDs derived from the audio's time | Two instances lose different packets, and then cut differently. |

The remaining repetition is the interrupted line: its half has expired after 3 s, and the whole line appears after 4 to 5 s. The export has it once.
Instances with different recognizers wrap differently, so a few words can be lost or doubled at a takeover.

A manual caption is one without a `source`. It supersedes the automatic ones of its language by the same function, so an override needs no command, and ends by itself if the captioner leaves.

## The last words before a mute

A caption was withheld if its speaker was off air at any time up to its arrival. A recognizer or a translator answers later, so "thank you" before each mute was lost: with a translator of 1 s, two of three words.
An automatic caption now carries the end of its audio, and is judged up to that. My first version reused `last_word_ms`. That is interpolated for all lines but the last, and a translation can
move a word forward, so a muted word from a cut-off region could have passed. `audio_ms` is the end of the whole utterance so far. A removal still refuses everything.

## Delay

`TestMeasureAutomaticCaptionDelay`, from a recognizer's output to the page's DOM, with 8 languages, 40 ms between the regions, and all processes on two cores of a machine at a load of 90 to 150:

| Version | Words | Page, p50 / p99 | Agent's page | WHEP |
| --- | --- | --- | --- | --- |
| Event streams polled every 200 ms (agent) and 500 ms (server) | 160 | 69 / 229 ms | 166 / 289 ms | 288 / **547 ms** |
| A changed caption wakes the streams, at most every 100 ms | 378 | 75 / 209 ms | 73 / 240 ms | 63 / 242 ms |
| The same, again | 440 | 70 / 224 ms | 74 / 253 ms | 61 / 251 ms |

The slowest word of the last run took 383 ms. A line waits until its first word plays, which is included. A shorter poll was rejected, since every waiting page would pay for it.
A WHEP viewer can now get 10 events a second instead of 2, all paid from the egress budget. Their processor time on a full server was not measured.

## At 100,000 attendees

Text is limited to 32 kbit/s inside the manifests, so more captions cost delay and no media. `BenchmarkGrowingCaptions` simulates one server, one run each. 5,625 attendees are the largest share
of 100,000 in `town-hall`, and servers do not affect each other's meshes; the whole was not run.

| Attendees | People who talk at once | Spoken language, p50 / p99 | Audio | Main video | Egress |
| --- | --- | --- | --- | --- | --- |
| 5,625 | No captions | | 100.0% | 98.62% | 10.63% |
| 5,625 | 1 | 77 / 155 ms | 100.0% | 98.63% | 10.76% |
| 5,625 | 3, who share one translation a second | 129 / 1,527 ms | 100.0% | 98.61% | 10.73% |
| 562 | No captions | | 100.0% | 99.13% | 9.88% |
| 562 | 1 | 75 / 147 ms | 100.0% | 99.11% | 9.94% |
| 562 | 3, each translated once a second | 551 / 1,545 ms | 100.0% | 99.26% | 10.01% |
| 562 | 3, who share one translation a second | 129 / 1,538 ms | 100.0% | 99.14% | 10.00% |

So three talkers missed the 300 ms. The tail is the end of their lines, which the benchmark makes simultaneous: 21 translations of 200 bytes. The carousel now sends the spoken language first.
These are single runs with 562 attendees and three talkers. The translation is the last of the 21, and only its revisions that arrived are timed.

| Translations in the carousel | Spoken language, p50 / p99 | Translation, p50 / p99 |
| --- | --- | --- |
| In the order of their changes | 129 / 1,538 ms | 1,574 / 1,695 ms |
| Yield for 1.4 s, and leave half of the burst | 81 / 626 ms | Not measured |
| Yield for 2.5 s, and leave four fifths | 75 / 390 ms | 1,609 / 1,989 ms |
| Yield for 3 s, and leave half | 74 / 334 ms | 2,004 / 2,500 ms |
| **Always yield, leave half, and queue as a repetition after 2 s** | 73 / 137 ms | 1,488 / 2,027 ms |

A deadline was the wrong guess. The load is about 3,900 B/s against 3,000, so the backlog stands, and at any deadline some of it precedes the spoken words. The repetitions' rate prevents starvation without one.
Translations of simultaneous talkers still miss the 300 ms; only sending each attendee their own language would fix that.

Three hours in 8 languages are 32 MB of records and 48 MB of memory on each server; a producer's command rejudges them in 8 ms.

## Partitions

`TestPartitionNeitherDoublesAutomaticCaptionsNorSpreadsOffAirWords` first cuts only the text between two regions, so that both instances caption the same words, then the media within an utterance, and then mutes
one speaker and removes another from the other side. It found no bug. Without the rule of rivals the export doubles eight words, and without `JudgeCaptions` it has the four off-air ones.

## Interfaces

| Interface | What its source showed |
| --- | --- |
| whisper.cpp's server | Its path is `/inference`, so a URL with a path is used as it is. It reports some errors with the status 200. Some versions return nothing for less than 1 s of audio, so files are padded. |
| OpenAI's client | `model` is required, and `language` is an ISO 639-1 code. |
| LibreTranslate | It refuses unknown codes, and knows only `pt-BR`, `zh-Hans` and `zh-Hant` beside the base languages. The key is a field of the body. |

None of these servers was run. A translator program is started for each text: apertium then takes 0.15 s, and needs no protocol.
`pocketsphinx_continuous` prints only whole utterances, so the bundled adapter uses the Python module. With its general model it heard espeak-ng's "thank you very much" as "you really want",
so the test uses a grammar. The tests of faults use tones as words, which gives them an exact truth.

## What a first user found

A model that had only the manual ran two instances with an RTMP speaker. Apertium translates "will" to nothing, which I had treated as a failure, and which caused an alert and a takeover.
The command exited with its child's status, and showed the last line of a usage message. Nothing told attendees that the text was automatic. A failed instance stayed an alert after its takeover. All are fixed.
