package tracker

import (
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// StripeTopology describes the tree of one stripe.
type StripeTopology struct {
	// Cost is the planned wire rate of one copy in bytes per second.
	Cost int
	// SeedCount is the part of ServerCount that relays.
	ServerCount, SeedCount, RelayCount int
	// DepthCounts[n] is the number of members that have n attendees outside their site above them. The
	// last element includes deeper ones.
	DepthCounts [5]int
	MaxLag      time.Duration
}

// Topology describes a cell's plan.
type Topology struct {
	LevelCounts [stripe.LevelCount]int
	// UtilizationPercent is the share of an uplink that may be booked.
	UtilizationPercent int
	Stripes            []StripeTopology
}

// GetTopology takes time in proportion to the number of members.
func (tracker *Tracker) GetTopology() Topology {
	summary := Topology{UtilizationPercent: int(100 * tracker.capacity.utilization.current), Stripes: make([]StripeTopology, len(tracker.topology.trees))}
	for level := range summary.LevelCounts {
		summary.LevelCounts[level] = tracker.topology.getLevelCount(stripe.Level(level))
	}
	for index := range tracker.topology.trees {
		owner := &tracker.topology.trees[index]
		summary.Stripes[index] = StripeTopology{Cost: owner.cost, ServerCount: len(owner.root.children), SeedCount: len(owner.sets[seedSet]), RelayCount: len(owner.sets[relaySet])}
		summary.Stripes[index].addChildren(&owner.root, -1)
	}
	return summary
}

func (summary *StripeTopology) addChildren(parent *node, parentDepth int) {
	for _, child := range parent.children {
		depth := parentDepth
		if !child.isLocal {
			depth++
		}
		summary.DepthCounts[min(depth, len(summary.DepthCounts)-1)]++
		summary.MaxLag = max(summary.MaxLag, child.lag.Round(time.Millisecond))
		summary.addChildren(child, depth)
	}
}
