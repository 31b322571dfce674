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
package link
