# n-failover2: attendees stay on a server whose path to them loses packets (open)

**Found by** a tester (a model) of the live core and access.

**Symptom.** With 40% loss from one server to its attendees only, they lost up to 3 s of audio in 22 s, and much of the main video. In `servertest`,
16 attendees play all audio and 93% of the main video.

**Cause.** The server's links to the other servers are healthy, so it stays available. An attendee leaves only a silent server, and returns after its
hold.

**Fix.** None yet. In a prototype an attendee counted the gaps in each server's packets, and left for a minute if the primary lost over 25% and the
backup under 5%. Main video rose to 100%. But with 15% loss on the attendees' own links, 2 and 3 of 16 moved within 40 s, against none before, and
such a move separates an attendee from its site. With both servers lossy, main video was 49% and 86% instead of 69% and 84%. The verdict should come
from the cell, for its whole group.

**Test.** `TestAttendeesLeaveAServerThatLosesOnlyTheirPackets`, marked as expected to fail.

**Cost.** None, since nothing has changed.
