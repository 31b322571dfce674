// Package link is the network model of the testbed. It performs no I/O and reads no clock, so the
// simulator and the socket runner use the same code. Times are durations on the testbed's clock.
//
// A packet passes these stages, and only the core connects two Emulators:
//
//  1. The sender's NAT and uplink: queue, rate, stall, loss and jitter.
//  2. The uplink of the sender's site.
//  3. The core: the sender's delay, the distance on the disc or the backbone, and the receiver's delay.
//  4. The downlink of the receiver's site.
//  5. The receiver's NAT filter and downlink.
//
// The driver's duties:
//
//  1. Build one Network per process and one Emulator per goroutine, and assign each host to one
//     Emulator. The hosts of a site share an Emulator, and so do a region's servers in one process.
//  2. Call Emulator.AdvancePacket for every scheduled or forwarded packet, in order of time.
//  3. Call Host.SetAccess, Network.SetBackbone and Network.SetPartitioned only while no other
//     goroutine uses the Network.
//
// # Modelling choices
//
//   - Order of stages: Sender's queue, loss and jitter; its site's queue; all constant delays; the receiver's site's
//     queue; the receiver's NAT filter, queue, loss and jitter.
//   - Queue: A packet is dropped if it would wait longer than queue. Servers and backbone links have 100 ms.
//   - Loss: A two-state Markov chain per direction. A lost packet has used its time on the link.
//   - Stall: Both directions stall together. Held packets leave at the link's rate and do not count against queue.
//   - Cross traffic: 1,400-byte packets at even intervals.
//   - Backbone: delay is from server to server. The servers of a region share each direction's rate and loss.
//   - Addresses: IPv4. A site is one subnet of 10.0.0.0/8, /24 or wider, behind one public address. Each home behind a
//     NAT has its own private subnet. A private address outside the sender's site is unreachable.
//   - NAT: A mapping expires 2 minutes after its last outgoing packet. Hosts of one site reach each other by their
//     public addresses too, through the NAT's filter and without the site's link.
//   - change_address: New private and public addresses; mappings and TCP connections end. A host in a site stays in its
//     subnet, and gets new ports on the site's public address.
//   - Pause: The socket buffer keeps 208 KiB of datagrams, which the program receives when it goes on.
//
// # TCP
//
// TCP carries one message per segment, with 76 to 82 bytes of IP, TCP, TLS and WebSocket headers and a 52-byte
// acknowledgment for every second segment. Opening a connection takes three round trips. Its congestion control is a
// model of BBR, which the server selects:
//
//   - Segments are paced, so that the largest burst takes about a round trip.
//   - A lost segment is sent again 1.25 round trips and 15 ms later, and holds back those behind it. For a round trip
//     the window is then what was in flight, and the pace falls.
//   - Every 10 s the window is 4 segments for 200 ms. Otherwise it is at most 256, and a full queue halves it.
//
// Messages beyond the window count as unsent bytes, up to 1 MiB. A connection to an unreachable peer probes with
// exponential backoff and ends after 22 s. Acknowledgments use bandwidth but are never lost.
package link
