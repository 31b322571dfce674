# The climb to 13,000 pages on machines

## Questions

One machine carries about 3,000 pages, so it cannot answer these.

1. Can a region of 13,000 pages have a valid run, with Go live and a killed server, when each worker has 20 peers? What does a server with 4,300 pages
   spend its time on, before and after [the changes of its driver](../decisions/connection-cost.md)? That needs 3 machines of 8 vCPUs for its servers, 15 of 2 for the other regions', and about 23 of 8 for the pages.
2. With the allocator, is audio back at second 23 of `server-stalls` and main video at second 26, in five runs that alternate with 1b181d26? That needs 6 machines of 4 vCPUs and 8 of 8.
3. How many pages does a vCPU carry at 2.5 Mbit/s in a valid run of 4,000?
4. What does each change of the driver gain on a server with 4,300 pages? That needs one machine for it and 8 for the pages.
