package tracker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// avoidDuration is how long a member is not given a supplier that has failed it.
	avoidDuration = 15 * time.Second
	// faultWindow is the time within which faults from different children add up.
	faultWindow = 3 * time.Second
	// A blamed supplier is suspended for minSuspension, and twice as long each time after that.
	minSuspension     = 8 * time.Second
	maxSuspension     = 4 * time.Minute
	corruptSuspension = time.Minute
	// An office relay is suspended once one in largeSiteDivisor of its children has reported it.
	largeSiteDivisor = 4
	// A member that suspectReporterCount suppliers have failed within avoidDuration is probably at fault itself.
	// Its reports would otherwise suspend one healthy supplier after another.
	suspectReporterCount = 3
)

type avoidedPeer struct {
	id     wire.PeerID
	expiry clock.Instant
	reason wire.FaultReason
	// isLocal is set for a supplier in the member's site.
	isLocal bool
}

// reputation is a member's record of failures, as a supplier and as a receiver.
type reputation struct {
	avoided    [4]avoidedPeer
	avoidCount int
	// isolatedUntil is avoidDuration after a wire.Fault with IsIsolated.
	isolatedUntil clock.Instant

	faultReporters   []wire.PeerID
	firstFaultTime   clock.Instant
	suspendedUntil   clock.Instant
	suspension       time.Duration
	suspensionReason wire.FaultReason
}

func (record *reputation) isAvoiding(now clock.Instant, id wire.PeerID) bool {
	return record.findAvoided(now, id) != nil
}

// findAvoided returns the current record of the supplier with id, or nil.
func (record *reputation) findAvoided(now clock.Instant, id wire.PeerID) *avoidedPeer {
	for index := range min(record.avoidCount, len(record.avoided)) {
		if peer := &record.avoided[index]; peer.id == id && now < peer.expiry {
			return peer
		}
	}
	return nil
}

// isCutOff reports whether the member has recently failed to reach several suppliers, of its site if it has one. It can
// then supply nobody either.
func (member *Member) isCutOff(now clock.Instant) bool {
	if now < member.reputation.isolatedUntil {
		return true
	}
	if member.reputation.avoidCount < 2 {
		return false
	}
	count := 0
	for _, peer := range member.reputation.avoided {
		if now < peer.expiry && peer.reason == wire.UnreachableFault && (peer.isLocal || !member.HasSiteNeighbor()) {
			count++
		}
	}
	// One failed dial suffices after as many other faults as the record holds.
	return count >= 2 || count == 1 && member.reputation.countAvoided(now) == len(member.reputation.avoided)
}

// countAvoided returns how many suppliers have recently failed the member.
func (record *reputation) countAvoided(now clock.Instant) (count int) {
	for _, peer := range record.avoided {
		if now < peer.expiry {
			count++
		}
	}
	return count
}

// faultHandler replaces and suspends the suppliers that members report.
type faultHandler struct {
	topology *topology
	capacity *uploadCapacity
	sites    *siteRegistry
	siteLoss *siteLoss
	levels   *levels
	prober   *reachabilityProber

	faultCounts [wire.FaultReasonCount]uint64
}

func newFaultHandler(topology *topology, capacity *uploadCapacity, sites *siteRegistry, siteLoss *siteLoss, levels *levels, prober *reachabilityProber) *faultHandler {
	return &faultHandler{topology: topology, capacity: capacity, sites: sites, siteLoss: siteLoss, levels: levels, prober: prober}
}

func (faults *faultHandler) handleFault(now clock.Instant, member *Member, fault wire.Fault) (isCurrent bool) {
	if fault.Reason == wire.PolicedFault {
		return faults.prober.notePolicer(member)
	}
	if faults.siteLoss.isCausedBySiteLink(member, fault) {
		return false
	}
	supplier := faults.topology.memberByID[fault.Supplier]
	if fault.Reason == wire.UnreachableFault && supplier != nil && supplier.wasRelayAbsent(now) {
		fault.Reason = wire.ShedFault // The dial shows nothing about the network.
	}
	for index := range member.nodes {
		own := &member.nodes[index]
		if fault.Stripes.Contains(index) && own.announced == fault.Supplier && fault.Supplier.IsAttendee() {
			if fault.Reason == wire.UnreachableFault && !own.isIntroduced {
				fault.Reason = wire.ShedFault // The move between cells has interrupted the dial, which shows nothing about the network.
			}
			own.announced, own.isAdopting, isCurrent = noAnnouncement, false, true
			faults.topology.orphanNode(own)
		}
	}
	if !isCurrent {
		return false
	}
	if base := &member.nodes[stripe.Base]; base.isLocal && base.announced == fault.Supplier && faults.levels.placement.findLocalPosition(base).best != nil {
		faults.topology.orphanLocalChild(member, base.parent.member)
	}
	faults.faultCounts[fault.Reason]++
	record := &member.reputation
	record.avoided[record.avoidCount%len(record.avoided)] = avoidedPeer{
		id: fault.Supplier, expiry: now.Add(avoidDuration), reason: fault.Reason, isLocal: supplier != nil && member.sharesSite(supplier),
	}
	record.avoidCount++
	if fault.IsIsolated {
		faults.isolateMember(member)
	} else if member.isCutOff(now) {
		faults.capacity.releaseMember(member)
	}
	if supplier != nil {
		if record.countAvoided(now) < suspectReporterCount || fault.Reason == wire.CorruptFault || fault.Reason == wire.ShedFault {
			faults.recordSupplierFault(supplier, member, fault)
		}
		if fault.Reason == wire.UnreachableFault {
			faults.prober.noteUnreachable(member, supplier)
		}
	}
	return true
}

// isolateMember moves a member that hears no neighbor to the server, and its children to others.
func (faults *faultHandler) isolateMember(member *Member) {
	member.reputation.isolatedUntil = faults.topology.now.Add(avoidDuration)
	faults.capacity.releaseMember(member)
	if member.level > stripe.PictureLevel && faults.capacity.isServerBusy() {
		// Its children are about to deliver less, so the allowance promises more than the budget will have.
		member.demotionTime = faults.topology.now
		faults.levels.setLevel(member, stripe.PictureLevel)
	}
	for index := range member.nodes {
		if own := &member.nodes[index]; own.getSupplierID().IsAttendee() {
			faults.topology.orphanNode(own)
		}
	}
}

// forgetOutage ends the verdicts that a failure of the whole mesh has left. A suspension for corruption stays.
func (record *reputation) forgetOutage() {
	if record.suspensionReason != wire.CorruptFault {
		*record = reputation{}
	}
}

// recordSupplierFault moves all children of a supplier once several have given up on it, so that one member's
// bad link or false claim affects nobody else.
func (faults *faultHandler) recordSupplierFault(supplier, reporter *Member, fault wire.Fault) {
	childCount := 0
	for index := range supplier.nodes {
		own := &supplier.nodes[index]
		childCount += len(own.children)
		if fault.Stripes.Contains(index) {
			faults.capacity.setQuota(own, int(own.remoteCount))
		}
	}
	supplier.leavePool()
	record := &supplier.reputation
	if fault.Reason == wire.ShedFault || fault.Reason == wire.StarvedFault && !faults.sites.isTakeoverDue(supplier, reporter, fault.Stripes) {
		return
	}
	if faults.topology.now.Sub(record.firstFaultTime) > faultWindow {
		record.firstFaultTime, record.faultReporters = faults.topology.now, record.faultReporters[:0]
	}
	if !slices.Contains(record.faultReporters, reporter.id) {
		record.faultReporters = append(record.faultReporters, reporter.id)
	}
	isConfirmed := len(record.faultReporters) >= max(2, (childCount+len(record.faultReporters))/6)
	if supplier.profile.IsOfficeRelay {
		// Two laptops with bad Wi-Fi must not take it from hundreds.
		isConfirmed = len(record.faultReporters) >= 2+len(supplier.nodes[stripe.Base].children)/largeSiteDivisor || childCount == 0 ||
			reporter.sharesLAN(supplier) && reporter == supplier.site.standby && reporter.canPairWith(reporter)
	} else if reporter.sharesLAN(supplier) {
		// The children of a member of a LAN take all stripes from it, and an extra copy costs the whole site.
		isConfirmed = len(record.faultReporters) >= 2 || childCount == 0 || reporter == supplier.site.standby
	}
	if !isConfirmed || faults.topology.now < record.suspendedUntil {
		return
	}
	record.suspension = min(max(2*record.suspension, minSuspension), maxSuspension)
	record.suspensionReason = fault.Reason
	if fault.Reason == wire.StarvedFault {
		record.suspension = minSuspension // The cause may be the site's link.
	}
	if fault.Reason == wire.CorruptFault {
		record.suspension = max(record.suspension, corruptSuspension)
	}
	record.suspendedUntil = faults.topology.now.Add(record.suspension)
	if fault.Reason == wire.StarvedFault {
		faults.sites.noteTakeover(supplier.site)
	}
	if reporter.sharesLAN(supplier) && fault.Reason != wire.UnreachableFault {
		faults.sites.replaceFirstMember(supplier)
	} else {
		faults.capacity.releaseMember(supplier)
	}
}
