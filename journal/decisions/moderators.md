# Moderators, and questions for speakers

## The problem

A trial as a buyer found four faults. Everybody who moderated questions could also end the meeting. The console listed only the oldest 100 matches, so a
question behind them could be reached only by deciding on all before it. A speaker learned of a question only from a typed cue. A returned guest got the lobby again.

## The role

A moderator's token is accepted by nine routes, and by no cell. They receive no media: a link that also watched would be one more viewer role in several
lists, and an attendee's link already does that. They cannot invite on air, which ends in a control command. Their response has no subject, guest or caption source.

HTTP routes name the roles that they admit, but a cell names those that it refuses, so **a new role could watch by default**. The cell now refuses this one too.

`TestEveryOtherRouteRefusesAModerator` reads the routing trees of a running server by reflection (115 routes), so it covers a route that is added later.
A second, exported list of routes would have the fault that the test looks for: somebody forgets it.

The moderator's console has its own stream of five fields. The control stream names speakers, removed people and all commands.

## Search

One pass over the questions keeps the best 200 sort keys. Each record holds its folded text. An index was not built: the pass takes 2 to 4 ms at 20,000.
At the limit of 100,000 it took 26 to 63 ms, under the mutex that captions need, once a second for each open console. It now [runs on a copy](../measurements/interfaces.md).

Real processes on loopback and Chromium, three cores of a loaded machine, questions of 100 characters. Median, and the maximum in brackets, in ms:

| | 10 questions | 20,000 |
| --- | --- | --- |
| API, a page by time (100 or 200 requests) | 0.4 (2.4) | 2.2 (8.5) |
| API, by votes | 0.4 (6.3) | 2.2 (8.2) |
| API, two words that match all | 0.4 (6.2) | 4.7 (12.4) |
| Page, from typing to the drawn result (20 times) | 16 (23) | 28 (36) |
| Page, another order | 15 (19) | 41 (67) |
| Page, next or previous | | 34 (47) |

No question had a vote in these runs. In `BenchmarkSearchQuestions`, where a tenth can have some, sorting 20,000 by votes takes 2.5 ms.

Pages use a cursor, which is the last sort key. With an offset, each dismissal on page 1 moves an unseen question from page 2 to page 1. A cursor holds no state,
so it survives a failover. A question that gains votes can still pass the cursor of the order by votes; at most 20 take votes at a time.

The first version only ignored letter case, and its first user found no "Zürich" under "zurich". Folding now removes case and the marks U+0300 to U+036F, once for each record.
Removing all nonspacing marks would merge different Japanese and Indic words. Letters without a decomposition, such as ø and ł, still differ from o and l. The table predates this change.

An anonymous question has no author in any record, and the search reads only the text and the name.

## Questions for speakers

| Option | Result |
| --- | --- |
| A cue | It is an event, which the tab stores for a reload. Nothing can take it back, a late speaker misses it, and it is shorter than a question. |
| The attendees' items in the manifests | Speakers receive no manifests, and every attendee would get unpublished questions. |
| The page polls over HTTP | A second failover, and the agent's page would need a proxy. |
| **A second `livetext.Carousel`, from the forwarder** | Chosen. Repetition, fragments and rates exist, and it follows the speaker to another server or region. |

The attendees' items have a key for each question and an index, so a receiver keeps withdrawn text until it is evicted. The speakers' have eight fixed keys, and an unused
one is `null`, so an erased question is overwritten. A meeting without a sending or an opened poll sends no byte. Otherwise it is at most 32 kbit/s for each
speaker, whatever the audience.

Sending and withdrawing are records of the text log, with the rule of publishing and dismissing: a withdrawal holds until a sending that has seen it. An answer or dismissal
ends a sending for good, by comparing their times; each is dated after the other that its server knows, so a slow clock changes nothing.

A resumed server repeats its old items until its text log has caught up. So after a gap of 1 s in which it was paused or isolated, it discards them and is silent for 3.5 s.
That is a timer, not a proof: the text log has no test of being current, except at a start. A speaker drops all text after 5 s of silence.

Speakers see a poll exactly as attendees do. Live counts would give a guest, who is an attendee, results that may never be shown.

## The returned guest

A link with a token clears the tab's storage, and with it the note that the user had joined. The guest's link back now carries it.
Chromium keeps the permission to play sound across that navigation. Other browsers were not tested; one that does not shows "Turn on sound".

## What remains

- A region that is cut off from the moderator's, with its servers still connected to each other, shows a withdrawn question to its speakers until the partition ends, as to its attendees.
- The speakers of a region's last server see no questions if it reaches no other region.
- The console says that a question is on the list, not that a speaker has it. All speakers get the same list.
