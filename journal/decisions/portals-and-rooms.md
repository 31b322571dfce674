# Frames, room displays and calendar files

## Problem

A company shows its all-hands inside its intranet and on the screens of its rooms. No page could be framed. An identity provider refuses to be framed too, and the sign-in's cookie
is a third-party cookie in a frame.

## Sign-in from a frame

| Option | Why not |
| --- | --- |
| Sign in within the frame, with the Storage Access API | Providers forbid frames, and browsers prompt. |
| A pop-up that writes to `localStorage` or a `BroadcastChannel` | The frame's storage is partitioned, so it sees neither. |
| A pop-up, while the frame polls a server | Servers would store and share sign-ins. Whoever sends a victim a sign-in address with their own ticket would get the token. |
| **A pop-up that posts its token to its opener** | Chosen. |

The pop-up ends on the ordinary attendee's page, which posts only to the deployment's own origins. So neither the portal nor a site that opens that address gets the token. The mark of
a pop-up is a prefix of the OAuth `state`, so the cookie's format is unchanged. A provider with `Cross-Origin-Opener-Policy: same-origin` cuts the opener; the pop-up is then simply the meeting's page.
The tests use a mock provider. A model that had not written it followed the manual with `oidc-provider` 9, and read the calendar file with Python's `icalendar` and the QR code with `zbarimg`.
It found that a frame without third-party cookies has no storage at all in Chromium, so a reload of the portal, which discards the frame's history too, loses the sign-in. No secret can outlive that, except through the portal.

The test sets Chromium's real preference against third-party cookies, checks that a cookie fails, and has the frame feed another browser. Sharing needed no change.

The busy page forbade all frames, so a portal's frame would have stayed on the browser's error page after a join storm. It has no data and no control, and any site may now frame it.
A guest leaves the frame by a link, since only a click opens a tab. That click mutes the frame, which would otherwise echo them.

## The room

The display is the attendee's page with a parameter, not a page of its own, so it has the same failover, fallback region and sharing. It never creates the panel of polls. That page
already retries every outage, and only a refusal is final. The display then polls, and reloads once a server admits it: a reload on a timer could end on the browser's error page, which no script leaves.

The server encodes the QR code with `boombuler/barcode`, so no attendee downloads an encoder. The test reads it from a screenshot with an independent decoder. The code has the sign-in address and never the room's token.
It has its own column, since in a corner it would cover slides.

## The calendar file

`arran4/golang-ical` escapes and folds the lines. It is told to end them with CRLF, and a test checks the bytes. The schedule has no end, so the event lasts an hour. Its UID is the meeting's and its sequence number is the
minute of the download, so that a later file replaces an earlier one. The file was parsed by that library and checked against the format, but not imported into a calendar program.
