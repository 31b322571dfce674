# Y6 to Y10, J-14, J-16: pages showed an outdated state, or hid a part of themselves

**Found by** a tester (a model) who used the pages. J-14 and J-16 come from the trial of a whole event.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A returned guest stayed under Speakers and in the cue list | The page listed everybody whom the log names. | It omits revoked subjects. |
| "Bring them on stage" after the guest had gone back | The text followed only the invitation. | It also follows the speaker's presence. |
| An invitation was out of view on a phone | It scrolled with the page. | It sticks to the top. |
| The main picture had the wrong name for 0.5 s | Three timers of 200 ms in turn carried the speaker's ID from the video worker to the label. | A change of speaker is pushed through all three. |
| "Speaker 3652" | A name comes with the answer to the next report, after the first frames. It also goes before the last ones. | The label is "…" for up to 3 s, and a name outlasts its speaker's stay by as long. |
| The lobby missed the end, and the end missed the replay | Those pages have no connection. | While visible they ask every 10 to 20 s. The end shows a link to the replay. |
| A speaker's page said only "Loading" | Failures before the program's first state were dropped, and a paused server also holds the page's scripts. | It says that the servers do not answer, after 4 s also without a script. |
| The list of actions omitted replay commands | They are in the installation's log. | The snapshot keeps them, and the console and the report merge them in. |
| "Not yet confirmed" stayed | It was the command's first answer. | The page polls the outcome. |
| Warnings pushed the controls away, "Turn on sound" covered captions, a cue covered the top bar, and columns were cut off at 1,280 px | Layout. | The warnings scroll, captions move above the button, the cue stays below the bar, and cells wrap. |

**Cost.** One request of `/api/meeting` in 15 s for each visible page in the lobby or at the end.

**WHEP and the agent (Y7).** A WHEP page's name lagged by its refresh interval of 0.2 s, so its player now checks the source at each frame of the main picture (`TestMainPictureByWHEPChangesItsNameAtOnce`).
An agent's page never asked for the replay. After the end it now polls a server, as that server's page does, and links to it.

**Tests.** `TestVoteInvitationAndGuestShowTheirTrueState`, `TestMainPictureChangesItsNameAtOnceAndShowsNoNumberForALateName`, `TestOpenPagesFollowTheEndAndTheReplay`, `TestSpeakerPageSaysWhyItIsStillLoading`,
`TestConsoleShowsNoPartialFigureAndFitsALaptop`, `TestBackspaceReturnsToACaptionLineThatHasEndedByItself`.
