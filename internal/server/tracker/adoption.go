package tracker

import (
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// adoptionTimeout is how long a reported supplier may take to join. The members of a failed cell notice
// the failure within two report intervals of each other.
const adoptionTimeout = 3 * time.Second

// ReturnTimeout is how long after many members of a cell have returned from an outage the others may take. Those that play
// no video spread their handshakes over several seconds.
const ReturnTimeout = 8 * time.Second

// maxReturnGap spans the time from the return of the seeds until their subtrees play video.
const maxReturnGap = 4 * time.Second

// One in returningDivisor members must claim a return. That is above the share that may lie, and allows for those without neighbors.
const returningDivisor = 4

type adoption struct {
	supplier wire.PeerID
	node     *node
	expiry   clock.Instant
}

// adoptions keeps the links that joining members report.
type adoptions struct {
	topology *topology
	capacity *uploadCapacity

	// bySupplier holds the nodes whose reported supplier has not joined yet, and expiries the same in the order of their timeouts.
	bySupplier map[wire.PeerID][]*node
	expiries   []adoption
	// relays holds the nodes with a reportedWeight.
	relays []*node
	// returnTimes holds the joins of the last ReturnTimeout that had wire.Join.IsReturning.
	returnTimes map[wire.PeerID]clock.Instant
	lastReturn  clock.Instant
	// spreadSum is the sum of wire.Join.RedialSpread of the spreadCount joins of the present recovery.
	spreadSum   time.Duration
	spreadCount int
}

func newAdoptions(topology *topology, capacity *uploadCapacity) *adoptions {
	return &adoptions{topology: topology, capacity: capacity, bySupplier: map[wire.PeerID][]*node{}, returnTimes: map[wire.PeerID]clock.Instant{}}
}

// isRecovering reports whether many members have just returned from an outage. The trees then lack members that are still
// supplied, so neither an absent supplier nor the weight of a seed is evidence.
func (adoptions *adoptions) isRecovering() bool {
	peerCount := max(len(adoptions.topology.members)-adoptions.capacity.supply.homeCounts[wire.Blocked], 0)
	return returningDivisor*len(adoptions.returnTimes) > peerCount && adoptions.topology.now.Sub(adoptions.lastReturn) < maxReturnGap
}

// IsRecovering reports whether many members have just returned from the loss of all servers, and others are expected.
func (tracker *Tracker) IsRecovering() bool { return tracker.adoptions.isRecovering() }

// GetFormerRedialSpread returns the mean wire.Join.RedialSpread of those members, or 0 unless IsRecovering. It tells the size of
// their audience, which GetAbsentCount can overestimate several times.
func (tracker *Tracker) GetFormerRedialSpread() time.Duration {
	if !tracker.IsRecovering() {
		return 0
	}
	return tracker.adoptions.spreadSum / time.Duration(tracker.adoptions.spreadCount)
}

// adoptSuppliers keeps the links that member reports and those that earlier members reported to it. It
// returns whether member has any supplier.
func (adoptions *adoptions) adoptSuppliers(member *Member, join *wire.Join) (hasSupplier bool) {
	if join.IsReturning {
		if len(adoptions.returnTimes) == 0 {
			adoptions.spreadSum, adoptions.spreadCount = 0, 0
		}
		adoptions.spreadSum, adoptions.spreadCount = adoptions.spreadSum+min(join.RedialSpread, ReturnTimeout), adoptions.spreadCount+1
		adoptions.returnTimes[member.id], adoptions.lastReturn = adoptions.topology.now, adoptions.topology.now
	}
	for index := range member.nodes {
		own, supplierID := &member.nodes[index], join.Suppliers[index]
		own.announced, hasSupplier = supplierID, hasSupplier || supplierID != wire.NoSupplier
		if count := join.DescendantCounts[index]; count > 0 && supplierID != wire.NoSupplier {
			own.reportedWeight, adoptions.relays = 1+int32(count), append(adoptions.relays, own)
		}
		switch supplier := adoptions.topology.memberByID[supplierID]; {
		case supplierID == wire.ServerSupplier:
			adoptions.topology.attachNode(own, &own.tree.root)
		case !supplierID.IsAttendee() || member.profile.Reachability == wire.Blocked && member.site == nil:
		case supplier != nil:
			adoptions.adoptLink(own, supplier)
		default:
			adoptions.awaitSupplier(own, supplierID)
		}
	}
	for _, child := range adoptions.bySupplier[member.id] {
		if child.isAdopting {
			adoptions.adoptLink(child, member)
		}
	}
	delete(adoptions.bySupplier, member.id)
	member.hasPlayedBeforeJoin = hasSupplier || join.IsReturning
	return hasSupplier
}

func (adoptions *adoptions) awaitSupplier(own *node, supplierID wire.PeerID) {
	own.isAdopting = true
	adoptions.bySupplier[supplierID] = append(adoptions.bySupplier[supplierID], own)
	adoptions.expiries = append(adoptions.expiries, adoption{supplier: supplierID, node: own, expiry: adoptions.topology.now.Add(adoptionTimeout)})
}

// keepChildren lets the selected children of member, which is about to be removed, wait for its next join. If it has
// left instead, they report that.
func (adoptions *adoptions) keepChildren(member *Member, isSelected func(child *Member) bool) {
	for index := range member.nodes {
		for _, child := range slices.Clone(member.nodes[index].children) {
			if child.announced == member.id && isSelected(child.member) {
				adoptions.topology.detachNode(child)
				adoptions.awaitSupplier(child, member.id)
			}
		}
	}
}

// keepReturnedChildren precedes each removal. The membership may be from before the outage that they have returned from.
func (adoptions *adoptions) keepReturnedChildren(member *Member) {
	if len(adoptions.returnTimes) > 0 {
		adoptions.keepChildren(member, func(child *Member) bool { return adoptions.returnTimes[child.id] != 0 })
	}
}

// ExpectRejoin precedes the removal of a member that has opened a new session.
func (tracker *Tracker) ExpectRejoin(now clock.Instant, member *Member) {
	tracker.topology.now = now
	tracker.adoptions.keepChildren(member, func(*Member) bool { return true })
}

func (adoptions *adoptions) adoptLink(own *node, supplier *Member) {
	parent := &supplier.nodes[own.tree.index]
	own.isAdopting = false
	isBlocked := max(own.member.profile.Reachability, supplier.profile.Reachability) == wire.Blocked || supplier.isInMeshedSite()
	if isBlocked && !own.member.sharesSite(supplier) || parent.isInSubtree(own) || !supplier.CanSupply() || supplier.isWaiting {
		adoptions.topology.orphanNode(own)
		return
	}
	adoptions.topology.attachNode(own, parent)
	adoptions.capacity.setQuota(parent, int(max(parent.quota, parent.remoteCount)))
	if parent.parent == nil {
		adoptions.topology.enqueueNode(parent)
	}
}

// expireAdoptions takes whether connections wait for a handshake. They may be further returns.
func (adoptions *adoptions) expireAdoptions(hasQueue bool) {
	maps.DeleteFunc(adoptions.returnTimes, func(id wire.PeerID, returnTime clock.Instant) bool {
		return adoptions.topology.now.Sub(returnTime) > ReturnTimeout || adoptions.topology.memberByID[id] == nil
	})
	if adoptions.isRecovering() {
		if hasQueue {
			adoptions.lastReturn = adoptions.topology.now
		}
		return
	}
	adoptions.relays = slices.DeleteFunc(adoptions.relays, func(relay *node) bool {
		if adoptions.topology.now.Sub(relay.member.joinTime) >= adoptionTimeout {
			relay.reportedWeight = 0
		}
		return relay.reportedWeight == 0
	})
	for len(adoptions.expiries) > 0 && adoptions.expiries[0].expiry <= adoptions.topology.now {
		expired := adoptions.expiries[0]
		adoptions.expiries[0] = adoption{}
		adoptions.expiries = adoptions.expiries[1:]
		delete(adoptions.bySupplier, expired.supplier)
		if expired.node.isAdopting {
			expired.node.isAdopting = false
			adoptions.topology.orphanNode(expired.node)
		}
	}
}

// GetAbsentCount estimates how many attendees receive media from a recovering cell without having joined it yet.
func (tracker *Tracker) GetAbsentCount() int {
	if !tracker.IsRecovering() {
		return 0
	}
	var counts [stripe.MaxCount]int
	for _, seed := range tracker.adoptions.relays {
		if seed.parent == &seed.tree.root {
			counts[seed.tree.index] += int(seed.reportedWeight)
		}
	}
	return max(slices.Max(counts[:])-len(tracker.topology.members), 0)
}

// getReportedSeedLoad returns the egress to the seeds of a recovering cell whose children have not joined yet, in bytes per second.
func (adoptions *adoptions) getReportedSeedLoad() (load float64) {
	if !adoptions.isRecovering() {
		return 0
	}
	for index := range adoptions.topology.trees {
		for _, seed := range adoptions.topology.trees[index].root.children {
			if seed.reportedWeight > 0 && seed.quota == 0 && seed.getExpectedWeight() == 1 {
				load += float64(seed.tree.cost)
			}
		}
	}
	return load
}

// EstimateWeight is GetWeight, or what a relay has reported while its subtree may still follow it here. It only orders egress.
func (member *Member) EstimateWeight(index int) int {
	return max(member.GetWeight(index), int(member.nodes[index].reportedWeight))
}

// isAwaitingDescendants reports whether the member has joined as a relay, and its subtrees may still follow it here.
func (member *Member) isAwaitingDescendants() bool {
	for index := range member.nodes {
		if member.nodes[index].reportedWeight > 0 {
			return true
		}
	}
	return false
}
