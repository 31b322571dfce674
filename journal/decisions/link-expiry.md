# A link that expires during its meeting

An attendee's session outlasted its token. The page played on until its next handshake, and a server's failure then ended it without warning.
A sign-in from the evening before could do that to a whole audience at once.

## Sign-in

| Option | Result |
| --- | --- |
| Renew the token from the page | Both cores, both agents and the resend worker would each need a way to replace a token, and all servers the authority key. |
| No expiry, like an invitation's link | Somebody who has left the company would keep the replay for good. |
| **No expiry until the meeting ends** | Chosen. The token has `NoExpiry` and a second time, `ExpiryAfterEnd`. Only the HTTP API's `CheckRevocation` and the replay read it, since nothing else admits anybody after the end. |

It lasts at least an hour after the end. Without that, a console that was opened the evening before would close at the click on End meeting.
A sign-in still opens only `token_lifetime` before the start, which bounds how long a person keeps a role that they have lost. An operator's is for all meetings, so it keeps its expiry.

## Other links

The page warns for the last ten minutes. It counts from `expires_in_ms`, since a laptop's clock can be wrong, and asks again when its two clocks part, as after a sleep.

A cell closes an attendee's session at the expiry. The first idea was the standing that an expired relay gets, but its text is "a producer has removed this participant",
and one server's wrong clock would end the meeting for its attendees. After a closed session, two servers must refuse the handshake, and they give the true reason.

The servers keep a speaker's session, because it may carry unsaved media. The speaker's page ends its capture 5 s early, waits until all is saved, and reloads into the refusal.
An encoder that published through the agent therefore went on after the expiry, until the agent's next handshake (n-expiry1).

Now a server takes only the recording from an expired session, and sends it no other speaker. It also reports that it drains, so a speaker leaves a single server whose clock is wrong.
Once two servers' clocks show the expiry, the speaker counts as backstage, takes the on-air frames that its encoder has delayed, saves them, and ends with the servers' text for an expired token.

| Rejected | Why |
| --- | --- |
| Closing the session, as for an attendee | Unsaved media would need a new link. |
| Reporting the meeting's end, as to a guest | That closes the person's last record for good, although they can return with a new link. As it is, the expiry is a departure on air, and the export exits with 3. |

**Tests.** `TestSpeakerGoesOffAirAtTheExpiryAndIsRefusedOnceAllIsSaved`, `TestServerNeitherAirsNorFeedsASpeakerWhoseLinkHasExpired` and `TestOneServersWrongClockTakesNoSpeakerOffAir`.
