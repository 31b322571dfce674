package tracker

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

// maxFailedAdmissionCount bounds the work of one tick for members that cannot be admitted.
const maxFailedAdmissionCount = 48

// While many wait, pages measure until the known upload is measuredUploadRatio times the demand. A result takes measurementTickCount.
const measuredUploadRatio, measurementTickCount = 1.5, 3

// admission decides which members receive media. The others wait at no cost but an answer to each report.
type admission struct {
	topology     *topology
	growth       *growth
	capacity     *uploadCapacity
	placement    *placement
	levels       *levels
	measurements *measurements

	// queue holds the waiting members, in the order of their joins once isSorted. It may hold others until the next tick.
	queue    []*Member
	isSorted bool
	// nextAttempt is the index in queue at which the last tick gave up.
	nextAttempt int
}

func newAdmission(topology *topology, growth *growth, capacity *uploadCapacity, placement *placement, levels *levels, measurements *measurements) *admission {
	return &admission{topology: topology, growth: growth, capacity: capacity, placement: placement, levels: levels, measurements: measurements}
}

func (admission *admission) getWaitReason(member *Member) wire.WaitReason {
	switch {
	case !member.isWaiting:
		return wire.NotWaiting
	case admission.topology.now.Sub(max(member.waitStart, admission.growth.lastGrowth)) < growthDuration:
		return wire.QueueWait
	default:
		return wire.CapWait
	}
}

// growMesh spends joinBytes on audio for waiting members, and then on higher levels.
func (tracker *Tracker) growMesh() {
	if tracker.growth.isGrowing() {
		// The feeds that were the only way to serve anybody now cost what would admit hundreds.
		for _, child := range slices.Clone(tracker.topology.trees[stripe.Base].root.children) {
			if child.isOnServer() && child.quota == 0 && child.member.profile.Reachability <= wire.Cone && !child.member.isCutOff(tracker.topology.now) {
				tracker.placement.placeOnPeer(child, tracker.placement.getLagLimit(child.tree))
			}
		}
		tracker.placePendingNodes()
	}
	tracker.measurements.startMeasurements(tracker.countUsefulMeasurements())
	tracker.admission.admitWaitingMembers(tracker.placePendingNodes)
	tracker.levels.promoteMembers(tracker.placePendingNodes)
	tracker.growth.finishTick()
}

// countUsefulMeasurements returns how many pages may measure their uplink in this tick. A measurement costs as much as half
// an admission, so while many wait only as many measure as are needed to relay.
func (tracker *Tracker) countUsefulMeasurements() int {
	if !tracker.growth.hasBacklog() {
		return measurementsPerTick
	}
	neededRate := measuredUploadRatio * float64((len(tracker.topology.members)+measurementsPerTick)*tracker.topology.getFullCost())
	return int(math.Ceil((neededRate - float64(tracker.capacity.totalUplink)) / maxCountedRate / measurementTickCount))
}

// setWaiting moves member in or out of every count of admitted members.
func (admission *admission) setWaiting(member *Member, isWaiting bool) {
	admission.topology.countLevel(member, -1)
	member.isWaiting, member.level, member.neededStripes = isWaiting, stripe.AudioLevel, 0
	admission.topology.countLevel(member, 1)
	admission.capacity.updateCapacity(member)
}

// enqueueMember takes all stripes from member until it is admitted.
func (admission *admission) enqueueMember(member *Member) {
	admission.setWaiting(member, true)
	for index := range member.nodes {
		own := &member.nodes[index]
		own.isAdopting = false
		admission.capacity.releaseChildren(own)
		admission.topology.detachNode(own)
	}
	member.waitStart, member.lastMeasurement = admission.topology.now, 0
	if !member.isQueued {
		member.isQueued, admission.queue, admission.isSorted = true, append(admission.queue, member), false
	}
}

// ForgetOutage ends the suspensions and holds of all members, except those for corruption. The owner calls it when delivery
// returns after an outage that they all shared.
func (tracker *Tracker) ForgetOutage() {
	for _, member := range tracker.topology.members {
		member.reputation.forgetOutage()
		member.forgetFailures()
	}
}

// isRefusedArrival reports whether member has played nowhere in the region, and Limits.IsRefusingArrivals is true.
func (admission *admission) isRefusedArrival(member *Member) bool {
	return admission.growth.budget.limits.IsRefusingArrivals && member.isArrival && member.firstAdmission == clock.Never
}

// admitMember gives a waiting member the highest level that is due, if its audio finds a supplier.
func (admission *admission) admitMember(member *Member) bool {
	admission.setWaiting(member, false)
	base := &member.nodes[stripe.Base]
	member.neededStripes = stripe.GetMask(stripe.Base)
	if !admission.placement.placeNode(base) {
		admission.capacity.setQuota(base, 0)
		admission.setWaiting(member, true)
		member.isRefused = true
		if admission.measurements.needsMeasurement(member) {
			admission.measurements.requestMeasurement(member)
		}
		return false
	}
	if member.waitStart < admission.topology.now || admission.growth.budget.limits.QueuedCount > 0 {
		admission.growth.noteGrowth(base)
	}
	member.admissionTime, member.firstAdmission = admission.topology.now, min(member.firstAdmission, admission.topology.now)
	admission.levels.setLevel(member, min(member.maxLevel, admission.levels.getLevelCeiling(member)))
	if member.canExport() && 2*member.uplinkRate <= member.peakUplinkRate {
		admission.measurements.requestMeasurement(member)
	}
	return true
}

// getRelayClass grows by 1 with each doubling of what the member is expected to upload. Trees that grow from the highest
// class down are shallow, and need few seeds. The members that only the server can supply come last.
func (member *Member) getRelayClass() int {
	switch reachability := member.profile.Reachability; {
	case reachability == wire.Blocked && !member.HasSiteNeighbor():
		return -1
	case !member.canExport() || reachability > wire.Cone:
		return 0
	case member.peakUplinkRate == 0 && reachability == wire.Open:
		return bits.Len(maxCountedRate) // Only its kind can supply everybody, so it is measured first.
	default:
		return bits.Len(uint(min(member.peakUplinkRate+1, member.uploadLimit, maxCountedRate)))
	}
}

// admitWaitingMembers works through the queue from its head, and after many failures goes on from where the last tick ended.
// It calls applyChanges after each member, which sends the directives and charges them to joinBytes.
func (admission *admission) admitWaitingMembers(applyChanges func()) {
	admission.queue = slices.DeleteFunc(admission.queue, func(member *Member) bool {
		member.isQueued = member.isWaiting && !member.isRemoved
		return !member.isQueued
	})
	if !admission.isSorted {
		slices.SortStableFunc(admission.queue, func(left, right *Member) int {
			return cmp.Or(cmp.Compare(right.getRelayClass(), left.getRelayClass()), cmp.Compare(left.firstAdmission, right.firstAdmission),
				cmp.Compare(left.joinTime, right.joinTime))
		})
		admission.isSorted = true
	}
	failedCount, index := 0, 0
	for ; index < len(admission.queue) && admission.growth.joinBytes > 0 && failedCount < maxFailedAdmissionCount; index++ {
		member := admission.queue[index]
		if !member.isWaiting || admission.topology.now.Sub(member.lastReport) >= reportTimeout || member.isAwaitingMove(admission.topology.now) || admission.isRefusedArrival(member) {
			continue
		}
		if !admission.admitMember(member) {
			failedCount++
			if failedCount == maxFailedAdmissionCount/4 {
				index = max(index, admission.nextAttempt)
			}
		}
		applyChanges()
	}
	admission.nextAttempt = 0
	if failedCount == maxFailedAdmissionCount {
		admission.nextAttempt = index
	}
}
