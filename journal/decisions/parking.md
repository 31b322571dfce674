# Parking a deployment between meetings

## Problem

A quarterly meeting left 18 servers idle for 89 days. Deleting them lost each region's recordings and reports, since only that region holds them.
`retire-server` refuses a region's last server, and removing a region from the file renumbers the others and makes every export incomplete.

## What has to move

Reading the replication of each stored kind showed that most are on every server already: text, branding, replays, sharing choices, seals and the current control logs.
Only segments, reports, the logs of earlier meetings and some deletions are regional.

| Option | Result |
| --- | --- |
| Back up each region into a subdirectory of the home servers | Not built. Deletion, erasure, retention, scrub, refill, backup and export would each need a second code path. |
| Merge backups with `recording restore` | Not built. It needs a shell on every host and stopped servers, and it marks the region as restored. |
| Home servers import into their own stores, by the refill and the copy of reports that siblings use | Chosen. Moved data is then ordinary data of the home region, so no later operation knows of parking. |

Each home server compares its own disk with each leaving server. They do so in turn, so that the later ones can get segments from their sibling.

## How servers learn of the change

A new host must join with no further command, so the home servers must learn its key without a copied file. `/etc` is read-only for them.

| Option | Result |
| --- | --- |
| Entries in the installation's log | Not built. An entry is one datagram, the replica is built from the very list that it would change, and an operator's link could add a server. |
| `deployment.yaml` with a generation, signed with the authority key, in the data directory | Chosen. It enters as a reload, so the rolling reopening applies. Servers ask each other for it, which covers an old or empty disk. |

The commands keep no state but the operator's `deployment.yaml`. Each step writes it first, and then waits until the servers run it:

1. `target_region` is set. The other regions reopen with speakers' acknowledgments and HTTP writes refused, so a comparison made now stays true. This is configuration and not a flag
   in memory, so no request is in flight across the change, and a restart keeps it.
2. The data is copied and compared. It only adds, so `--cancel` needs no cleanup.
3. One write of the file removes the servers. That is the point of no return.

A parked region keeps its index and has no servers, so the region numbers in logs and histories stay valid.

## What a resumed region would have broken

All four were found by reading, before the first run.

| Hazard | Answer |
| --- | --- |
| Three empty disks are "a whole region", so they would catch up among themselves while the home region is down, without any revocation, end or deletion. | After a parking, another region's disks are a proof only for its own servers, and only once those have caught up. The cost: without the home region, each other region starts from its own disks only. |
| An export expects each region's control log and seals, and would withhold earlier meetings. | While a region is parked, the home region adds the signer `REGION/parked` to each meeting that is over. A meeting that resumes voids it with the other signers. Copying the logs back was rejected: it hides the loss of a region's disks. |
| A backup expects the chunks that the seal attributes to its region. | The origin `REGION/parked` lists those that have left. |
| A speaker could resend a deleted meeting to a region that has no tombstone. | Servers take the home region's tombstones with its control logs. |

## What failed

The first cloud-init files embedded every relative path of `server.yaml`. The default of `sign_in.authority_key_file` is one, so each host would have got the authority key.
It showed only because the test of a first deployment had no `speakers.csv`. Those files now need an issuer, and a test lists the paths.

Refusing only the acknowledgments was safe, but a speaker in a sound check kept adding live chunks, so the comparison never ended. A leaving server now drops those too.

`check` at first passed a deployment whose ACME certificates lacked the shared name, because the hosts behind that name had booted 3 s after the others.
A run of all three commands against Pebble showed that. It now reads each server's certificate, and waits for the next order.

An independent check (a model) found that the home region's backup called a meeting whole whose chunks another region had lost before it was parked: each backup judged only
its own region's chunks and speakers. The home region now takes over the parked origins and judges all speakers.

The testbed built its regions before their servers, so each counted as parked and got no cells for a guest region. That broke every simulation with a fallback region:
"no servers" is a state that a half-built deployment has too.

A rebroadcast for another time zone is usually planned for the day after the meeting, just when the operator parks. It had no server then, and nothing said so.
`park` now names it, and a parked region cannot be chosen. Refusing to park was rejected, since the operator may resume in time.

## Tests

`TestParkingAndResumingLoseNothing` kills the command and a random server at five steps, once with its disk. Seeds 1 to 9 pass; `-parking.seeds` runs more.
Removing the rule for empty regions, the notes in the seals or the copy of the tombstones each fails a test. The simulator and the campaign have no parked region.

## Measurements

`BenchmarkParking` moved 2 GB from three servers to three in 55 s, of which about 25 s are the two rolling reopenings. All six processes shared two cores, on a machine with a load average near 80.
The home disks held 1.001 times the recording, and only the first home server read from the other region.
With the report of 100,000 attendees as well, it took 77 s, on another machine whose 32 cores were all in use, and the home region's report had all of them.

**A real first boot.** Six Debian 12 systems from `debootstrap` booted under `systemd-nspawn`, in network namespaces without a route out, with the files as the NoCloud user data of cloud-init 22.4.2.
Each downloaded the package, verified and installed it, and started its unit. `check` passed within 19 s of the boot, `park` took 14 s and left the parked units inactive, and two new hosts passed `check` 18 s after theirs.
That ran without TLS, and their image had curl and ffmpeg already.

## Limits

- A region that was restored before it was parked leaves its meetings of that time unverified, even if it had sealed them.
- A region that had lost its control log of a meeting counts as read once it is parked. The speakers' marks still apply.
- A disk from before the parking runs as a partitioned region until it reaches a home server.
- No cloud provider's host has booted with a cloud-init file. The tests unpack the files and start the server on them.
