package cell

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/peerlink"
	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/subnet"
	"example.com/meshrelay/internal/tokenbucket"
	"example.com/meshrelay/internal/tracker"
	"example.com/meshrelay/internal/wire"
)

const (
	// measurementsPerTick bounds the ingress of packet trains at about 250 Mbit/s.
	measurementsPerTick = 30
	// minReportInterval bounds the tracker's work for one member.
	minReportInterval = 50 * time.Millisecond
	// minViewInterval bounds the egress that a member with an old view causes.
	minViewInterval = 900 * time.Millisecond
	// seedDropMemory is how long after a seed was starved its subtree reports faults for that reason.
	seedDropMemory = 1500 * time.Millisecond
	// faultInterval and faultBurst bound the suppliers that one member can have replaced.
	faultInterval = 250 * time.Millisecond
	faultBurst    = 20
)

// membership is a client's state as a member.
type membership struct {
	// member is nil for a standby client.
	member *tracker.Member
	directiveQueue
	site         *SiteStatistics
	account      rescue.Account
	lastReport   clock.Instant
	lastView     clock.Instant
	lastDeferral clock.Instant
	isWaiting    bool
	faultLimiter tokenbucket.Limiter
	// publicAddress and isSiteDisabled are the values at the join. A change ends the membership, and the
	// attendee joins again.
	publicAddress  netip.AddrPort
	isSiteDisabled bool
	train          train
	sharing        Sharing
}

// train is the packet train that a member is sending.
type train struct {
	id, receivedCount uint8
	first, last       clock.Instant
}

func (cell *Cell) handleReport(attendee *client, join *wire.Join, report *wire.Report) {
	if join != nil && !attendee.hasSentJoin {
		attendee.hasSentJoin, cell.lastFirstJoin = true, cell.now
	}
	isRepeated := cell.now.Sub(attendee.lastReport) < minReportInterval
	switch {
	case cell.isDraining:
	case join != nil && !isRepeated && (attendee.member == nil || join.ID != attendee.joinID):
		if cell.removeMember(attendee); cell.admitJoin(join) {
			cell.addMember(attendee, join, report)
		} else {
			cell.counters.DeferredJoins++
			attendee.lastDeferral = cell.now
		}
		cell.setWaiting(attendee, attendee.member == nil)
	case attendee.member != nil && attendee.link.Session.GetEndpoint().Address != attendee.publicAddress:
		cell.removeMember(attendee)
	case attendee.member != nil && !isRepeated:
		cell.tracker.HandleReport(cell.now, attendee.member, report)
	}
	if attendee.member == nil {
		return
	}
	attendee.lastReport = cell.now
	attendee.site.addReport(report, cell.ledger.CreditDelivery(&attendee.account, attendee.member.GetLevel(), report.DeliveredBytes))
	if version := cell.control.Version + 1; report.ViewVersion != version && cell.now.Sub(attendee.lastView) >= minViewInterval {
		if view := cell.control.GetView(); cell.budget.CanSpend(cell.now, rescue.SmallSeedPriority, len(view)) {
			attendee.lastView = cell.now
			peerlink.Send(cell.sender, &attendee.link, wire.View{Version: version, Data: view})
		}
	}
}

func (cell *Cell) addMember(attendee *client, join *wire.Join, report *wire.Report) {
	endpoint := attendee.link.Session.GetEndpoint()
	profile := tracker.Profile{Key: attendee.link.Session.GetRemoteKey(), PublicAddress: endpoint.Address, LocalAddress: join.LocalAddress, Reachability: join.Reachability}
	if local := join.LocalAddress.Addr(); !local.IsPrivate() && local != endpoint.Address.Addr() && !cell.isMapped(local) {
		profile.LocalAddress = netip.AddrPort{} // Peers must not be made to send to an arbitrary host.
	}
	entry := cell.findSubnet(join.LocalAddress.Addr(), endpoint.Address.Addr())
	if prefix, err := join.LocalAddress.Addr().Prefix(int(join.PrefixBits)); entry.Site == "" && err == nil && prefix.IsValid() && join.Reachability != wire.Open {
		profile.Site = endpoint.Address.Addr().String() + " " + prefix.String()
	} else {
		profile.Site = entry.Site
	}
	attendee.site = cell.getSiteStatistics(entry.Site)
	attendee.publicAddress, attendee.isSiteDisabled, attendee.sharing = endpoint.Address, cell.control.IsPeeringDisabled(entry.Site), CanShare
	switch {
	case attendee.isSiteDisabled || entry.Peering == subnet.PeeringOff:
		profile.Reachability, attendee.sharing = wire.Blocked, PeeringOff
	case endpoint.IsStream:
		profile.Reachability, attendee.sharing = wire.Blocked, UDPBlocked
	case entry.Peering == subnet.PeeringReceiveOnly:
		profile.IsReceiveOnly, attendee.sharing = true, ReceiveOnly
	}
	attendee.directiveQueue = directiveQueue{joinID: join.ID, isListed: attendee.isListed, hasUnsent: attendee.hasUnsent}
	if attendee.lastReport == 0 {
		attendee.account = cell.ledger.OpenAccount()
	}
	attendee.member = cell.tracker.AddMember(cell.now, attendee, profile, join, report)
	cell.counters.Joins++
	if join.Suppliers[stripe.Base] != wire.NoSupplier {
		cell.noteAdoption()
	}
	if report.UplinkRate == 0 && attendee.sharing == CanShare {
		cell.unmeasured = append(cell.unmeasured, attendee)
	}
}

func (cell *Cell) isMapped(address netip.Addr) bool {
	_, isFound := cell.config.Subnets.Lookup(address)
	return isFound
}

// findSubnet prefers the site of the public address, which the attendee cannot forge. The stricter
// peering policy of the two addresses applies.
func (cell *Cell) findSubnet(local, public netip.Addr) subnet.Entry {
	localEntry, _ := cell.config.Subnets.Lookup(local)
	entry, isFound := cell.config.Subnets.Lookup(public)
	if !isFound {
		return localEntry
	}
	if entry.Peering == subnet.PeeringOn || localEntry.Peering == subnet.PeeringOff {
		entry.Peering = localEntry.Peering
	}
	return entry
}

func (cell *Cell) removeMember(attendee *client) {
	if attendee.member == nil {
		return
	}
	member := attendee.member
	attendee.member, attendee.directives = nil, nil
	cell.tracker.RemoveMember(cell.now, member, attendee.isRevoked)
}

func (cell *Cell) enforcePolicy(attendee *client) {
	if cell.control.IsRevoked(attendee.subject) {
		attendee.isRevoked, attendee.granted = true, 0
		cell.removeMember(attendee)
	} else if attendee.member != nil && attendee.isSiteDisabled != cell.control.IsPeeringDisabled(attendee.site.Name) {
		cell.removeMember(attendee)
	}
}

func (cell *Cell) handleFault(attendee *client, fault wire.Fault) {
	if cell.now.Sub(cell.lastSeedDrop) < seedDropMemory && (fault.Reason == wire.StarvedFault || fault.Reason == wire.SlowFault) {
		return // Another supplier would starve too.
	}
	const burst = faultBurst * faultInterval
	if attendee.member != nil && !cell.isDraining && attendee.faultLimiter.HasTokens(cell.now, burst) && cell.tracker.HandleFault(cell.now, attendee.member, fault) {
		attendee.faultLimiter.ConsumeTokens(cell.now, faultInterval, burst)
	}
}

func (cell *Cell) startMeasurements() {
	count := min(len(cell.unmeasured), measurementsPerTick)
	for _, attendee := range cell.unmeasured[:count] {
		if attendee.member != nil {
			cell.queueDirective(attendee, wire.Directive{Action: wire.MeasureAction})
		}
	}
	cell.unmeasured = slices.Delete(cell.unmeasured, 0, count)
}

// handleTrainPacket answers the last packet of a train, or a later one that asks for the result.
func (cell *Cell) handleTrainPacket(attendee *client, packet wire.TrainPacket) {
	current := &attendee.train
	if current.id != packet.TrainID || current.receivedCount == 0 {
		*current = train{id: packet.TrainID, first: cell.now, last: cell.now}
	}
	if packet.Index < packet.Count {
		current.receivedCount, current.last = current.receivedCount+1, cell.now
	}
	if packet.Index+1 >= packet.Count && attendee.admitReply(cell.now) {
		peerlink.Send(cell.sender, &attendee.link, wire.TrainResult{TrainID: current.id, ReceivedCount: current.receivedCount, Span: current.last.Sub(current.first)})
	}
}
