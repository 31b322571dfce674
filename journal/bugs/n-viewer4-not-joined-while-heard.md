# n-viewer4: the speaker page said "Nobody sees or hears you" while attendees heard the speaker

**Found by** a tester (a model) of the pages.

**How it showed.** After a pause of 12 s of an on-air speaker's Chromium, the page showed "Not joined" for 1.5 to 1.8 s in which an attendee heard the speaker.

**Cause.** `is_publishing` followed the ICE state, which remains disconnected until its next check. The page also showed that text while a session was connecting.

**Fix.** An established session counts as connected for 8 s after a packet. An event can still arrive after the media, so the page
shows "Joining", with a warning, while a session exists or the page itself reconnects.

**Tests.** `TestPublisherIsConnectedWhileItsPacketsArriveInAnyICEState`, `TestSpeakerPageSaysNotJoinedOnlyWithoutASessionOrAJoin`.
On real processes, pauses of 12, 8 and 12 s never showed "Not joined".

**Cost.** One more status on the page. The advice about ffmpeg's key frames that the tester saw after a pause is unchanged.
