# A region of pages on real machines

## Question

On 1afd69d, 6,000 emulated pages on sockets fell to no audio twice where the simulator predicted 99.97%. The simulator gives servers
no processor time, and its machines never stall. Does the redesigned start and recovery hold with real server processes, and how far is
the simulator off, in `peak-faults-browsers` and `server-stalls`?

One machine of 32 cores carries 1,200 attendees, and these collapses need 4,000. The smallest set that answers it has one machine for
each of the six servers and one for each 200 pages: 36 machines of 8 vCPUs.

The first runs were invalid. With the packets between workers bundled, are runs valid at 400 pages on a machine, and does the region still
collapse? That needs 6 machines for the servers, and 10 for the pages of `server-stalls` or 15 for those of `peak-faults-browsers`.
