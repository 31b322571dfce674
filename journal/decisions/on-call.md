# What the person on call sees

## Problem

A server stayed ready and silent with a blocked port, a full or frozen disk, a lossy link, a speaker's bad uplink or stale settings.
The one documented alert for the cap used the rate of refused rescues, which returns to zero once the attendees have been demoted.

## Where thresholds live

| Option | For | Against |
| --- | --- | --- |
| Raw metrics with site, speaker and link labels; thresholds in PromQL | Operators can tune them. | The log and the console need the same thresholds again. Six series for each site on each server. |
| The server decides, and exports `meshrelay_problem{kind, subject}` (chosen) | One list for the log, the metric and the console. A series exists only during a fault. | Thresholds are constants, and a site is judged on each server by itself. |

Sums over servers, such as a region's healthy recordings or its audio, stay in PromQL. The lasting sign of the cap is the number of
attendees whose level is below what their own link sustains.

With real servers, nftables and Prometheus at 1 s intervals, eleven alerts for simultaneous faults of ports, links, a disk, a speaker and the
configuration had all fired after 16 s. An office of 16 that blocks peers took 10 s, and the loss of the audience 8 s.

## What failed

- A timeout in the doctor does not suffice for a frozen file system: the kernel does not let a process exit while one of its threads
  waits there. This is from the kernel's behavior and was not tried. The measurement runs in a child process, which the doctor abandons.
- The first diagnosis blamed packet loss for attendees that the cap had limited until a moment before: 5 of 16. It now prefers the
  problems of the attendee's site.
- pion drops a STUN request without a user name, so the WebRTC port could not be probed. The gateway answers one fixed request,
  which is as long as its response.

## A drained server

| Option | Effect on units that users wrote |
| --- | --- |
| Keep `Restart=always`, and exit with a new status to stay down | With `Restart=on-failure`, a drained server would come back. |
| Exit with 0 to stay down, and with 75 to restart (chosen) | None with `Restart=always`. With `on-failure`, draining a region begins to work. |

In a virtual machine with Debian 12 and systemd 252, the package's three servers stayed down after `drain SERVER`, and came back after
`--restart`, `drain REGION` and SIGKILL.

## Erasure

An entry's ID is its hash and later entries name it as a parent, so its text could not change. Storing only hashes would have made the list
of actions unreadable for every removal. A removal's ID is now computed from the subject's pseudonym, so the text can be replaced by
that. A random pseudonym would admit a removed person again, and a server that returns could not find the subject in its files.

## Rotation of the authority key

Replacing `authority_key` would have renamed each speaker's spool and each data directory's deployment. It stays as the identity, and
`token_keys` verifies.

The test reloads three servers in turn and expects no skipped audio. It failed once in 18 runs, with 1 chunk of 1,015, at a load of about 110 on
32 cores. Fifteen runs that would have kept the logs did not repeat it, so the cause is unknown.

## Wine

Debian 12's Wine 8.0 does not start a Go program, since it has no `bcryptprimitives.dll`. Debian 13's Wine 10.0 does, but fails
`SIO_UDP_NETRESET` with error 10045, and Go's `net` package then refuses every UDP socket. So the attendee and the speaker were not run.
