# Speaker IDs

## Problem

A token carries a 12-bit speaker ID. Two speakers with one ID supersede each other, and a speaker whose
ID changes has two sets of recordings. Links are issued in several runs, and by any server after a
sign-in.

## Options

| Option | Result |
| --- | --- |
| Row number in the CSV file | Changes when the file is sorted, and a single link has no row. |
| Hash of the subject | Needs no state, but 12 speakers collide in 1.6% of meetings and 40 in 17%, and a server cannot detect it. |
| Allocation in the servers' gossiped state | Two partitioned regions can allocate the same ID, after both tokens are signed. |
| A file beside the authority key | Chosen. `meshrelay token` appends under a lock file, and syncs before it signs. |

The cost is one step for the operator: a speaker who signs in must be in the copy of `speakers.csv` on
that server. The refusal says so.

## Guests

Servers draw guests' IDs from 3072 on, but `token` counted up to 4095, so a guest and a listed speaker could supersede each other. It now stops at 3071.
A higher ID in an existing file stays: issued links carry it, and a new ID would split that speaker's recording. Until that speaker has joined or is in the control log,
each invitation draws their ID with a probability of 1 in 1,024.
