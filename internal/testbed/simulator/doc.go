// Package simulator runs the shipped server, speaker and attendee machines on a virtual clock, over
// the link model, with the stand-in suite and simulated disks. Equal Options give an equal Result on any
// number of cores. docs/testing/simulator.md describes the model.
//
// # Nodes
//
//   - Processing: Takes no simulated time. CPU limits show only on sockets.
//   - Cryptography: Checksums of the same sizes, which detect corruption and wrong keys and leave the plaintext
//     readable for the checker.
//   - Clocks: Attendees and speakers have the scenario's offset and drift. A server's monotonic clock has a new random
//     origin at each start.
//   - Disk: One request at a time: 20 µs plus 1 ns per byte, and a median of 0.5 ms for a sync.
//   - Power loss: Half of the files lose all unsynced appends. The others keep a prefix, which may end in zeros.
//     Unsynced creation, truncation and removal can be undone. restart_speaker kills only the program, so its completed
//     writes stay.
//   - corrupt: One byte of every chunk and manifest that the attendee uploads is altered.
//   - withhold: Chunks and manifests are removed from its packets; offers and maps stay.
//   - greedy: Every packet to a server also asks for all stripes, the last 500 ms of manifests and up to 190 recent
//     chunks.
//   - Recording check: At the end, the checker reads the disks of the running servers. If several servers of a region
//     are down, it reads theirs too.
//
// Misbehavior is applied outside the attendee, by package internal/testbed/misbehavior. In Go, simulator.Options.Faults
// reaches faults that the scenario format cannot express: any node killed, paused or blocked in one direction,
// reordered and duplicated packets, a smaller MTU, wall clock steps, slow and full disks, a blocked TCP reader, false
// delivery reports and a second program on a speaker's token.
//
// # Shards
//
// Hosts are split into shards: one for each region's servers, and one for its speakers, and up to about 256 in all for
// the attendees, with each site whole. The split depends on the population and never on the cores.
//
//   - A shard runs ahead of the slowest shard of its region by at most the least delay of a packet from another shard:
//     about 3 ms for servers and offices, and up to 25 ms for mobile links.
//   - Regions advance independently for the least backbone delay. Between these epochs one goroutine moves the
//     backbone's packets and changes links.
//   - Both steps are at least 250 µs long. In a scenario with shorter delays, a packet between two shards arrives up to
//     that much late, and the run is slow. The report counts such packets in extra.late_packet_count.
//
// A panic in a node ends the run with an error that holds the stack.
package simulator
