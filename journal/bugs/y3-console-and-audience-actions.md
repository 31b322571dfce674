# Y3 to Y5: false figures, and actions that did nothing or the wrong thing

**Found by** a tester (a model) who used the pages. The last row is a developer's lead.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "Audience 0" after the console's server failed | A server polls the others only while a console is open. The page showed the sum before the first answers. | Tiles say "Checking", and rows are blank, until every server has answered or failed. |
| Publishing a removed person's question did nothing | The server accepted it, and dismissed it again within a second. | It answers 409 with the reason. |
| A name that had left was "Blocked" | Any text could be blocked as a subject. | Several words without `@` get advice instead of a button. For one word the page says that it blocks no person of that name. |
| Hide on a closed poll lost the result | A poll's state only advances, and nothing said so. | The console asks first. |
| Every second dismissal was refused | The click guard took the next row's move under the pointer for somebody else's change. | A move that comes with the removal of the clicked row is the user's own. Only a click within 700 ms of it is refused. |
| A double click withdrew a vote | The attendee's page had no filter for repeated clicks. | The questions' buttons use the console's. |
| Backspace left a wrong word in a caption | The line had ended by itself, and the field was empty. | Backspace in the empty field returns to that line. |
| A restarted server listed too few questions and votes | `GET console/audience` did not wait for the log to catch up. | It waits up to 2 s, and then answers 503. The control state already waited. |

**Cost.** A subject of several words that is not connected can be blocked only through the API. A hung server delays a new console's tiles until its poll has timed out.

**Tests.** `TestConsoleShowsNoPartialFigureAndFitsALaptop`, `TestQuestionOfARemovedPersonIsNotPublished`, `TestModerationDoesWhatTheProducerSawOrAsksFirst`, `TestVoteInvitationAndGuestShowTheirTrueState`,
`TestBackspaceReturnsToACaptionLineThatHasEndedByItself`, `TestOverviewWaitsUntilTheLogHasCaughtUp`.
