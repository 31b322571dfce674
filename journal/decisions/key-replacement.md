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
| Follow a sibling that has restarted with the new keys | Not built. It brings back the interruption of n-routes7. |

`TestNewKeysWaitForTheEndOfALiveMeeting` replaces all keys of two and of three servers, also with a restart, and loses no audio.

## Cost

A server that restarts with the new files stays out until the end, where it used to rejoin at its step. A region of two saves nothing meanwhile, and its speakers spool.
If that server also missed the reload, it publishes its sibling's new key, and the region has no media until the sibling restarts.
Two stolen servers can confirm each other's old keys to a restarted one for 12 hours instead of 72 s for each server, unless they are retired.
