# B34: a paused server froze the programme

**Found by** a tester (a model) of storage.

**How it showed.** One server was paused while a speaker was brought on stage. The programme lacked 15 to 37 frames after each switch.

**Cause.** The export followed that server, which switched after the speaker's key frame, and then waited for the next key frame.

**Fix.** That of [B31](b31-programme-of-a-cut-off-server.md). A pause also ends the server's turn, so it claims no picture for that
time.

**Test.** `TestServerThatSwitchesLateDoesNotDelayTheShot` fails without the fix. `TestProgrammeHasASwitchThatAPausedServerMissed`
covers a stale count of attendees. On real processes the programme lacked 0 to 2 frames at a switch.

**Cost.** None beyond B31.
