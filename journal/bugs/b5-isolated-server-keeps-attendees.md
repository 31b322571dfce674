# B5: attendees stayed on a server that was cut off from the others

**Found by** a tester (a model), with faults on a cluster of real processes.

**How it showed.** The server's attendees heard 1% of the audio for 30 s and stayed. `/readyz` answered 200.

**Cause.** A server counted as healthy as long as it answered, even without media or commands.

**Fix** (3e9d211). A server that is cut off loses its readiness, and its attendees move to a sibling. See `cell-assignment.md`.

**Tests.** `TestAttendeesLeaveAServerThatIsCutOffFromTheOthers` and `TestCutOffServerLosesItsReadinessUntilItHasTheCommands`.
In both original cases the worst attendee now hears 100% of the audio. Pages that play by WHEP still stayed; that is n-pages4.

**Cost.** Not measured.
