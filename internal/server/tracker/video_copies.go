package tracker

import (
	"cmp"
	"slices"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// VideoCopy is one stripe of video that the server sends to Member.
type VideoCopy struct {
	Member *Member
	Index  int
	// Rate is its cost in bytes per second, and Weight the number of members that play it.
	Rate, Weight int
	// Group is equal for the copies of which their members need all to decode any.
	Group int
}

// AppendVideoCopies appends the planned video of the server to copies, from the highest Weight, and with each Group in sequence.
//
// The trees of a class's stripes divide the members differently, so a part of their seeds would give few members whole frames. All
// seeds that supply remote members with a class therefore form one Group with their mean weight. The copies of a site form another.
func (tracker *Tracker) AppendVideoCopies(copies []VideoCopy) []VideoCopy {
	type groupKey struct {
		class  stripe.Level
		site   *site
		member *Member
	}
	type groupSum struct{ weight, count int }
	groups, sums, start := map[groupKey]int{}, []groupSum{}, len(copies)
	for index := stripe.Fallback; index < len(tracker.topology.trees); index++ {
		owner := &tracker.topology.trees[index]
		for _, child := range owner.root.children {
			key, weight := groupKey{class: owner.class}, child.member.EstimateWeight(index)
			switch isSplit := tracker.topology.isClassSplit(index); {
			case !isSplit || weight == 1:
				key.member = child.member
			case child.remoteCount == 0 && child.member.HasSiteNeighbor():
				key.site = child.member.site
			}
			group, isKnown := groups[key]
			if !isKnown {
				group, groups[key], sums = len(sums), len(sums), append(sums, groupSum{})
			}
			sums[group].weight, sums[group].count = sums[group].weight+weight, sums[group].count+1
			copies = append(copies, VideoCopy{Member: child.member, Index: index, Rate: owner.cost, Group: group})
		}
	}
	for index := start; index < len(copies); index++ {
		sum := sums[copies[index].Group]
		copies[index].Weight = sum.weight / sum.count
	}
	slices.SortStableFunc(copies[start:], func(left, right VideoCopy) int {
		return cmp.Or(cmp.Compare(right.Weight, left.Weight), cmp.Compare(left.Group, right.Group))
	})
	return copies
}

// isClassSplit reports whether the class of the stripe at index has another stripe.
func (topology *topology) isClassSplit(index int) bool {
	class := topology.trees[index].class
	return topology.trees[index-1].class == class || index+1 < len(topology.trees) && topology.trees[index+1].class == class
}

// FindSeed returns the member through which the server supplies this one with the stripe at index, or nil if there is no such path.
func (member *Member) FindSeed(index int) *Member {
	own := &member.nodes[index]
	for own != nil && !own.isOnServer() {
		own = own.parent
	}
	if own == nil {
		return nil
	}
	return own.member
}
