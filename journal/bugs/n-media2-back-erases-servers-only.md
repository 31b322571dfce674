# n-media2: Back erased the choice "servers only"

**Found by** a tester (a model) of the client and report fixes. The fix of n-pages1 caused it.

**How it showed.** An attendee selected and undid the choice in one server's lobby, selected it on another server's page, and pressed Back. The page joined with sharing, and all servers lost the choice.

**Cause.** Each change set a flag in `sessionStorage`, with which the next load overrides the servers' choice. A change in the lobby does not reload, so the flag became stale.

**Fix.** The page sets the flag only when it reloads itself for a change.

**Test.** `TestUndoneChoiceInTheLobbyDoesNotOverrideALaterServersOnly`. In the tester's script, all three servers keep the choice.

**Cost.** If an attendee undoes the choice in the lobby and reloads before the server has the request, the page shows "servers only" again.
