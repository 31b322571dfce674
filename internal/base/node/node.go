// Package node is the contract between the protocol state machines and their drivers: real
// sockets and disks, a browser, and the simulator.
//
// A state machine performs no I/O, starts no goroutine and reads no clock. Its output never depends
// on map iteration order. The driver's duties, in order:
//
//  1. Build an Environment and pass it to the machine's constructor.
//  2. Serialize every call into the machine, including Mailbox tasks and Disk callbacks, and never
//     decrease now.
//  3. After every such call, read GetNextDeadline and call HandleTimeout once it is reached.
package node

import (
	"io"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
)

// MaxPacketBytes is the largest UDP payload. With IPv6 and UDP headers it fills an MTU of 1,280.
const MaxPacketBytes = 1232

// Endpoint is a remote address and the transport that reaches it.
type Endpoint struct {
	Address netip.AddrPort
	// IsStream selects the TCP fallback, which carries one packet per WebSocket message. A client
	// names a server's UDP address, and its driver opens the connection to that machine on the first
	// packet. A server sees the client's TCP address.
	IsStream bool
}

// StreamState is the stage of a TCP connection. A browser does not tell whether a server has accepted a connection that
// waits for its TLS handshake, so no driver does.
type StreamState uint8

// The states of a stream.
const (
	// StreamClosed is a connection that was never opened, or was refused, reset or closed.
	StreamClosed StreamState = iota
	// StreamConnecting queues packets until the TCP, TLS and WebSocket handshakes have ended.
	StreamConnecting
	StreamOpen
)

// Machine is a protocol state machine that owns one UDP port.
type Machine interface {
	// HandlePacket processes one packet. It may modify packet and must not retain it.
	HandlePacket(now clock.Instant, source Endpoint, packet []byte)
	// HandleTimeout processes every timer whose deadline is at or before now.
	HandleTimeout(now clock.Instant)
	// GetNextDeadline returns the earliest timer deadline, or clock.Never. It takes constant time.
	GetNextDeadline() clock.Instant
}

// Network sends a machine's packets. Its methods never block.
type Network interface {
	// SendPacket copies packet, which is at most MaxPacketBytes long. Delivery is not guaranteed.
	SendPacket(destination Endpoint, packet []byte)
	// GetUnsentBytes returns the bytes queued for a stream endpoint, and 0 for a UDP endpoint.
	GetUnsentBytes(destination Endpoint) int
	// CloseStream closes the connection to a stream endpoint and discards its queue.
	CloseStream(destination Endpoint)
	// GetLocalAddress returns the socket's address on the local network and that network's prefix
	// length. It changes when the host moves to another network.
	GetLocalAddress() (address netip.AddrPort, prefixBits int)
}

// Mailbox runs tasks in a machine's serialized context, in the order of posting. It is how the
// machines of one server, and goroutines outside the core, call a machine.
type Mailbox interface {
	// Post never blocks. The sockets driver accepts it from any goroutine.
	Post(task func(now clock.Instant))
}

// MaxBatchDuration is the time after which a machine that has not polled again counts as behind its input.
const MaxBatchDuration = 10 * time.Millisecond

// Environment is everything that a driver supplies to one machine.
type Environment struct {
	Network Network
	Mailbox Mailbox
	// Disk is nil for a machine that stores nothing.
	Disk Disk
	// Suite is the cryptography.
	Suite suite.Suite
	// Entropy is the source of key material.
	Entropy io.Reader
	// Random is the source of jitter and sampling.
	Random *rand.Rand
	// GetWallTime returns calendar time, which may step. Only token expiry, epochs and labels use it.
	GetWallTime func() time.Time
	// ReadClock returns a fresh reading of the clock of now, which is stale if the thread was preempted
	// during a call. It is nil if time does not advance during a call.
	ReadClock func() clock.Instant
	// GetBusyTime returns the total time that the machine's calls and their I/O have taken, including waits for a processor.
	// It is nil if they take none, and must not be called from the machine's constructor.
	GetBusyTime func() time.Duration
	// HasInputBacklog reports whether received packets may be waiting for the machine: its last poll was full, or its present batch of
	// calls has lasted for MaxBatchDuration. It is safe for concurrent use, and nil if packets never wait.
	HasInputBacklog func() bool
	// BootID is equal in the processes of one computer whose clocks have the same origin. It is 0 if the driver cannot tell.
	BootID uint64
	// TakeStreamOverhead returns the wire bytes that TCP has sent to a stream endpoint on its own since the last call:
	// acknowledgments and retransmissions, without the handshake. Those of a nearly idle connection may count a second later. It is nil if the driver cannot tell.
	TakeStreamOverhead func(destination Endpoint) int
	// GetStreamQuietTime returns for how long TakeStreamOverhead and Network.GetUnsentBytes stay 0 for a stream endpoint unless the machine
	// sends or receives a packet on it. It is nil if the driver cannot tell.
	GetStreamQuietTime func(destination Endpoint) time.Duration
	// GetStreamState returns the state of the connection to a stream endpoint. It is nil if the driver opens no connections.
	GetStreamState func(destination Endpoint) StreamState
	// RetainBytes returns an immutable copy of data. The simulator shares equal copies among nodes.
	RetainBytes func(data []byte) []byte
	Logger      *Logger
}
