// Package native is the driver of package node for real clocks, sockets and disks.
//
// A Host combines one Loop, Socket, Streams and Disk for one machine. The caller's duties, in order:
//
//  1. Call OpenHost, and construct the machine with Host.GetEnvironment and ReadClock.
//  2. Call Host.Start. Until then no packet, task or disk completion reaches the machine.
//  3. Reach the machine only through Host.Post and Host.Call.
//  4. Call Host.Close.
//
// A Loop serializes calls with a mutex instead of a queue: the goroutine that receives a packet runs
// the machine and sends its output, so forwarding costs no copy and no second wake-up.
//
// A server's hosts have a poll interval: a wake-up costs more than a packet, and they receive thousands
// of packets a second (journal/decisions/server-cost.md).
//
// On Linux, the data path makes only system calls that cannot block, and makes them with RawSyscall.
// An ordinary call wakes the runtime's monitor thread, which costs an idle agent more than its packets
// do (journal/decisions/sockets-driver.md).
package native
