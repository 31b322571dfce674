// Package webrtcmodel is the simulator's datachannel.Driver. It sends the packets that Chromium sends, with their sizes
// and round trips, over the emulated network: STUN, connectivity checks, the DTLS and SCTP handshakes, consent checks, and
// messages and acknowledgments under SCTP's congestion window. It encrypts nothing. journal/decisions/page-model.md has the measurements.
//
// All associations of a host share its one emulated port, so they also share a NAT mapping.
package webrtcmodel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/link/stun"
)

// lingerDuration is that of peer_channels.js.
const lingerDuration = 250 * time.Millisecond

// Machine is an attendee.
type Machine interface {
	node.Machine
	datachannel.Events
}

// Config describes the host of a Stack.
type Config struct {
	// SendDatagram sends data in a packet of wireBytes, which includes the IP and UDP headers.
	SendDatagram func(destination netip.AddrPort, data []byte, wireBytes int)
	// GetLocalAddress returns the address of the host's port on its own network.
	GetLocalAddress func() netip.AddrPort
	// HidesAddress gives the host candidate an mDNS name. ResolvesNames is true if the names of the site's hosts resolve.
	HidesAddress, ResolvesNames bool
}

// Stack implements datachannel.Driver, and node.Machine around the machine that uses it.
type Stack struct {
	// Machine is set by the caller before the first packet or timeout.
	Machine Machine

	config       Config
	now          clock.Instant
	associations []*association
	// deadline is at or before the earliest timer of any association.
	deadline clock.Instant
	buffer   []byte
	// wireIDOffset is added to the IDs in packets. It differs between the runs of a host, so that packets for an association
	// from before a restart reach no new one. Real associations have their own credentials and keys.
	wireIDOffset datachannel.AssociationID
}

// NewStack returns a stack without associations.
func NewStack(now clock.Instant, config Config) *Stack {
	return &Stack{config: config, now: now, deadline: clock.Never, wireIDOffset: datachannel.AssociationID(now.Sub(0).Microseconds())}
}

// BeginEvent sets the time before a call of Machine that does not pass through the stack.
func (stack *Stack) BeginEvent(now clock.Instant) { stack.now = now }

func (stack *Stack) findAssociation(id datachannel.AssociationID) *association {
	for _, candidate := range stack.associations {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

func (stack *Stack) setTimer(timer *clock.Instant, delay time.Duration) {
	*timer = stack.now.Add(delay)
	stack.deadline = min(stack.deadline, *timer)
}

// GetNextDeadline implements node.Machine.
func (stack *Stack) GetNextDeadline() clock.Instant {
	return min(stack.deadline, stack.Machine.GetNextDeadline())
}

// HandleTimeout implements node.Machine.
func (stack *Stack) HandleTimeout(now clock.Instant) {
	stack.now = now
	if now >= stack.deadline {
		stack.deadline = clock.Never
		for _, current := range slices.Clone(stack.associations) {
			current.runTimers()
		}
	}
	if now >= stack.Machine.GetNextDeadline() {
		stack.Machine.HandleTimeout(now)
	}
}

// HandlePacket implements node.Machine.
func (stack *Stack) HandlePacket(now clock.Instant, source node.Endpoint, data []byte) {
	stack.now = now
	if stun.IsResponse(data) {
		if target := stack.findAssociation(datachannel.AssociationID(binary.BigEndian.Uint32(data[8:])) - stack.wireIDOffset); target != nil {
			target.handleSTUNResponse(source.Address, data)
		}
		return
	}
	received, isModelled := parsePacket(data)
	if !isModelled {
		stack.Machine.HandlePacket(now, source, data)
	} else if target := stack.findAssociation(received.receiver - stack.wireIDOffset); target != nil {
		target.handlePacket(source.Address, &received)
	}
}

// OpenAssociation implements datachannel.Driver.
func (stack *Stack) OpenAssociation(id datachannel.AssociationID, _ bool, stunServers []netip.AddrPort) {
	opened := &association{stack: stack, id: id, stunServers: slices.Clone(stunServers), sctp: newSCTPState()}
	for index := range opened.timers {
		opened.timers[index] = clock.Never
	}
	stack.associations = append(stack.associations, opened)
	opened.setTimer(stunTimer, creationDelay)
}

// ConnectAssociation implements datachannel.Driver.
func (stack *Stack) ConnectAssociation(id datachannel.AssociationID, remote *datachannel.Remote) {
	if target := stack.findAssociation(id); target != nil {
		target.setRemote(remote)
	}
}

// SendMessage implements datachannel.Driver.
func (stack *Stack) SendMessage(id datachannel.AssociationID, message []byte) {
	if target := stack.findAssociation(id); target != nil && target.isOpen {
		target.enqueueMessage(message)
	}
}

// GetBacklogBytes implements datachannel.Driver.
func (stack *Stack) GetBacklogBytes(id datachannel.AssociationID) (byteCount int) {
	if target := stack.findAssociation(id); target != nil {
		byteCount = target.sctp.uncountedBytes
		for _, queued := range target.sctp.queue {
			if queued.time < stack.now {
				byteCount += len(queued.data)
			}
		}
	}
	return byteCount
}

// CloseAssociation implements datachannel.Driver.
func (stack *Stack) CloseAssociation(id datachannel.AssociationID) {
	if target := stack.findAssociation(id); target != nil {
		target.setTimer(closeTimer, lingerDuration)
	}
}
