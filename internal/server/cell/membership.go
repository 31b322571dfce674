package cell

import (
	"cmp"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/subnet"
	"example.com/meshrelay/internal/server/tracker"
)

const (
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
	account      egress.Account
	lastReport   clock.Instant
	lastView     clock.Instant
	faultLimiter ratelimit.Limiter
	// publicAddress and isSiteDisabled are the values at the join. A change ends the membership, and the
	// attendee joins again.
	publicAddress  netip.AddrPort
	isSiteDisabled bool
	// localIP and isPage are those of the join, and peering is what the subnet map said then.
	localIP netip.Addr
	isPage  bool
	peering subnet.Peering
	train   peerlink.TrainReceiver
	sharing Sharing
	// auditedRemovalCount is the number of removals at its last wire.ConsumerList. None is requested before firstAuditTime.
	auditedRemovalCount int
	firstAuditTime      clock.Instant
}

func (cell *Cell) handleReport(attendee *client, join *wire.Join, report *wire.Report) {
	cell.noteReport(attendee, join, report)
	if join != nil && !attendee.hasSentJoin {
		attendee.hasSentJoin = true
		if join.IsArrival {
			cell.arrivalCount++
		}
	}
	isRepeated := cell.now.Sub(attendee.lastReport) < minReportInterval
	switch {
	case cell.isDraining:
	case join != nil && !isRepeated && (attendee.member == nil || join.ID != attendee.joinID):
		cell.removeMember(attendee)
		cell.addMember(attendee, join, report)
	case join != nil && join.ID != attendee.joinID:
		cell.removeMember(attendee) // A Status would confirm this Join as a member's, and the attendee would not repeat it.
	case attendee.member != nil && attendee.link.Session.GetEndpoint().Address != attendee.publicAddress:
		cell.removeMember(attendee)
	case attendee.member != nil && !isRepeated:
		cell.tracker.HandleReport(cell.now, attendee.member, report)
	}
	if attendee.member == nil {
		return
	}
	attendee.lastReport = cell.now
	attendee.site.DeliveredBytes += uint64(cell.ledger.CreditDelivery(&attendee.account, attendee.member.GetLevel(), report.DeliveredBytes))
	if version := cell.control.Version + 1; report.ViewVersion != version && cell.now.Sub(attendee.lastView) >= minViewInterval {
		view, priority := cell.control.GetView(), egress.PicturePriority
		if attendee.member.IsWaiting() || cell.tracker.IsGrowthStarved() {
			priority = egress.ExcessPriority
		}
		if !cell.isInJoinBurst() && cell.budget.CanSpend(cell.now, priority, len(view)) {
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
	entry := cell.findMemberSubnet(join.LocalAddress.Addr(), endpoint.Address.Addr(), join.IsPage)
	attendee.localIP, attendee.isPage, attendee.peering = join.LocalAddress.Addr(), join.IsPage, entry.Peering
	profile.Site = cmp.Or(entry.Site, getSubnetName(join, endpoint.Address.Addr()))
	profile.IsStream = endpoint.IsStream
	hasUDP := !endpoint.IsStream
	if join.IsPage {
		hasUDP = describePage(&profile, join, entry.Site)
	}
	attendee.site = cell.getSiteStatistics(entry.Site)
	attendee.publicAddress, attendee.isSiteDisabled, attendee.sharing = endpoint.Address, cell.control.IsPeeringDisabled(entry.Site), CanShare
	switch {
	case attendee.isSiteDisabled || entry.Peering == subnet.PeeringOff:
		profile.Reachability, profile.Site, attendee.sharing = wire.Blocked, "", PeeringOff
	case !hasUDP:
		profile.Reachability, attendee.sharing = wire.Blocked, UDPBlocked
	case entry.Peering == subnet.PeeringReceiveOnly:
		attendee.sharing = ReceiveOnly
	}
	profile.IsReceiveOnly = attendee.sharing == PeeringOff || entry.Peering == subnet.PeeringReceiveOnly
	attendee.directiveQueue = directiveQueue{joinID: join.ID, isListed: attendee.isListed, hasUnsent: attendee.hasUnsent}
	if attendee.lastReport == 0 {
		attendee.account = cell.ledger.OpenAccount()
	}
	attendee.member = cell.tracker.AddMember(cell.now, attendee, profile, join, report)
	attendee.auditedRemovalCount, attendee.firstAuditTime = 0, cell.now.Add(joinAuditDelay)
	cell.counters.Joins++
	if attendee.member.IsWaiting() {
		cell.counters.DeferredJoins++
	}
}

// getSubnetName is equal for the attendees in one subnet behind one public address, or in one public subnet. It is empty
// for an attendee without a subnet.
func getSubnetName(join *wire.Join, public netip.Addr) string {
	local := join.LocalAddress.Addr()
	prefix, err := local.Prefix(int(join.PrefixBits))
	switch {
	case err != nil || !prefix.IsValid() || local == public && prefix.IsSingleIP():
		return ""
	case local == public:
		return prefix.String()
	default:
		return public.String() + " " + prefix.String()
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
	isSupplierRunning := fault.Reason == wire.StarvedFault || fault.Reason == wire.SlowFault ||
		fault.Reason == wire.SilentFault && cell.tracker.IsReporting(fault.Supplier)
	if cell.now.Sub(cell.overload.lastSeedDrop) < seedDropMemory && isSupplierRunning {
		return // Another supplier would starve too.
	}
	supplier := cell.tracker.FindMember(fault.Supplier)
	if fault.Reason == wire.UnreachableFault && supplier != nil && (supplier.Owner.(*client).wasDirectiveLate(cell.now) || attendee.wasDirectiveLate(cell.now)) {
		fault.Reason = wire.ShedFault // The supplier may have lacked the ticket, so the dial shows nothing about the network.
	}
	if fault.Reason == wire.UnreachableFault && attendee.presence.isPage && cell.now.Sub(cell.overload.lastControlDrop) < lateDirectiveMemory {
		fault.Reason = wire.ShedFault // The budget may have dropped a signal.
	}
	if fault.Reason == wire.SilentFault && isSupplierRunning && supplier.IsSiteCongested(cell.now) && supplier.Owner.(*client).wasDirectiveLate(cell.now) {
		fault.Reason = wire.ShedFault // It may lack the ticket too. Its suspension would send directives to all its children.
	}
	const burst = faultBurst * faultInterval
	if attendee.member != nil && !cell.isDraining && attendee.faultLimiter.HasTokens(cell.now, burst) && cell.tracker.HandleFault(cell.now, attendee.member, fault) {
		attendee.faultLimiter.ConsumeTokens(cell.now, faultInterval, burst)
	}
}

// handleTrainPacket answers the last packet of a train, or a later one that asks for the result.
func (cell *Cell) handleTrainPacket(attendee *client, packet wire.TrainPacket) {
	if result, isComplete := attendee.train.AddPacket(cell.now, packet); isComplete && attendee.admitReply(cell.now) {
		peerlink.Send(cell.sender, &attendee.link, result)
	}
}
