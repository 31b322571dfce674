# A meeting's branding is a second text log

## Problem

A logo, a color and a waiting image are set days before a meeting, while another one is current, and are read for months by its replay. Like every stored kind
they need replication, repair, refill, drain, backup, restore and deletion. Earlier features that brought their own files had bugs in most of these.

## Options

| Option | Why not |
| --- | --- |
| Files named in `deployment.yaml` | Not per meeting, and each change is a copy to 18 servers and a rolling reload. |
| Entries of the installation's control log | Every server would hold the images of all meetings in a log that is never shortened, and a start waits for that log. |
| Files by digest, copied like replays | A second copy protocol, and new code in backup, restore and deletion. |
| Records in the meeting's text log | The replay would load up to 4 million votes to find a logo, and the export would read the images. |
| **A log of its own, `MEETING/branding`, in the text store** | Chosen. |

The store already replicates and verifies logs by name. It needed one method that appends to a log other than the current one. The table test of stored data passed
with the new kind at its first run. An image is cut into records of 4 kB, followed by a record that names its digest. Each field has its own record, so changes of
different fields on two sides of a partition both count. The log only grows, so it is limited to 16 MiB, and a replaced image stays on disk, unserved, until the deletion.

Two hazards were found by reading, before a test:

- The store unloads other logs every second, and each load has a new origin, so a waiting request would have compared the wrong counter. A request now pins its log.
- The backup makes a meeting of each log's name. It now skips these, and compares them with the siblings' under their meeting.

## Safe content

The command decodes, turns upright, scales and encodes the image, so no live server decodes a photo, and no metadata leaves the operator's machine. It takes 0.4 to 1.1 s
for 12 megapixels. `kovidgoyal/imaging` does that, with its ImageMagick fallback off; `x/image` alone ignores the Exif orientation and color profiles. With the calendar and QR libraries
the program grew from 60.0 to 63.6 MB. A server accepts only a whole PNG or JPEG within the limits, and sends it with `nosniff` and a sandbox. SVG is refused, since it can have scripts.

Text never lies on the waiting image. On the color it is black or white, and the better of the two has at least 4.58:1 for any color, so no color is refused.

## Cost

The description is part of `/api/meeting`, so a meeting without images adds no request. An image's path has its digest, needs no token and is immutable, so a company's proxy can cache it.

`go test ./internal/app/branding -run none -bench AttendeeVisit -cpu 1` sends both images at their limits, 236 kB, over HTTP/2 and TLS. It took 0.52, 0.52 and 0.64 ms of one
Xeon core, including the client. Extrapolated to 100,000 attendees that is at most 64 core-seconds and 24 GB, or 3.6 s and 1.3 GB on each of 18 servers, beside 143 GB for the pages themselves.
The requests wait in the queue of the page's files, behind media. Once the meeting is live, servers omit the waiting image, and a late attendee costs at most 32 KiB.
