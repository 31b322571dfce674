package datachannel

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// offerInterval is how often a consumer repeats an unanswered Signal. The supplier answers each one.
	offerInterval = 450 * time.Millisecond
	// localGatheringTimeout is how long a link within a site waits for its public port, in case the LAN does not connect it.
	localGatheringTimeout = 150 * time.Millisecond
)

type associationState uint8

const (
	signallingState associationState = iota
	// connectingState has both descriptions, and waits for ICE, DTLS and SCTP.
	connectingState
	openState
	closedState
)

// association is one peer connection.
type association struct {
	id    AssociationID
	state associationState
	// link is nil while the association only gathers candidates. index is its position in link.associations.
	link        *Link
	index       int
	local       Gathering
	stunServers []netip.AddrPort
	// isOddGeneration is that of its wire.Signal.
	isOddGeneration bool
	// hasRemote is true once the other end's Signal has arrived. nextSignal is 0 until this end has sent one.
	hasRemote                       bool
	startTime, deadline, nextSignal clock.Instant
	nextSequence                    uint32
	pongCount                       int
}

func (table *Table) openAssociation(isOfferer bool, stunServers ...netip.AddrPort) *association {
	table.lastAssociationID++
	opened := &association{id: table.lastAssociationID, startTime: table.now, stunServers: stunServers}
	table.associations[opened.id] = opened
	table.config.Driver.OpenAssociation(opened.id, isOfferer, stunServers)
	return opened
}

// closeAssociation accepts nil, and an association that is closed.
func (table *Table) closeAssociation(closed *association) {
	if closed != nil && closed.state != closedState {
		closed.state = closedState
		delete(table.associations, closed.id)
		table.config.Driver.CloseAssociation(closed.id)
	}
}

// addAssociation uses prepared, unless that is nil or has failed.
func (link *Link) addAssociation(index int, prepared *association) {
	if prepared == nil || prepared.state == closedState {
		prepared = link.table.openAssociation(link.isConsumer, link.table.config.Handler.GetSTUNServer())
	}
	prepared.link, prepared.index, prepared.deadline = link, index, link.table.now.Add(DialTimeout)
	link.associations[index] = prepared
}

// HandleGathering is the method of Events.
func (table *Table) HandleGathering(id AssociationID, gathering *Gathering) {
	target := table.associations[id]
	if target == nil || target.state != signallingState || gathering.Description.Validate() != nil {
		return
	}
	target.local = Gathering{Description: gathering.Description, Observed: slices.Clone(gathering.Observed), IsComplete: gathering.IsComplete}
	omitsReflexive := table.addOmittedAddress(target)
	if target == table.discovery.association {
		table.updateDiscovery(omitsReflexive)
	} else if target.link != nil {
		table.advanceSignalling(target)
	}
}

// HandleSignal takes a Signal that the cell has relayed.
func (table *Table) HandleSignal(signal *wire.Signal) {
	link, index := table.findLink(signal.Peer, signal.IsAnswer), int(signal.AssociationIndex)
	if link != nil && link.id != signal.LinkID {
		link = nil
	}
	if link == nil && !signal.IsAnswer && index == 0 {
		link = table.acceptLink(signal)
	}
	if link == nil {
		return
	}
	// The consumer may have measured a longer round trip.
	if link.associations[index] == nil && !link.isConsumer && index < link.countAssociations(2*link.GetHandshakeRoundTrip()) {
		link.addAssociation(index, nil)
	}
	target := link.associations[index]
	if target != nil && target.isOddGeneration != signal.IsOddGeneration {
		target = link.acceptReplacement(target)
	}
	switch {
	case target == nil:
	case target.state == signallingState && !target.hasRemote && (!link.isConsumer || target.nextSignal != 0):
		table.connectAssociation(target, signal.Description)
		table.advanceSignalling(target)
	case target.state == connectingState && !link.isConsumer && table.now >= target.nextSignal:
		table.sendSignal(target, offerInterval/2)
	}
}

// advanceSignalling sends the association's description once it is usable: repeatedly as an offer, or as the answer to one.
func (table *Table) advanceSignalling(target *association) {
	link, local := target.link, &target.local
	hasWaited := local.IsComplete || table.now.Sub(target.startTime) >= localGatheringTimeout
	isUsable := len(local.Observed) > 0 || link.isLocal && local.Description.Hosts[0].Port != 0 && hasWaited
	switch {
	case link.isConsumer && target.hasRemote:
		target.state = connectingState
	case link.isConsumer && isUsable && table.now >= target.nextSignal:
		table.sendSignal(target, offerInterval)
	case target.hasRemote && isUsable:
		target.state = connectingState
		table.sendSignal(target, offerInterval/2)
	}
}

func (table *Table) connectAssociation(target *association, description wire.Description) {
	link := target.link
	remote := Remote{Description: description, PublicIP: link.address.Addr(), IsOfferer: !link.isConsumer}
	for index, host := range remote.Description.Hosts {
		if !link.isLocal || host.IP.IsValid() && !host.IP.IsPrivate() && host.IP != remote.PublicIP {
			remote.Description.Hosts[index] = wire.HostCandidate{} // A neighbor must not make this attendee send to an arbitrary host.
		}
	}
	if !remote.PublicIP.IsValid() {
		remote.Description.PublicPort = 0
	}
	target.hasRemote = true
	table.config.Driver.ConnectAssociation(target.id, &remote)
}

func (table *Table) sendSignal(source *association, minInterval time.Duration) {
	link, description := source.link, source.local.Description
	if len(source.local.Observed) > 0 {
		description.PublicPort = source.local.Observed[0].Port()
	}
	if !link.isLocal {
		description.Hosts = [wire.MaxHostCount]wire.HostCandidate{}
	}
	source.nextSignal = table.now.Add(minInterval)
	table.config.Handler.SendSignal(wire.Signal{
		Peer: wire.GetPeerID(link.key), LinkID: link.id, AssociationIndex: uint8(source.index), IsAnswer: !link.isConsumer,
		IsOddGeneration: source.isOddGeneration, Description: description,
	})
}
