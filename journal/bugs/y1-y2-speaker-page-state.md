# Y1 and Y2: the speaker page showed a state that was not true

**Found by** a tester (a model) who used the pages.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A second tab said that another page publishes although none had joined, and did not warn that Join goes on air. | It showed one constant state whenever another tab had the spool. | It takes the stage and the connection from that tab, which supersedes it only after a join. |
| It said "Nobody else is talking". A page without a server said "You are the active speaker". | Receiving nothing was shown as silence. | Both say that they do not receive the others. |
| Its Mute never looked pressed. | It did not know the publishing tab's sources. | That tab reports them. A second tab still cannot turn the publishing tab's source on. |
| A reload ended a screen share without a notice, and lost the cues. | Neither was stored, and a server sends a cue once. | The tab stores both. |
| Others "see and hear you" without a camera and a microphone. | The texts were constant. | They follow the sources. |
| The message of a cancelled share stayed. | Only another share cleared it. | It ends after 10 s. |

**Cost.** A tab's session storage holds its last 8 cues.

**Tests.** `TestSecondTabOfASpeakerShowsTheTrueState` and `TestSpeakerPageShowsTheTrueStateThroughAReloadAndAnOutage`.
`TestSecondTabOfASpeakerPublishesOnlyAfterItsJoin` expected "Joined elsewhere" of a tab beside one that had not joined, which was the bug.
