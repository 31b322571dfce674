package tracker

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// unreachableLimit is the number of failed dials in a row after which a member's network is assumed
	// to be more restrictive than it appeared.
	unreachableLimit = 3
	// localUnreachableLimit applies within a site, to a member that has reached one of its neighbors before.
	localUnreachableLimit = 2
	// unreachableWindow separates dials that failed together, such as during an outage, and
	// unreachableMemory is the time after which a failed dial is forgotten.
	unreachableWindow = 700 * time.Millisecond
	unreachableMemory = 10 * time.Second
	// Such a verdict is tested with a dial that moves no media, after minProbeInterval and then half as often each time.
	minProbeInterval = 2500 * time.Millisecond
	maxProbeInterval = 10 * time.Second
)

// probeTimer is due at once if it is the zero value.
type probeTimer struct {
	next     clock.Instant
	interval time.Duration
}

func (timer *probeTimer) restartTimer(now clock.Instant) {
	timer.interval = min(max(2*timer.interval, minProbeInterval), maxProbeInterval)
	timer.next = now.Add(timer.interval)
}

// reachabilityState is what failed dials have shown of a member's network.
type reachabilityState struct {
	// joinReachability is Profile.Reachability before any failed dial.
	joinReachability wire.Reachability
	unreachableCount int
	lastUnreachable  clock.Instant
	probeTimer       probeTimer
	// probedPeer is the target of the member's last ProbeAction, which was sent at lastProbe.
	probedPeer wire.PeerID
	lastProbe  clock.Instant
	// isBlockProbe is true if that dial had no public address.
	isBlockProbe bool
	// isTestedForOpenness is true for a page that a member behind a symmetric NAT has probed.
	isTestedForOpenness bool
}

// reachabilityProber lowers a member's reachability after failed dials, and tests those verdicts with probes.
type reachabilityProber struct {
	topology  *topology
	announcer *announcer
	capacity  *uploadCapacity
	sites     *siteRegistry
}

func newReachabilityProber(topology *topology, announcer *announcer, capacity *uploadCapacity, sites *siteRegistry) *reachabilityProber {
	return &reachabilityProber{topology: topology, announcer: announcer, capacity: capacity, sites: sites}
}

// noteUnreachable acts on a failed dial: a subnet that is no LAN or isolates its clients, a NAT that is stricter than
// its probes showed, or a firewall.
func (prober *reachabilityProber) noteUnreachable(member, supplier *Member) {
	isLocal := member.sharesSite(supplier)
	if isLocal && prober.sites.noteFailedPagePair(member, supplier) {
		member.forgetFailures()
		supplier.forgetFailures()
		return
	}
	if isLocal && member.pathKind == unmeasuredPath {
		prober.sites.isolateNewMember(member)
		return
	}
	if supplier.profile.IsPage && member.profile.Reachability == wire.Symmetric && !member.sharesSite(supplier) {
		prober.setPageOpen(supplier, false)
	}
	switch elapsed := prober.topology.now.Sub(member.lastUnreachable); {
	case elapsed < unreachableWindow:
		return
	case elapsed > unreachableMemory:
		member.unreachableCount = 0
	}
	member.lastUnreachable = prober.topology.now
	member.unreachableCount++
	if member.unreachableCount < unreachableLimit && (!isLocal || member.unreachableCount < localUnreachableLimit) {
		return
	}
	member.unreachableCount = 0
	if isLocal {
		prober.sites.splitSite(slices.Clone(member.site.members))
		return
	}
	lowered := min(max(member.profile.Reachability+1, wire.Symmetric), wire.Blocked)
	if member.profile.Reachability == wire.Open && supplier.profile.Reachability == wire.Symmetric {
		lowered = wire.Cone // A firewall before its public address filters as a cone NAT does.
	}
	prober.lowerReachability(member, lowered)
}

// notePolicer treats the member as one without UDP, and reports whether that is new. It passes a probe only with padding at the media's rate.
func (prober *reachabilityProber) notePolicer(member *Member) (isNew bool) {
	if isNew = member.profile.Reachability != wire.Blocked; isNew {
		prober.lowerReachability(member, wire.Blocked)
	}
	return isNew
}

// lowerReachability replaces the member's suppliers outside its site, and schedules a probe of the verdict.
func (prober *reachabilityProber) lowerReachability(member *Member, reachability wire.Reachability) {
	prober.setReachability(member, reachability)
	member.probeTimer.restartTimer(prober.topology.now)
	for index := range member.nodes {
		if own := &member.nodes[index]; own.getSupplierID().IsAttendee() && !member.sharesSite(own.parent.member) {
			prober.topology.orphanNode(own)
		}
	}
}

func (prober *reachabilityProber) setReachability(member *Member, reachability wire.Reachability) {
	if !member.isInMeshedSite() {
		for index := range member.nodes {
			prober.capacity.setQuota(&member.nodes[index], 0)
		}
	}
	prober.topology.countLevel(member, -1)
	member.profile.Reachability = reachability
	prober.topology.countLevel(member, 1)
	prober.capacity.updateCapacity(member)
}

// probeVerdicts has the member dial a peer that it is assumed not to reach, if that is due.
func (prober *reachabilityProber) probeVerdicts(member *Member) {
	if prober.topology.now.Sub(member.lastProbe) < minProbeInterval {
		return
	}
	prober.learnOpenSuppliers(member)
	target := prober.takeBlockProbeTarget(member)
	isBlockProbe := target != nil
	switch own := member.site; {
	case isBlockProbe:
	case member.profile.Reachability > member.getBestReachability() && prober.topology.now >= member.probeTimer.next:
		member.probeTimer.restartTimer(prober.topology.now)
		target = prober.findRemoteProbeTarget(member)
	case own != nil && len(own.members) < len(member.subnet.members) && prober.topology.now >= own.probeTimer.next:
		own.probeTimer.restartTimer(prober.topology.now)
		isCandidate := func(other *Member) bool { return other.site != own && prober.canBeProbed(other) }
		failed := prober.topology.memberByID[member.probedPeer]
		target = cmp.Or(
			prober.findAgentForPage(member),
			prober.sites.sampleMember(member.subnet.members, func(other *Member) bool { return isCandidate(other) && (failed == nil || !other.sharesSite(failed)) }),
			prober.sites.sampleMember(member.subnet.members, isCandidate),
		)
	case own != nil && !member.canPairWith(member) && prober.topology.now >= member.subnet.pairingProbeTimer.next:
		member.subnet.pairingProbeTimer.restartTimer(prober.topology.now)
		target = prober.sites.sampleMember(member.subnet.members, func(other *Member) bool { return other != member && other.profile.IsPage && prober.canBeProbed(other) })
	case prober.topology.hasSeenPage && prober.needsOpenPage(member):
		target = prober.takeUntestedPage(member)
	}
	if target == nil {
		return
	}
	member.probedPeer, member.lastProbe, member.isBlockProbe = target.id, prober.topology.now, isBlockProbe
	ticket, probe := member.newDirective(wire.ServeAction, 0, target), target.newDirective(wire.ProbeAction, 0, member)
	if isBlockProbe {
		ticket.Address, ticket.IsLocal, probe.Address, probe.IsLocal = netip.AddrPort{}, true, netip.AddrPort{}, true
	}
	prober.announcer.outbox.SendDirective(target, ticket)
	prober.announcer.outbox.SendDirective(member, probe)
}

// getBestReachability returns the member's reachability without failed dials.
func (member *Member) getBestReachability() wire.Reachability {
	if member.joinReachability == wire.Cone && member.subnet != nil && member.subnet.symmetricCount > 0 {
		return wire.Symmetric // It joined after the first reply to its probes.
	}
	return member.joinReachability
}

func (prober *reachabilityProber) canBeProbed(member *Member) bool {
	return member.isWillingToSupply() && prober.topology.now.Sub(member.lastReport) < reportTimeout
}

// findAgentForPage returns an agent in another site of the subnet if member is a page that reaches no other page, or nil.
func (prober *reachabilityProber) findAgentForPage(member *Member) *Member {
	if member.canPairWith(member) {
		return nil
	}
	for _, other := range member.subnet.members {
		if !other.profile.IsPage && other.site != member.site && other.id != member.probedPeer && prober.canBeProbed(other) {
			return other
		}
	}
	return nil
}

// findRemoteProbeTarget returns a member outside the subnet that only the lowered reachability keeps member from, or nil.
func (prober *reachabilityProber) findRemoteProbeTarget(member *Member) *Member {
	start := prober.topology.random.IntN(len(prober.topology.members))
	for offset := range min(len(prober.topology.members), sampleCount) {
		other := prober.topology.members[(start+offset)%len(prober.topology.members)]
		isDenied := canDial(member.getBestReachability(), other.getBestReachability()) && !canDial(member.profile.Reachability, other.joinReachability)
		if isDenied && other != member && !member.sharesSubnet(other) && prober.canBeProbed(other) {
			return other
		}
	}
	return nil
}

// handleReachedPeer ends the verdict that the member's probe of the peer with id has refuted.
func (prober *reachabilityProber) handleReachedPeer(member *Member, id wire.PeerID) {
	target := prober.topology.memberByID[id]
	if target == nil || id != member.probedPeer {
		return
	}
	member.probedPeer = wire.NoSupplier
	if member.isBlockProbe {
		if !member.isBlockNeighbor(target) {
			return
		}
		prober.sites.moveToBlockLAN(target)
		prober.sites.moveToBlockLAN(member)
	}
	if member.sharesSubnet(target) && member.profile.IsPage && target.profile.IsPage {
		member.subnet.pagePairing = workingPairing
	}
	switch {
	case member.sharesSite(target):
		return
	case member.sharesSubnet(target):
		prober.sites.mergeSites(member.site, target.site)
		target.forgetFailures()
	case member.joinReachability == wire.Symmetric && target.profile.IsPage && target.joinReachability == wire.Cone:
		prober.setPageOpen(target, true)
	case target.joinReachability == wire.Open:
		prober.setReachability(member, max(min(member.profile.Reachability, wire.Symmetric), member.joinReachability))
		member.probeTimer = probeTimer{}
	default:
		prober.setReachability(member, member.joinReachability)
	}
	member.forgetFailures()
}

// forgetFailures ends what the member's failed dials have left: avoided suppliers, a suspension, and the hold on its level.
func (member *Member) forgetFailures() {
	member.unreachableCount, member.promotionTime, member.promotionHold = 0, 0, minPromotionHold
	member.reputation.isolatedUntil = 0
	if record := &member.reputation; record.suspensionReason == wire.UnreachableFault {
		record.suspension, record.suspendedUntil = 0, 0
	}
	for index := range member.reputation.avoided {
		if avoided := &member.reputation.avoided[index]; avoided.reason == wire.UnreachableFault {
			avoided.expiry = 0
		}
	}
}
