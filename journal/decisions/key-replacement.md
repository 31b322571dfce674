# New server keys wait for the meeting's end

## Problem

A server knows one key for each sibling, so two servers have no link while their keys differ. Replacing keys in a live meeting took ordered steps, waits between them,
an early publication and a notice to attendees. It still cost a region of two 6 s without a link (n-admin6), and a restart 2 to 4 s of audio (n-routes7).

## Options

| Option | Result |
| --- | --- |
| Two keys for each server, changed without a reopening | Not built. It touches every session and every check of a manifest, for an operation that is rarely urgent. |
| Apply all new keys together once the meeting is not live | Chosen. `retire-server` still excludes a stolen server at once. |
| Also delete the poll by which a restarted server learns its siblings' keys | Rejected by reading. That server would publish keys that nobody uses, and silence its region until the end instead of until the next step. |
| Follow a sibling that has restarted with the new keys | Only where the link is lost anyway; see below. It brings back the interruption of n-routes7. |

`TestNewKeysWaitForTheEndOfALiveMeeting` replaces all keys of two and of three servers, also with a restart, and loses no audio.

## Restarts

At first a restart applied the new files at once. That server then had no link until the end, and a region of two saved nothing.
Now a server keeps its keys in the data directory while the meeting is live, and restarts with them. Storing them only at the reload would miss a crash between the copy and the reload.

Stored keys alone would isolate a server that was down at the end, since it learns of the end only over a link. So a server with pending keys applies them once all
other answering servers of some region publish them. That also reconnects a region of two whose other server has an empty disk.
`TestRegionOfTwoReconcilesAfterARestartWithNewKeys` has the four cases.

## Cost

The data directory has a copy of the private keys during a live meeting; backups omit it. In a larger region, a server with an empty disk stays out until the end.
Two stolen servers can confirm each other's old keys to such a server for 12 hours instead of 72 s for each server, unless they are retired.

## Review of the copy

No backup, refill, export or API response has it: backups skip dot files, and the others read only the names of segments, logs and reports.
A crash during its write left a temporary file that outlived the meeting; that is now removed too. `TestCopyOfTheRunningKeysStaysInItsDirectoryUntilTheEnd` checks both.
A disk snapshot, or the disk of a server that stopped in a live meeting, has the keys. Keeping the old keys in the new key file instead was not built: it needs them in the operator's directory.
