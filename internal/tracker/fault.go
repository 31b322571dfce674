package tracker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/wire"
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
	// A member that suspectReporterCount suppliers have failed within avoidDuration is probably at fault itself.
	// Its reports would otherwise suspend one healthy supplier after another.
	suspectReporterCount = 3
	// unreachableLimit is the number of failed dials in a row after which a member's network is assumed
	// to be more restrictive than it appeared.
	unreachableLimit = 3
	// unreachableWindow separates dials that failed together, such as during an outage, and
	// unreachableMemory is the time after which a failed dial is forgotten.
	unreachableWindow = 700 * time.Millisecond
	unreachableMemory = 10 * time.Second
)

type avoidedPeer struct {
	id     wire.PeerID
	expiry clock.Instant
}

// reputation is a member's record of failures, as a supplier and as a receiver.
type reputation struct {
	avoided    [4]avoidedPeer
	avoidCount int

	faultReporters []wire.PeerID
	firstFaultTime clock.Instant
	suspendedUntil clock.Instant
	suspension     time.Duration

	unreachableCount int
	lastUnreachable  clock.Instant
}

func (record *reputation) isAvoiding(now clock.Instant, id wire.PeerID) bool {
	for _, peer := range record.avoided[:min(record.avoidCount, len(record.avoided))] {
		if peer.id == id && now < peer.expiry {
			return true
		}
	}
	return false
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

// HandleFault replaces a supplier that has failed member. It ignores a fault that names a replaced
// supplier, and then returns false.
func (tracker *Tracker) HandleFault(now clock.Instant, member *Member, fault wire.Fault) (isCurrent bool) {
	tracker.now = now
	for index := range member.nodes {
		own := &member.nodes[index]
		if fault.Stripes.Contains(index) && own.announced == fault.Supplier && fault.Supplier.IsAttendee() {
			own.announced, own.isAdopting, isCurrent = noAnnouncement, false, true
			tracker.orphanNode(own)
		}
	}
	if !isCurrent {
		return false
	}
	tracker.faults[fault.Reason]++
	record := &member.reputation
	record.avoided[record.avoidCount%len(record.avoided)] = avoidedPeer{id: fault.Supplier, expiry: now.Add(avoidDuration)}
	record.avoidCount++
	if supplier := tracker.memberByID[fault.Supplier]; supplier != nil {
		if record.countAvoided(now) < suspectReporterCount || fault.Reason == wire.CorruptFault || fault.Reason == wire.ShedFault {
			tracker.recordSupplierFault(supplier, member, fault)
		}
		if fault.Reason == wire.UnreachableFault {
			tracker.noteUnreachable(member, supplier)
		}
	}
	tracker.placePendingNodes()
	return true
}

// recordSupplierFault moves all children of a supplier once several have given up on it, so that one member's
// bad link or false claim affects nobody else.
func (tracker *Tracker) recordSupplierFault(supplier, reporter *Member, fault wire.Fault) {
	childCount := 0
	for index := range supplier.nodes {
		own := &supplier.nodes[index]
		childCount += len(own.children)
		if fault.Stripes.Contains(index) {
			tracker.setQuota(own, int(own.remoteCount))
		}
	}
	supplier.leavePool()
	record := &supplier.reputation
	if fault.Reason == wire.ShedFault || fault.Reason == wire.StarvedFault {
		return
	}
	if tracker.now.Sub(record.firstFaultTime) > faultWindow {
		record.firstFaultTime, record.faultReporters = tracker.now, record.faultReporters[:0]
	}
	if !slices.Contains(record.faultReporters, reporter.id) {
		record.faultReporters = append(record.faultReporters, reporter.id)
	}
	if len(record.faultReporters) < max(2, (childCount+len(record.faultReporters))/6) || tracker.now < record.suspendedUntil {
		return
	}
	record.suspension = min(max(2*record.suspension, minSuspension), maxSuspension)
	if fault.Reason == wire.CorruptFault {
		record.suspension = max(record.suspension, corruptSuspension)
	}
	record.suspendedUntil = tracker.now.Add(record.suspension)
	tracker.releaseMember(supplier)
}

// noteUnreachable lowers the member's reachability after repeated failed dials: a LAN that isolates
// its clients, a NAT that is stricter than its probes showed, or a firewall.
func (tracker *Tracker) noteUnreachable(member, supplier *Member) {
	record := &member.reputation
	switch elapsed := tracker.now.Sub(record.lastUnreachable); {
	case elapsed < unreachableWindow:
		return
	case elapsed > unreachableMemory:
		record.unreachableCount = 0
	}
	record.lastUnreachable = tracker.now
	if record.unreachableCount++; record.unreachableCount < unreachableLimit {
		return
	}
	record.unreachableCount = 0
	tracker.releaseMember(member)
	for index := range member.nodes {
		if own := &member.nodes[index]; own.getSupplierID().IsAttendee() {
			tracker.orphanNode(own)
		}
	}
	tracker.countLevel(member, -1)
	tracker.totalUplink -= int64(member.getCountedUplink())
	if member.sharesSite(supplier) {
		tracker.leaveSite(member)
	} else if member.profile.Reachability = min(max(member.profile.Reachability+1, wire.Symmetric), wire.Blocked); member.profile.Reachability == wire.Blocked {
		tracker.leaveSite(member)
	}
	tracker.totalUplink += int64(member.getCountedUplink())
	tracker.countLevel(member, 1)
	tracker.updateCapacity(member)
}
