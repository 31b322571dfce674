package tracker

import (
	"iter"
	"math/rand/v2"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

// topology holds the members of a cell and one tree per stripe, and keeps all counts that derive from them. It decides nothing.
type topology struct {
	settings settings.Mesh
	layout   stripe.Layout
	random   *rand.Rand
	// now is the time of the event in progress.
	now clock.Instant

	members    []*Member
	memberByID map[wire.PeerID]*Member
	trees      []tree
	// hasSeenPage spares a meeting of agents the search for open pages.
	hasSeenPage bool
	// levelCounts counts admitted members by reachability and level; limitedCounts only those that the tracker,
	// not their own link, holds at that level.
	levelCounts, limitedCounts [wire.Blocked + 1][stripe.LevelCount]int
	waitingCount               int
	excerptSavings             excerptSavings
	// measuredSeconds counts the calls of updateCosts.
	measuredSeconds int

	// pending holds the nodes that need a supplier, and changed the members that need directives.
	pending []*node
	changed []*Member
}

func newTopology(config settings.Settings, random *rand.Rand) *topology {
	layout := config.GetStripeLayout()
	trees := make([]tree, layout.GetCount())
	for index := range trees {
		trees[index].initializeStripe(index, layout, config.Speaker)
	}
	return &topology{settings: config.Mesh, random: random, layout: layout, trees: trees, memberByID: map[wire.PeerID]*Member{}}
}

// canReceive reports whether the member's downlink has room for the stripe at index. Below the full level it has none
// for a stripe that the member would only relay.
func (topology *topology) canReceive(member *Member, index int) bool {
	level := min(member.maxLevel, member.getSiteLevelLimit(topology.now))
	return level == stripe.FullLevel || topology.layout.GetLevelStripes(level).Contains(index)
}

func (topology *topology) countLevel(member *Member, sign int) {
	if member.isWaiting {
		topology.waitingCount += sign
		return
	}
	topology.levelCounts[member.profile.Reachability][member.level] += sign
	if member.level < member.maxLevel {
		topology.limitedCounts[member.profile.Reachability][member.level] += sign
	}
}

// isNew reports whether own should wait for a relay instead of loading a busy server.
func (topology *topology) isNew(own *node) bool {
	start := own.member.admissionTime
	if own.tree.index == stripe.Base {
		start = own.member.joinTime
	}
	return topology.now.Sub(start) < joinTimeout && own.member.profile.Reachability != wire.Blocked
}

// insertMember adds a member without suppliers, which countLevel has yet to count.
func (topology *topology) insertMember(owner any, profile Profile) *Member {
	member := &Member{
		Owner: owner, id: wire.GetPeerID(profile.Key), profile: profile, nodes: make([]node, len(topology.trees)),
		joinTime: topology.now, admissionTime: topology.now, accessDelay: defaultAccessDelay, index: len(topology.members), promotionHold: minPromotionHold,
	}
	for index := range member.nodes {
		member.nodes[index] = newNode(member, &topology.trees[index])
	}
	topology.members, topology.memberByID[member.id] = append(topology.members, member), member
	member.joinReachability, member.firstAdmission = profile.Reachability, clock.Never
	topology.hasSeenPage = topology.hasSeenPage || profile.IsPage
	return member
}

// deleteMember requires that the member has no supplier and no children.
func (topology *topology) deleteMember(member *Member) {
	last := topology.members[len(topology.members)-1]
	topology.members[member.index], last.index = last, member.index
	topology.members[len(topology.members)-1] = nil
	topology.members = topology.members[:len(topology.members)-1]
	delete(topology.memberByID, member.id)
}

// getVisitCount returns the number of members that one tick reconsiders.
func (topology *topology) getVisitCount() int {
	return max(len(topology.members)*int(TickInterval)/int(visitInterval)+1, minVisitCount)
}

// sampleNodes yields all of nodes, or sampleCount consecutive ones from a random index.
func (topology *topology) sampleNodes(nodes []*node) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		start := 0
		if len(nodes) > sampleCount {
			start = topology.random.IntN(len(nodes))
		}
		for offset := range min(len(nodes), sampleCount) {
			if !yield(nodes[(start+offset)%len(nodes)]) {
				return
			}
		}
	}
}

func (topology *topology) getLevelCount(level stripe.Level) int {
	count := 0
	for _, counts := range topology.levelCounts {
		count += counts[level]
	}
	return count
}

func (topology *topology) enqueueNode(orphan *node) {
	if !orphan.isPending {
		orphan.isPending, topology.pending = true, append(topology.pending, orphan)
	}
}

func (topology *topology) markChanged(member *Member) {
	if !member.isChanged {
		member.isChanged, topology.changed = true, append(topology.changed, member)
	}
}
