package datachannel

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// DialTimeout covers gathering, signalling and four round trips, and one retransmission by SCTP after a second.
	DialTimeout = 2500 * time.Millisecond
	// ticketLifetime is how long after the tracker's introduction a neighbor may open maxLinksPerTicket links.
	ticketLifetime    = 4 * time.Second
	maxLinksPerTicket = 2
)

// Handler receives a table's events. It may close any link.
type Handler interface {
	// AcceptLink returns the Owner of the link that the neighbor with key opens. An error makes the table ignore the offer.
	AcceptLink(key [32]byte) (owner any, err error)
	// HandleLinkEstablished is called once per link, before its first HandleLinkMessage.
	HandleLinkEstablished(link *Link)
	// HandleLinkMessage delivers each packet at most once, with the counter that the sender's Send returned.
	HandleLinkMessage(link *Link, counter uint32, plaintext []byte)
	// HandleLinkClosed reports a failed dial, or the end of an established link. The link is already closed.
	HandleLinkClosed(link *Link)
	// SendSignal sends signal to the cell. Delivery is not guaranteed.
	SendSignal(signal wire.Signal)
	// GetSTUNServer returns the address of a cell that is probably running.
	GetSTUNServer() netip.AddrPort
}

// Config is the input of NewTable.
type Config struct {
	Driver  Driver
	Handler Handler
}

// ticket lets a neighbor open a link.
type ticket struct {
	peer
	expiry    clock.Instant
	linkCount int
	// prepared is gathering candidates for the neighbor's first offer, or is nil.
	prepared *association
}

// Table holds all data channel links of one attendee.
type Table struct {
	config Config
	now    clock.Instant
	links  []*Link
	// associations holds those that are not closed. It is never iterated.
	associations      map[AssociationID]*association
	tickets           []*ticket
	discovery         discovery
	lastAssociationID AssociationID
	lastLinkID        uint16
	buffer            []byte
}

// NewTable returns a table without links.
func NewTable(config Config) *Table {
	return &Table{config: config, associations: map[AssociationID]*association{}}
}

// BeginEvent sets the time of the following calls.
func (table *Table) BeginEvent(now clock.Instant) { table.now = now }

// findLink returns the newest link to the neighbor with id in which this attendee is the consumer, or is not.
func (table *Table) findLink(id wire.PeerID, isConsumer bool) *Link {
	for _, link := range slices.Backward(table.links) {
		if link.isConsumer == isConsumer && wire.GetPeerID(link.key) == id {
			return link
		}
	}
	return nil
}

func (table *Table) findTicket(id wire.PeerID) *ticket {
	for _, held := range table.tickets {
		if wire.GetPeerID(held.key) == id {
			return held
		}
	}
	return nil
}

// ApplyDirective records a ticket, and the stripes for which a link needs associations.
func (table *Table) ApplyDirective(directive *wire.Directive) {
	if link := table.findLink(directive.Peer, directive.Action != wire.ServeAction); link != nil {
		link.addDirective(directive)
	}
	if directive.Action != wire.ServeAction {
		return
	}
	held := table.findTicket(directive.Peer)
	if held == nil {
		held = &ticket{}
		table.tickets = append(table.tickets, held)
	}
	held.addDirective(directive)
	held.expiry, held.linkCount = table.now.Add(ticketLifetime), 0
}

// ExpectLink starts to gather candidates for the holder of a ticket, while that neighbor gathers its own.
func (table *Table) ExpectLink(id wire.PeerID) {
	if held := table.findTicket(id); held != nil && held.prepared == nil {
		held.prepared = table.openAssociation(false, table.config.Handler.GetSTUNServer())
	}
}

// Dial starts to open a link to the supplier that directive names. Within a site, it opens all associations together.
func (table *Table) Dial(directive *wire.Directive, owner any) *Link {
	table.lastLinkID++
	link := &Link{Owner: owner, table: table, id: table.lastLinkID, isConsumer: true}
	link.addDirective(directive)
	table.links = append(table.links, link)
	link.addAssociation(0, nil)
	for index := 1; link.isLocal && index < link.getAssociationCount(); index++ {
		link.addAssociation(index, nil)
	}
	return link
}

// acceptLink returns nil unless the sender of offer has a ticket.
func (table *Table) acceptLink(offer *wire.Signal) *Link {
	held := table.findTicket(offer.Peer)
	if held == nil || held.linkCount == maxLinksPerTicket {
		return nil
	}
	owner, err := table.config.Handler.AcceptLink(held.key)
	if err != nil {
		return nil
	}
	link := &Link{Owner: owner, table: table, peer: held.peer, id: offer.LinkID}
	table.links = append(table.links, link)
	link.addAssociation(0, held.prepared)
	held.prepared, held.linkCount = nil, held.linkCount+1
	return link
}

// HandleAssociationClosed is the method of Events.
func (table *Table) HandleAssociationClosed(id AssociationID) {
	closed := table.associations[id]
	table.closeAssociation(closed)
	if closed == nil || closed.link == nil || closed != closed.link.associations[0] {
		return
	}
	link := closed.link
	link.Close()
	if link.isConsumer || link.isEstablished {
		table.config.Handler.HandleLinkClosed(link)
	}
}

// HandleTick repeats what is unanswered, and ends what has expired. With defersAssociations, no link gets a further association,
// whose signals and STUN keepalives are egress. A link on a LAN does, since one association cannot carry all stripes.
func (table *Table) HandleTick(defersAssociations bool) {
	table.superviseDiscovery()
	table.tickets = slices.DeleteFunc(table.tickets, func(held *ticket) bool {
		if table.now >= held.expiry {
			table.closeAssociation(held.prepared)
		}
		return table.now >= held.expiry
	})
	for index := len(table.links) - 1; index >= 0; index = min(index, len(table.links)) - 1 {
		table.links[index].superviseLink(defersAssociations)
	}
}

func (link *Link) superviseLink(defersAssociations bool) {
	table, neededCount := link.table, 0
	if link.isConsumer && link.isEstablished && (!defersAssociations || link.isOnLAN()) {
		neededCount = link.getAssociationCount()
	}
	link.superviseReplacements()
	for index, member := range link.associations {
		switch {
		case link.isClosed:
			return
		case member == nil && index < neededCount:
			link.addAssociation(index, nil)
		case member == nil || member.state == closedState:
		case table.now >= member.deadline:
			table.HandleAssociationClosed(member.id)
		case member.state == signallingState:
			table.advanceSignalling(member)
		case index > 0 || member.state != openState || table.now < link.nextPing:
		case link.roundTrip == 0:
			link.sendPing(member)
		case link.isEstablished && link.isLocal && !link.isOnLAN() && link.sampleCount < maxPongCount/2:
			link.sendPing(member)
			link.nextPing = table.now.Add(resampleInterval)
		default:
			link.establishLink()
		}
	}
}

// Close releases every association. It calls no handler.
func (table *Table) Close() {
	for len(table.links) > 0 {
		table.links[0].Close()
	}
	for _, held := range table.tickets {
		table.closeAssociation(held.prepared)
	}
	table.closeAssociation(table.discovery.association)
	table.tickets, table.discovery = nil, discovery{}
}
