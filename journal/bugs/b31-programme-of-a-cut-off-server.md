# B31: the programme showed a speaker whom nobody saw

**Found by** a tester (a model) of the record of clients under faults.

**How it showed.** The oldest server of a region had no attendee and was cut off for 7 s. The programme showed its picture in place of
the pinned speaker.

**Cause.** The export took the picture of the server with the longest history.

**Fix.** Each note of turns has the server's number of attendees, which is 0 while it is unavailable and for 1.5 s after a start or a
pause. The export takes the picture that most attendees of the region got, and among equals that of the most servers. A majority of
servers alone fails in a region of two.

**Test.** `TestProgrammeIgnoresACutOffServerWithoutAttendees`. On real processes the programme had the viewer's 221 frames, and none of
the other speaker.

**Cost.** One to three bytes a second in the history. Version 1 has no counts, so there the majority of servers decides.
