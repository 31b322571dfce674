package tracker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/allocator"
)

const (
	// detachedLag is the lag of every node without a path to the server.
	detachedLag = time.Hour
	// hopPenalty stands for the jitter and the repairs that each hop adds.
	hopPenalty = 10 * time.Millisecond
	// localHopLag is the lag of a hop within a site.
	localHopLag = 10 * time.Millisecond
	// meanWaitBytes is how many bytes per child a chunk waits behind, on average, in a relay's uplink.
	meanWaitBytes = 600
	// noAnnouncement differs from every supplier ID that a directive can name.
	noAnnouncement = wire.ServerSupplier + 1
)

// The indices of a tree's node sets.
const (
	// relaySet holds the nodes with a quota, and the other sets are subsets of it.
	relaySet = iota
	openRelaySet
	vacantSet
	seedSet
	// siteSeedSet is no subset. It holds the other nodes on the server that a LAN depends on.
	siteSeedSet
	setCount
)

// node is one member's position in one stripe's tree.
type node struct {
	member   *Member
	tree     *tree
	parent   *node
	children []*node
	// lag is the predicted time from the server to this node.
	lag time.Duration
	// attachTime is when the node got its parent.
	attachTime clock.Instant
	// announced is the supplier that the member was last told.
	announced wire.PeerID
	// weight is the size of the subtree.
	weight     int32
	childIndex int32
	// lastRound is Tracker.placementRound at the node's last placement.
	lastRound  uint32
	setIndices [setCount]int32
	// quota is the number of children outside the LAN that the member's upload is booked for, and
	// remoteCount is the number that it has.
	quota, remoteCount int16
	// isLocal is true if the parent is in the same LAN.
	isLocal               bool
	isPending, isAdopting bool
	// isIntroduced is true if announced is from a directive of this tracker, and not from the member's wire.Join.
	isIntroduced bool
	// reportedWeight is the weight that a seed has reported in its wire.Join, until its subtree has had the time to join.
	reportedWeight int32
	// decision is the allocator's last one since the node was attached to the server.
	decision allocator.Decision
}

// tree is the topology of one stripe.
type tree struct {
	index int
	class stripe.Level
	// cost is the wire rate of one copy in bytes per second.
	cost int
	// measuredRates holds the meter's rate at each of the last seconds, indexed by topology.measuredSeconds modulo its length.
	measuredRates [stripe.MeterSeconds]int
	// root is the server.
	root node
	sets nodeSets
}

// nodeSets is indexed by relaySet and the constants after it.
type nodeSets [setCount][]*node

func newNode(member *Member, owner *tree) node {
	return node{member: member, tree: owner, lag: detachedLag, weight: 1, setIndices: [setCount]int32{-1, -1, -1, -1, -1}}
}

func (owner *tree) initializeStripe(index int, layout stripe.Layout, speaker settings.Speaker) {
	owner.index, owner.class, owner.cost = index, layout.GetClass(index), getInitialCost(index, layout, speaker)
	owner.root = newNode(nil, owner)
	owner.root.lag = 0
}

func (own *node) getSupplierID() wire.PeerID {
	switch own.parent {
	case nil:
		return wire.NoSupplier
	case &own.tree.root:
		return wire.ServerSupplier
	default:
		return own.parent.member.id
	}
}

func (own *node) isOnServer() bool { return own.parent == &own.tree.root }

// isNeeded reports whether the member plays or relays the stripe.
func (own *node) isNeeded() bool {
	return own.member.neededStripes.Contains(own.tree.index) || own.quota > 0 || len(own.children) > 0 || own.reportedWeight > 0
}

// isInSubtree reports whether the node is ancestor or below it.
func (own *node) isInSubtree(ancestor *node) bool {
	for ; own != nil; own = own.parent {
		if own == ancestor {
			return true
		}
	}
	return false
}

// getForwardingLag returns the predicted time from the node's receipt until a chunk has left its uplink.
func (own *node) getForwardingLag() time.Duration {
	if own.member == nil {
		return serverAccessDelay
	}
	rate, delay := own.member.uplinkRate, own.member.accessDelay
	if own.member.isInMeshedSite() {
		rate, delay = own.member.getSiteRate(), own.member.getSiteDelay()
	}
	return delay + hopPenalty + time.Duration(own.quota)*meanWaitBytes*time.Second/time.Duration(max(rate, 10_000))
}

// getOutputLag returns the predicted time from the server until the node has passed a chunk on.
func (own *node) getOutputLag() time.Duration { return own.lag + own.getForwardingLag() }

// getReach returns the largest output lag of a relay in the subtree, relative to the output of the
// node's parent. It is 0 for a subtree without relays.
func (own *node) getReach() time.Duration {
	if own.quota == 0 {
		return 0
	}
	var deepest time.Duration
	for _, child := range own.children {
		deepest = max(deepest, child.getReach())
	}
	if own.member.isInMeshedSite() {
		return own.member.getSiteDelay() + own.getForwardingLag() + deepest
	}
	return own.member.accessDelay + own.getForwardingLag() + deepest
}

// updateLags recomputes the lag of the subtree.
func (own *node) updateLags() {
	switch {
	case own.parent == nil || own.parent.lag >= detachedLag:
		own.lag = detachedLag
	case own.isLocal:
		own.lag = own.parent.lag + localHopLag
	case own.member.site != nil && !own.isEntry():
		own.lag = own.parent.getOutputLag() + own.member.getSiteDelay()
	default:
		own.lag = own.parent.getOutputLag() + own.member.accessDelay
	}
	own.updateSets()
	for _, child := range own.children {
		child.updateLags()
	}
}

func (own *node) updateSets() {
	if own.member == nil {
		return
	}
	isRelay := own.quota > 0
	own.setMembership(relaySet, isRelay)
	own.setMembership(openRelaySet, isRelay && own.member.profile.Reachability == wire.Open)
	own.setMembership(vacantSet, own.remoteCount < own.quota && own.lag < detachedLag)
	own.setMembership(seedSet, isRelay && own.isOnServer())
	own.setMembership(siteSeedSet, !isRelay && own.isOnServer() && own.getExpectedWeight() > 1)
}

// getSets returns the sets in which those who can reach the node look for it.
func (own *node) getSets() *nodeSets {
	if own.member.isInMeshedSite() {
		return &own.member.site.sets[own.tree.index]
	}
	return &own.tree.sets
}

func (own *node) setMembership(setIndex int, isMember bool) {
	set, position := &own.getSets()[setIndex], own.setIndices[setIndex]
	if setIndex >= seedSet {
		set = &own.tree.sets[setIndex] // These also measure what the seeds cost.
	}
	switch {
	case isMember && position < 0:
		own.setIndices[setIndex], *set = int32(len(*set)), append(*set, own)
	case !isMember && position >= 0:
		last := (*set)[len(*set)-1]
		(*set)[position], last.setIndices[setIndex] = last, position
		(*set)[len(*set)-1] = nil
		*set, own.setIndices[setIndex] = (*set)[:len(*set)-1], -1
	}
}

// attachNode makes parent the supplier of own, which may have another one.
func (topology *topology) attachNode(own, parent *node) {
	topology.unlinkNode(own)
	own.parent, own.childIndex, own.isAdopting = parent, int32(len(parent.children)), false
	own.attachTime, own.decision = topology.now, allocator.Decision{}
	own.isLocal = parent.member != nil && own.member.sharesLAN(parent.member)
	parent.children = append(parent.children, own)
	own.accountForLink(1)
	own.updateLags()
	topology.markChanged(own.member)
}

// detachNode leaves own, with its subtree, without a supplier.
func (topology *topology) detachNode(own *node) {
	topology.unlinkNode(own)
	own.updateLags()
	topology.markChanged(own.member)
}

func (topology *topology) unlinkNode(own *node) {
	parent := own.parent
	if parent == nil {
		return
	}
	last := parent.children[len(parent.children)-1]
	parent.children[own.childIndex], last.childIndex = last, own.childIndex
	parent.children[len(parent.children)-1] = nil
	parent.children = parent.children[:len(parent.children)-1]
	own.accountForLink(-1)
	own.parent, own.isLocal = nil, false
}

// accountForLink adds the link to the node's parent to all derived counts, or removes it if sign is -1.
func (own *node) accountForLink(sign int32) {
	if own.isEntry() {
		own.member.site.entryCounts[own.tree.index] += sign
	}
	if own.isOnServer() {
		own.member.serverStripes ^= stripe.GetMask(own.tree.index)
	} else if own.parent.member != nil && !own.isLocal {
		own.parent.remoteCount += int16(sign)
		own.parent.updateSets()
	}
	for ancestor := own.parent; ancestor != nil; ancestor = ancestor.parent {
		ancestor.weight += sign * own.weight
	}
}

// orphanNode detaches own and schedules it for a new supplier.
func (topology *topology) orphanNode(own *node) {
	topology.detachNode(own)
	topology.enqueueNode(own)
}
