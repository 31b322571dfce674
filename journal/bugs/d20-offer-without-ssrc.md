# D20: an offer without SSRCs is accepted and its media discarded

**Found by** a tester (a model) of the clients.

**How it showed.** 201 and "publishing", and attendees got nothing.

**Cause.** With the MID extension negotiated, pion takes an undeclared SSRC for a simulcast layer, and waits for a RID.

**Fix.** The answer to such an offer declines the extension, and pion finds the section by payload type. Simulcast needs the extension,
so there a section without an SSRC gets 422 with the reason.

**Test.** `TestPublisherThatDeclaresNoSSRCIsPublished`. The case: 100% of audio and video.

**Cost.** None.
