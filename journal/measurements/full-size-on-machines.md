# 40,000 pages on machines

## Questions

One machine carries about 3,000 pages, so it cannot answer these.

1. Does `all-browsers-fault` have a valid run at full size, with no violation, 99.9% audio, 99% main video and at most 8% egress? What limits it?
   That needs 18 machines of 8 vCPUs for the servers and about 100 for the pages, selected from a quarter more. Two machines check the scripts first.
2. Is audio back at second 23 of `server-stalls` and main video at second 26, in five runs that alternate with 1b181d26? That needs 6 machines for servers and 12 for pages.
3. At how many pages, and at how many joins a second, does one server break, and what do newcomers and members then see? That needs one machine for it and up to 30 for the pages.
4. How large a `town-hall` can be run?
