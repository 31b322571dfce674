package datachannel

import (
	"net/netip"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// AssociationID names an association to the Driver. A table uses none twice.
type AssociationID uint32

// Gathering is what an association has found out about its own end so far.
type Gathering struct {
	// Description has no PublicPort.
	Description wire.Description
	// Observed holds the different addresses of one socket that STUN servers have reported.
	Observed []netip.AddrPort
	// IsComplete is true once no further candidate will come.
	IsComplete bool
}

// Remote describes the other end of an association.
type Remote struct {
	// Description has only the hosts that may be dialed. Its PublicPort belongs to PublicIP.
	Description wire.Description
	PublicIP    netip.Addr
	// IsOfferer is true if the other end is the consumer. It controls ICE, and is the DTLS server.
	IsOfferer bool
}

// Driver is a WebRTC stack. Its methods never block and never call Events. They ignore an association that has closed.
type Driver interface {
	// OpenAssociation creates a peer connection and starts to gather candidates. Unless isOfferer, it may report them only
	// after ConnectAssociation.
	OpenAssociation(id AssociationID, isOfferer bool, stunServers []netip.AddrPort)
	// ConnectAssociation is called at most once, and for an offerer after the first HandleGathering.
	ConnectAssociation(id AssociationID, remote *Remote)
	// SendMessage copies message.
	SendMessage(id AssociationID, message []byte)
	// GetBacklogBytes returns at least what earlier events have sent and SCTP has not yet transmitted. In Chromium it falls only
	// when that is nothing, or by over 100 KiB, so below that it is all that was sent since the queue was last empty.
	GetBacklogBytes(id AssociationID) int
	// CloseAssociation releases the peer connection, after an attempt to transmit its last messages.
	CloseAssociation(id AssociationID)
}

// Events is how a Driver calls a machine, in that machine's serialized context.
type Events interface {
	// HandleGathering reports each change of the local end. It must not retain gathering.
	HandleGathering(now clock.Instant, id AssociationID, gathering *Gathering)
	// HandleAssociationOpen reports that the channel can send.
	HandleAssociationOpen(now clock.Instant, id AssociationID)
	// HandleAssociationMessage must not retain message.
	HandleAssociationMessage(now clock.Instant, id AssociationID, message []byte)
	// HandleAssociationClosed reports a failure, or that the other end has closed. CloseAssociation follows.
	HandleAssociationClosed(now clock.Instant, id AssociationID)
}
