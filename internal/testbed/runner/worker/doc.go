// Package worker runs one machine's part of a scenario on real sockets and disks, in real time.
//
// A worker derives its hosts from the plan and its index, and needs no coordinator. It has:
//
//   - event loops, which drive attendees and speakers and run the link model for their hosts;
//   - a process of `meshrelay server` for each of its servers, behind a proxy on the loopback network;
//   - TCP connections to other workers, which carry the packets for their hosts;
//   - a clock that follows worker 0's.
//
// Emulated addresses appear in packet contents only. Real sockets send to the listed workers and to
// 127.0.0.0/8. docs/testing/bench.md describes the commands.
//
// # What is real and what is emulated
//
//   - Server: The program meshrelay server in its own process, configured by files as in production.
//
//   - Attendee, speaker: The state machine of the product, many per worker. Each has its own keys, and checks every
//     chunk. Those of one loop share the copies and digests of equal chunks, and the verification of equal signatures.
//     It sees the due time of each event, so that its worker's backlog delays only what it sends to other loops.
//     A speaker spools to a real disk.
//
//   - Page: The same state machine on the simulator's model of a browser's WebRTC stack. It reaches the server process
//     by a real WebSocket, and asks it for its address by real STUN.
//
//   - Links, NATs, sites, backbone: The link model, in user space. The sender's worker computes a packet's arrival time
//     and sends it ahead; the receiver's holds it until then.
//
//   - Between hosts: Memory inside a worker, and bundles on a TCP connection between two. Only a server process has
//     sockets of its own.
//
//   - TCP of pages and of the fallback: The link model's TCP between attendee and proxy, which counts TLS bytes, and a
//     real WebSocket with TLS between proxy and server. The emulated handshake waits for the real one. The real
//     connection ends with the emulated one, and that within a second of the real one.
//
//   - Addresses: Emulated public addresses map one-to-one into 127.32.0.0 and above. A proxy sends to the server from
//     exactly those, so the server observes NATs and sites as it would outside.
//
//   - pause_server: SIGSTOP and SIGCONT.
//
//   - kill_server: SIGKILL, and the host vanishes from the link model. Each file is cut at the first block that the
//     file system has not allocated yet, so unsynced writes are dropped or torn. That needs delayed allocation, as in
//     ext4, XFS and Btrfs; on tmpfs they survive.
//
//   - disk: old: The data directory is copied 30 s before the kill, while the server runs, and the copy replaces it.
//
//   - restart_speaker: The speaker's state is discarded and its spool directory stays, with all submitted writes.
//
//   - The others: In the link model or the worker, as in the simulator.
//
// At the end, every server is killed in the same way. The recording is the union of the disks of the servers that no
// event has left down, and every copy of every chunk is compared with what the speaker sent. server_cpu_seconds comes
// from the process's CPU clock, and server_max_rss_bytes from VmHWM.
//
// Event loops wake at most once in 1 or 2 ms, so servers of one region are 1 to 5 ms apart instead of 0.5 ms. Servers
// of one region in different workers each get the full backbone bandwidth.
//
// # Several workers
//
// A site stays in one worker, and the attendees of a region, or of a large one's group, go to consecutive workers. Workers measure their offset from
// worker 0's clock four times a second, so the machines' own clocks need not agree.
// Workers do not authenticate each other: use a private network.
//
// A server's worker needs a file descriptor for each connection and each UDP session of an attendee.
package worker
