# The checker

## Problem

One checker must judge 1,000 worker processes that share nothing, and a parallel simulator in which 40,000
attendees each play 140 frames a second (a billion frames in `all-hands`). A verdict needs facts that live
elsewhere: when a frame was captured, what the speaker sent under its number, where key frames fell.

## How an attendee's checker learns the truth

| Option | Verdict |
| --- | --- |
| Share the speakers' logs during the run | Needs a channel between all workers, and locks or barriers in the simulator. Not built. |
| Log every played frame and judge at the merge | A billion entries. Not built. |
| Derive the payload from the chunk number | The checker then has to assume how the relay numbers chunks, and requested key frames change sizes at run time. Not built. |
| **Self-describing payloads on a fixed frame grid** | Chosen. Seven bytes name the speaker, kind, frame index and key flag. Capture time and contents follow from the seed. |

A genuine payload under a wrong number passes regeneration. So each shard also keeps the distinct pairs of
number and frame that it saw (about 25,000 in 3 minutes, whatever its attendee count), and the merge compares
them with the speakers' logs.

Frames that share memory with a verified copy are not compared again. A played frame costs 78 ns with 1,000
attendees in a shard, including the count of what was owed.

## Counting what was owed

Counting a frame when it is played fails for pauses and leaves, which are selected at run time: a frame played
20 ms before a pause may have a deadline after it, and would be on time without being owed. Each attendee
therefore keeps about a second of outcomes in ring buffers, and counts an interval only after its deadline.

Speakers have different frame phases, so "either speaker's video counts" cannot compare frames. It compares
intervals: every speaker captures exactly one frame in each.

Video is owed from the first key frame, which the relay may request at any time. Using only the periodic key
frames would have been simpler, and up to 2 s more lenient for each attendee. Instead the first key frame
interval of each attendee (about 100 small entries) is carried to the merge.

## Readings that could have flattered the relay

- **Arrival delay.** Resolving an arrival's capture time when that attendee plays it leaves out exactly the late
  chunks. Arrivals are resolved by any attendee of the shard, or else from the speaker's log.
- **Merge time.** Ending a lease at the first chunk from any neighbor lets a failing supplier, which still
  delivers some chunks, split one long lease into many short ones. A lease ends at the first such chunk after
  the server's last.
- **Saved share.** Counting only numbered chunks hides frames that a speaker dropped. They count as not saved.
- **First audio.** Attendees that never get any would have no sample. They count with their whole stay.
- **No export.** If a driver forgets to pass the recording, every saved chunk is reported lost.

## One reading that favors it

While the scripted speaker is behind a partition, a region shows one of its own speakers. By the letter that
picture is not the active speaker's, so delivery would fall by two thirds and servers would break the cap without
any way to know. One such picture counts as delivered. It is never counted as owed or on time.

## Media in flight at an event

Seconds are by capture time, so what an event destroys in flight belongs to the second before it. A review found that this loss lowered the
mean of the 10 s before the event, by up to 5 points. After 500 ms of lost audio, a later second at 98% was not bad, and `recovery_s` was 0 instead
of 3. Such frames now count for the event's first second.
