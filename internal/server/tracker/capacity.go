package tracker

import (
	"container/heap"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

const (
	// maxUploadRate bounds what any attendee is asked to upload, in bytes per second. It also
	// bounds what a cell loses with one attendee.
	maxUploadRate = 12_000_000 / 8
	// maxCountedRate is the uplink that reaches maxUploadRate at a high utilization.
	maxCountedRate = maxUploadRate * 4 / 3
	// overbookingTolerance keeps small changes of rates from moving children.
	overbookingTolerance = 1.15
	// costDecay is how much of a stripe's cost remains after a second at a lower rate. It is slow because
	// a still screen or a pause ends without notice.
	costDecay = 0.98
	minCost   = 4_000
	// The lag target of audio and the last picture grows by a multiple of itself as their seeds
	// go from deepeningShare to saturationShare of the allowance.
	deepeningShare  = 0.08
	saturationShare = 0.22
	maxDeepening    = 0.6
	// A seed of audio costs the cap's share of 11 members' audio. So in a large meeting with little else, that lag target grows
	// further as the seeds go from affordableSeedShare to maxSeedShare of the members.
	affordableSeedShare, maxSeedShare = 0.035, 0.06
	// That of other video grows as the whole plan goes from busyShare to fullShare.
	fullShare = 0.7
	// calibrationSeconds of media fill the meter's window. Its rates then replace the nominal costs.
	calibrationSeconds = 5
)

// getNominalCost returns the wire rate of a stripe in the reference meeting, which applies until
// media is measured.
func getNominalCost(index int, layout stripe.Layout) int {
	switch layout.GetClass(index) {
	case stripe.ThumbnailLevel:
		return 82_000 / int(layout.ThumbnailCount)
	case stripe.FullLevel:
		return 160_000 / int(layout.MainCount)
	default:
		return 20_500
	}
}

// UpdateCosts follows the wire rates in meter. The owner calls it once a second while media flows.
func (tracker *Tracker) UpdateCosts(meter *stripe.Meter) {
	tracker.measuredSeconds++
	tracker.utilization.frameBytes *= frameDecay
	tracker.utilization.pictureFrameBytes *= frameDecay
	for index := range tracker.trees {
		owner := &tracker.trees[index]
		measured := meter.GetRate(stripe.GetMask(index))
		switch {
		case tracker.measuredSeconds == calibrationSeconds:
			owner.cost = max(measured, minCost)
		case measured > owner.cost:
			owner.cost += (measured - owner.cost) / 3
		default:
			owner.cost = max(int(float64(owner.cost)*costDecay), measured, minCost)
		}
	}
}

// GetServerAudioCount returns the number of members that take their audio from the server.
func (tracker *Tracker) GetServerAudioCount() int {
	return len(tracker.trees[stripe.Base].root.children)
}

// GetCost returns the planned wire rate of one copy of stripes in bytes per second.
func (tracker *Tracker) GetCost(stripes stripe.Mask) int {
	total := 0
	for index := range stripes.IterateIndices() {
		total += tracker.trees[index].cost
	}
	return total
}

// getCountedUplink returns the member's part of the cell's supply.
func (member *Member) getCountedUplink() int {
	if !member.canExport() {
		return 0
	}
	if member.HasSiteNeighbor() {
		return min(member.uplinkRate/member.site.getExporterCount(), member.uploadLimit, maxCountedRate)
	}
	return min(member.uplinkRate, member.uploadLimit, maxCountedRate)
}

// updateCapacity recomputes the member's spare upload and its position in a relay pool.
func (tracker *Tracker) updateCapacity(member *Member) {
	member.capacity = 0
	if member.CanSupply() && member.isInMeshedSite() {
		member.capacity = tracker.getMeshedCapacity(member)
	} else if member.canExport() {
		member.capacity = min(int(float64(member.uplinkRate)*tracker.getUtilization(member)), member.uploadLimit, tracker.getUploadCeiling(member))
		if member.HasSiteNeighbor() {
			member.capacity = tracker.getExportCapacity(member)
		}
	}
	member.spare = member.capacity
	for index := range member.nodes {
		member.spare -= int(member.nodes[index].quota) * tracker.trees[index].cost
	}
	var pool *relayPool
	if member.spare >= minCost && member.isAvailable(tracker.now) {
		if member.isInMeshedSite() {
			pool = &member.site.pool
		} else {
			pool = &tracker.pools[member.profile.Reachability]
		}
	}
	if member.pool != pool {
		member.leavePool()
	}
	switch {
	case pool == nil:
	case member.pool == nil:
		member.pool = pool
		heap.Push(pool, member)
	default:
		heap.Fix(pool, member.poolIndex)
	}
}

func (member *Member) leavePool() {
	if member.pool != nil {
		heap.Remove(member.pool, member.poolIndex)
		member.pool = nil
	}
}

// setQuota books the node's upload for quota remote children, and reschedules those above it.
func (tracker *Tracker) setQuota(own *node, quota int) {
	for int(own.remoteCount) > quota {
		tracker.orphanNode(own.findWeakestChild())
	}
	if int(own.quota) != quota {
		own.quota = int16(quota)
		own.updateSets()
		tracker.updateCapacity(own.member)
	}
	if own.parent != nil && !own.isNeeded() {
		tracker.detachNode(own)
	}
}

// trimQuotas releases children, in the lowest class first, until the member's upload carries the rest.
func (tracker *Tracker) trimQuotas(member *Member) {
	if !member.CanSupply() {
		tracker.releaseMember(member)
		return
	}
	isOverbooked := float64(member.capacity-member.spare) > overbookingTolerance*float64(member.capacity)
	for index := len(member.nodes) - 1; index >= 0 && isOverbooked && member.spare < 0; index-- {
		if own := &member.nodes[index]; own.quota > 0 {
			excessCount := (-member.spare + own.tree.cost - 1) / own.tree.cost
			tracker.setQuota(own, max(0, int(own.quota)-excessCount))
		}
	}
}

func (tracker *Tracker) releaseMember(member *Member) {
	for index := range member.nodes {
		tracker.releaseChildren(&member.nodes[index])
	}
}

// getStrongest returns the member with the largest spare upload, or nil.
func (pool *relayPool) getStrongest() *Member {
	if len(*pool) == 0 {
		return nil
	}
	return (*pool)[0]
}

// relayPool is a heap of members with the largest spare upload on top.
type relayPool []*Member

func (pool *relayPool) Len() int { return len(*pool) }

func (pool *relayPool) Less(left, right int) bool { return (*pool)[left].spare > (*pool)[right].spare }

func (pool *relayPool) Swap(left, right int) {
	members := *pool
	members[left], members[right] = members[right], members[left]
	members[left].poolIndex, members[right].poolIndex = left, right
}

func (pool *relayPool) Push(element any) {
	member := element.(*Member)
	member.poolIndex, *pool = len(*pool), append(*pool, member)
}

func (pool *relayPool) Pop() any {
	members := *pool
	members[len(members)-1], *pool = nil, members[:len(members)-1]
	return nil
}

// getSeedShare returns the share of the allowance that the seeds of the classes up to class cost.
func (tracker *Tracker) getSeedShare(class stripe.Level) float64 {
	load := 0
	for index := 0; index < len(tracker.trees) && tracker.trees[index].class <= class; index++ {
		owner := &tracker.trees[index]
		load += owner.cost * (len(owner.sets[seedSet]) + len(owner.sets[siteSeedSet]))
	}
	return float64(load) / max(tracker.allowance, 1)
}

// getLagLimit returns the lag target of a tree. Where uplinks are so weak that the seeds of audio and
// the last picture take much of the allowance, those trees grow deeper instead of adding seeds. The other
// trees do so when the server has no room for more seeds.
func (tracker *Tracker) getLagLimit(owner *tree) time.Duration {
	if owner.class > stripe.PictureLevel {
		return tracker.deepenLagTarget(getPressure(tracker.GetServerLoad()/max(tracker.getAdmissionAllowance(), 1), busyShare, fullShare))
	}
	// The backoff passes within seconds, and must not deepen a tree for good.
	seedLoad := tracker.getSeedShare(owner.class) * tracker.allowance * (1 - tracker.limits.Backoff)
	pressure := getPressure(seedLoad/max(tracker.getAdmissionAllowance(), 1), deepeningShare, saturationShare)
	if owner.class == stripe.AudioLevel {
		// Audio seeds earn almost nothing, so they yield to those of the picture.
		pressure = max(2*pressure, getPressure(tracker.getSeedShare(stripe.PictureLevel), deepeningShare, saturationShare))
	}
	if owner.index == stripe.Base && tracker.wasMeetingLimited && tracker.admission.uploadLevel == stripe.PictureLevel {
		seedShare := float64(len(owner.sets[seedSet])) / float64(len(tracker.members)+1)
		pressure += getPressure(seedShare, affordableSeedShare, maxSeedShare)
	}
	return tracker.deepenLagTarget(pressure)
}

func (tracker *Tracker) deepenLagTarget(pressure float64) time.Duration {
	return time.Duration(float64(tracker.settings.LagTarget) * (1 + maxDeepening*pressure))
}

// getPressure rises from 0 at lowShare to 1 at highShare.
func getPressure(share, lowShare, highShare float64) float64 {
	return min(max((share-lowShare)/(highShare-lowShare), 0), 1)
}
