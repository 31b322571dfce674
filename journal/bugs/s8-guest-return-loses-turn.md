# S8: Return to the audience lost the guest's unsent media

**Found by** a tester (a model) of the clients.

**Symptom.** After an outage or on a narrow uplink, 12 of 17 s of a guest's turn were missing, and the export exited with 0.

**Cause.** A return was a removal of the guest's subject. Servers take nothing from a removed speaker, and the export does not wait for one. The log could not tell the two apart.

**Fix.** The entry records that it is a return. The guest is off air from then on, as before. The ingest machines still admit the guest's program, send it no media and no names, and tell it that the meeting has ended.
The page returns to the audience once the servers have its media and its closing report. Until then the export exits with 3.

Moving the guest backstage and revoking later was rejected: the guest would hear the green room for as long as their program claimed to have unsent media.

**Cost.** A control entry has one more flag, which 1203d532 cannot read. Its returns stay removals. A guest who never reconnects keeps the export at 3 until their subject `guest-ID` is removed, which leaves the attendee (`TestRemovalOfAReturnedGuestLeavesTheAttendee`).

**The closed tab.** A tester (a model) closed the guest's tab during an outage. Only the speaker page resent a spool, and the person's link no longer led there, so that part was lost, with exit status 3.

**Test.** `TestReturnedGuestSendsTheRestOfTheirTurn`, `TestReturnedGuestReceivesNothingAndCanBeRemoved`.

**Fix of the closed tab.** A guest's speaker page stores its request for the resend worker until the turn has finished, and the attendee page of that origin passes it on, also after the meeting's end.
Leading the link back to the speaker page was rejected: a second tab for watching would become a speaker page. The guest's token, which lasts at most 3 hours, is then in `localStorage`.
A guest who uses another browser or returns later still needs the removal. `TestAttendeePageSendsWhatAGuestsKilledTabHasLeft` shows it.

**The killed browser.** A tester (a model) killed the whole browser within the first half minute of a turn. Chromium had not yet written `localStorage`, so nothing resent the spool, and the export exited with 3.
The request is now in the spool's own database, whose writes are durable at once. Every attendee page asks whether that database exists, without waiting for the answer. A request in `localStorage` is no longer read.
`TestAttendeePageSendsWhatAGuestsKilledBrowserHasLeft`.

**A later return has no fix.** After 3 hours the guest's token has expired (TX13), and no other credential may publish as that speaker. The export names the guest. `TestGuestWhoReturnsAfterTheirTokenHasExpiredResendsTheirTurn` is marked.
