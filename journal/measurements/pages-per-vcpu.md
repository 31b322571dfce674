# Pages for each vCPU

## Questions

A worker carried about 35 pages for each vCPU on machines, mostly in invalid runs, so 100,000 pages did not fit into 2,048 vCPUs. One machine cannot
show what the stalls of virtual machines and the tunnel between them cost.

1. How many pages does a vCPU carry in a valid run of one region of 4,000, and does a probe predict which machines spoil a run? That needs 6 machines
   of 4 vCPUs for the servers and 7 of 8 vCPUs for the pages, and a few more of each to select from.
2. Does the mesh of 1b181d26 still collapse in `server-stalls` on this testbed, with 4 vCPUs for each server, and what does the redesigned mesh do on
   the same machines, in alternating runs?
