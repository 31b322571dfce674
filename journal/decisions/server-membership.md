# Adding and retiring servers

## Problem

A server's ID was its position in `deployment.yaml`. Control entries, clock readings and manifests carry that ID, so removing one line
renumbered the others. Every node read the list once, and SIGHUP ended the process.

## IDs

| Option | Result |
| --- | --- |
| Names or random IDs on the wire | Sets of servers are one byte in heartbeats, and stored records have the index. It needs a migration and gains nothing. |
| Move the last server into the gap | No vacancies, but that server's ID changes. |
| An `id` in the file, with vacant indexes in memory | Chosen. A file without IDs means what it meant. |

An ID may be used again: to the others, that is a server with an empty disk.

## How a running server changes

| Option | Result |
| --- | --- |
| Update the machines in place | Links, the replica, the egress pool, the store, the assignment, the console and the pages' policy each hold the list. Rejected without a trial. |
| Drain and reopen in the process | Chosen. It is a rolling restart, which is tested, and it serves every other key too. |

A reload of all servers at once would then be an outage, so a region's servers take a lock, by Burns's algorithm on a header of `/readyz`. A
signed request would fail exactly when keys change. Three servers take 11 to 14 s.

The catch-up of a restart cannot work here: once the list has a server that has not started, the last one to reopen finds nobody who can vouch. But a
server that keeps its logs in memory is only a running server after a short partition, so it skips the catch-up.

## Participants

| Variant | Audio chunks that an attendee skipped while a server was added, one retired and one rekeyed |
| --- | --- |
| Keep the list, and join again when all known servers are gone | 121 in the only run. It knew one usable server, which then reopened. |
| Fetch the list when the assignment cannot be followed, and replace it in place | 9 or 10, in 2 of 26 runs; one more run failed for a cause that was not recorded. With the new key it obeyed its older assignment, and moved to the rekeyed server before that had siblings. |
| The same, and apply the latest assignment with the new list | None in 12 runs, nor in 8 with a second region. |

Sending the list in band would cost about 600 bytes of capped egress for each attendee. Polling would cost 40,000 requests per interval for a rare event.
Speakers are few and need two known servers to save, so they do poll.

## Earlier meetings

Segments were refilled, but control logs only for the current meeting. The export needs the log of all servers but one, so two added servers would have made
it withhold every earlier recording. Each server now unites those logs with its siblings' once per opening. It takes a log that it lacks only if two siblings
have it, so that the loss of two disks still shows.
