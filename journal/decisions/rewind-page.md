# The page's part of rewinding

## Problem

The core hands over rewound frames with shifted capture times. The page had to play them at 1.5 times the speed, stand still, jump, and show the captions and names
of another time. Its player was built to drop everything that is not live.

## Decisions

**One player.** A rewound frame is a live one with a rate. A jump is a frame without media in the same queue, so it needs no second path through the worker or the agent's
socket, and cannot overtake a frame. A `<video>` element with Media Source would have given pitch correction for free, but needs a muxer, a second decoder and
a visible change of players at the return to live. It was not built.

**The time stretch is WSOLA, one block at a time.** A block of 20 ms becomes one of 13.3 ms, which fades from the continuation of the last output to the most similar part
within 15 ms. So it keeps 15 ms of state, and the mixer sees ordinary blocks. SoundTouch and Signalsmith Stretch take a stream and return samples later, which would have
needed a second schedule; neither was measured. Tones of 85 to 1,000 Hz keep their pitch within 1%. Nobody has listened to speech.

**Captions are not in the segments.** A correction, a late mute and a cut must apply, so the page asks a server for 20 s of them every 4 s, and trusts the answer for 8 s.
It is a POST to one URL, because each new URL of a GET would cost a CORS preflight. A language's list is sorted at most once a second. Only pages with captions on repeat the
request, which takes about 1.5 kB: by arithmetic, 19 Mbit/s for 6,500 such pages, under 0.2% of their media. A caption that grew slowly is listed in stages, and each stage repeats
the first words. So a cut judges the whole caption's span, and not a stage's.

**Names come with the captions.** The live view names only those on stage, so a latecomer saw "Speaker 3". Naming every ID would reveal a surprise guest backstage, so the
server names only those who have been on the live stage.

**A paused picture is held only if it was shown after the last jump.** Otherwise it expires after 4 s like any other, so a cut also takes the still picture away.

**The outage offer needs evidence of an outage.** Silence is none, since nobody may be on air. It counts an interruption of the source, or a gap between two calls, which is a sleep.
The first version looked for that gap in the view's timer. A muted, hidden tab runs timers once a minute, and would have been told that it had missed the meeting. That was
found by reading. It now follows the worker's reports.

**An agent with a WHEP viewer cannot rewind,** because they share one playout. A new viewer returns it to live.

## Measurements

In Chromium without a GPU, on three cores of a machine at a load of 40 to 60. The speaker changes its picture each second, and starts a sound with every second change.

| Figure | Result | Runs |
| --- | --- | --- |
| Picture behind sound at 1.5, median of a run | -8 to 5 ms | 8 |
| The same after catching up, with the server killed | -35 to 3 ms | 3 |
| Last frame after a cut | 0.6 to 1.0 s | 5 |
| Return to live after the off switch | 0.6 to 1.2 s | 5 |
| End after a removal | 0.3 to 0.9 s | 5 |

The probe hears a note 40 ms after its start and 40 ms before the loudspeaker, so the first rows are accurate only to about that. Five of these tests at once, beside three simulations
on the same three cores, starved their speakers and failed, most of them before any rewind. With one such test beside the simulations, a page once got only a tenth of its
rewound bytes from its peer, and in the next run 84%. A starved supplier is the likely cause, which was not confirmed.

## What went wrong

- "Watch from there" did nothing. Its offset had a fraction of a millisecond, which Go's JSON decoder refused for an integer, and the bridge ignored that error. The fields are floats now.
- The first paused picture was held for as long as no server answered, so a cut in that time did not remove it. And when the servers returned, the WHEP backup played live for half a second.
  An independent check found both. A rewind now shows nothing without a lease, and starts no backup.
- A reload or a restart of the core lost the pause, since the core deferred the seek until its join and dropped the pause.
- The bar took 36 px of a phone's 340 px in landscape. It now replaces the title there.
- Only screenshots showed that a cut was an invisible gap in the bar, and that the two labels overlapped on a phone in landscape beside an open poll.
- A memory limit of 104 MiB was to keep the collector from doubling the cache. A heap near that limit would have collected constantly, so a large cache lowers the collector's percentage instead.

## Not done

- A seek starts at a segment, up to 3 s before its target. So does a reload.
- A language is offered only while one of its interpreters is on stage, also for an earlier position.
- No screen reader and no real phone were used. The tests check names, values, focus and sizes.
