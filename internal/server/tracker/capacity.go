package tracker

import (
	"container/heap"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// maxUploadRate bounds what any attendee is asked to upload, in bytes per second. It also
	// bounds what a cell loses with one attendee.
	maxUploadRate = 12_000_000 / 8
	// maxCountedRate is the uplink that reaches maxUploadRate at a high utilization.
	maxCountedRate = maxUploadRate * 4 / 3
	// overbookingTolerance keeps small changes of rates from moving children.
	overbookingTolerance = 1.15
)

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

// uploadCapacity books the members' uplinks: it sets each member's capacity, and keeps its quotas within that.
type uploadCapacity struct {
	topology *topology
	budget   *serverBudget
	growth   *growth

	// pools orders the members of each reachability that can relay by their spare upload.
	pools       [wire.Blocked]relayPool
	utilization utilization
	supply      supply
	totalUplink int64
	// uploadLevel is the highest level that the measured upload can carry to all.
	uploadLevel stripe.Level
}

func newUploadCapacity(topology *topology, budget *serverBudget, growth *growth) *uploadCapacity {
	return &uploadCapacity{topology: topology, budget: budget, growth: growth, utilization: utilization{current: defaultUtilization, ceiling: maxUtilization}}
}

// updateCapacity recomputes the member's spare upload and its position in a relay pool.
func (capacity *uploadCapacity) updateCapacity(member *Member) {
	member.capacity = 0
	if member.CanSupply() && member.isInMeshedSite() {
		member.capacity = capacity.getMeshedCapacity(member)
	} else if member.canExport() {
		member.capacity = min(int(float64(member.uplinkRate)*capacity.getUtilization(member)), member.uploadLimit, capacity.getUploadCeiling(member))
		if member.HasSiteNeighbor() {
			member.capacity = capacity.getExportCapacity(member)
		}
	}
	member.spare = member.capacity
	for index := range member.nodes {
		member.spare -= int(member.nodes[index].quota) * capacity.topology.trees[index].cost
	}
	var pool *relayPool
	if member.spare >= minCost && member.isAvailable(capacity.topology.now) {
		if member.isInMeshedSite() {
			pool = &member.site.pool
		} else {
			pool = &capacity.pools[member.profile.Reachability]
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
func (capacity *uploadCapacity) setQuota(own *node, quota int) {
	for int(own.remoteCount) > quota {
		capacity.topology.orphanNode(own.findWeakestChild())
	}
	if int(own.quota) != quota {
		own.quota = int16(quota)
		own.updateSets()
		capacity.updateCapacity(own.member)
	}
	if own.parent != nil && !own.isNeeded() {
		capacity.topology.detachNode(own)
	}
}

// trimQuotas releases children, in the lowest class first, until the member's upload carries the rest.
func (capacity *uploadCapacity) trimQuotas(member *Member) {
	if !member.CanSupply() {
		capacity.releaseMember(member)
		return
	}
	isOverbooked := float64(member.capacity-member.spare) > overbookingTolerance*float64(member.capacity)
	for index := len(member.nodes) - 1; index >= 0 && isOverbooked && member.spare < 0; index-- {
		if own := &member.nodes[index]; own.quota > 0 {
			excessCount := (-member.spare + own.tree.cost - 1) / own.tree.cost
			capacity.setQuota(own, max(0, int(own.quota)-excessCount))
		}
	}
}

func (capacity *uploadCapacity) releaseMember(member *Member) {
	for index := range member.nodes {
		capacity.releaseChildren(&member.nodes[index])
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

// releaseChildren ends the node's work as a supplier. Relays are rescheduled before leaves, which can
// then attach to them.
func (capacity *uploadCapacity) releaseChildren(own *node) {
	own.reportedWeight = 0
	for _, isRelayPass := range [...]bool{true, false} {
		for index := len(own.children) - 1; index >= 0; index-- {
			if child := own.children[index]; !isRelayPass || len(child.children) > 0 {
				capacity.topology.orphanNode(child)
			}
		}
	}
	capacity.setQuota(own, 0)
}
