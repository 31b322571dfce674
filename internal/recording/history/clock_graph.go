package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// farPast and farFuture are the bounds of a time about which nothing is known.
	farPast, farFuture = clock.Instant(-math.MaxInt64), clock.Never
)

// interval contains the time that some clock showed at an event.
type interval struct{ earliest, latest clock.Instant }

var unknownInterval = interval{farPast, farFuture}

// ordering says that one clock showed from no later than another showed to.
type ordering struct{ from, to clock.Instant }

// getLatest returns the most that the second clock can have shown when the first showed instant.
func (known ordering) getLatest(instant clock.Instant) clock.Instant {
	elapsed := instant.Sub(known.from)
	return known.to.Add(elapsed + elapsed.Abs()/clock.DriftDivisor)
}

// edge has the orderings from one clock to target, sorted by from. None is implied by another.
type edge struct {
	target    ClockID
	orderings []ordering
}

func newEdge(target ClockID, orderings []ordering) edge {
	slices.SortFunc(orderings, func(left, right ordering) int {
		return cmp.Or(cmp.Compare(left.from, right.from), cmp.Compare(left.to, right.to))
	})
	var kept []ordering
	for _, next := range orderings {
		for len(kept) > 0 && next.getLatest(kept[len(kept)-1].from) <= kept[len(kept)-1].to {
			kept = kept[:len(kept)-1]
		}
		if len(kept) == 0 || next.to < kept[len(kept)-1].getLatest(next.from) {
			kept = append(kept, next)
		}
	}
	return edge{target: target, orderings: kept}
}

func (edge edge) getLatest(instant clock.Instant) clock.Instant {
	index, _ := slices.BinarySearchFunc(edge.orderings, instant, func(known ordering, instant clock.Instant) int {
		return cmp.Compare(known.from, instant)
	})
	return min(edge.orderings[max(index-1, 0)].getLatest(instant), edge.orderings[min(index, len(edge.orderings)-1)].getLatest(instant))
}

// upperBounds has each clock's outgoing edges.
type upperBounds map[ClockID][]edge

func newUpperBounds(orderings map[[2]ClockID][]ordering) upperBounds {
	bounds := make(upperBounds)
	comparePairs := func(left, right [2]ClockID) int { return slices.CompareFunc(left[:], right[:], compareClocks) }
	for _, pair := range slices.SortedFunc(maps.Keys(orderings), comparePairs) {
		bounds[pair[0]] = append(bounds[pair[0]], newEdge(pair[1], orderings[pair]))
	}
	return bounds
}

// path is a chain of edges that ends with the bound latest on clock.
type path struct {
	clock    ClockID
	latest   clock.Instant
	previous *path
}

func (last *path) hasClock(id ClockID) bool {
	for ; last != nil; last = last.previous {
		if last.clock == id {
			return true
		}
	}
	return false
}

// findLatest returns the tightest path to each reachable clock. No path visits a clock twice, so readings that
// contradict each other, as after a step of a clock, cannot tighten a bound without end.
func (bounds upperBounds) findLatest(origin ClockID, instant clock.Instant) map[ClockID]*path {
	best := map[ClockID]*path{origin: {clock: origin, latest: instant}}
	frontier := []*path{best[origin]}
	for len(frontier) > 0 {
		var extended []*path
		for _, last := range frontier {
			for _, next := range bounds[last.clock] {
				latest, known := next.getLatest(last.latest), best[next.target]
				if (known == nil || latest < known.latest) && !last.hasClock(next.target) {
					best[next.target] = &path{clock: next.target, latest: latest, previous: last}
					extended = append(extended, best[next.target])
				}
			}
		}
		frontier = slices.DeleteFunc(extended, func(candidate *path) bool { return best[candidate.clock] != candidate })
	}
	return best
}

// clockGraph translates an instant of one clock to bounds on every other. It uses causality and the limit on drift,
// and no calendar time. backward is forward with time reversed, so its upper bounds are negated lower bounds.
type clockGraph struct{ forward, backward upperBounds }

// clockOrderings is the input of a clockGraph, by pair of clocks.
type clockOrderings struct{ forward, backward map[[2]ClockID][]ordering }

// addOrdering states that first showed firstTime no later than second showed secondTime.
func (orderings clockOrderings) addOrdering(first ClockID, firstTime clock.Instant, second ClockID, secondTime clock.Instant) {
	pair, reversed := [2]ClockID{first, second}, [2]ClockID{second, first}
	orderings.forward[pair] = append(orderings.forward[pair], ordering{firstTime, secondTime})
	orderings.backward[reversed] = append(orderings.backward[reversed], ordering{-secondTime, -firstTime})
}

// addCausalOrder states that each entry was issued after its parents, which needs no note of either issuer.
func (orderings clockOrderings) addCausalOrder(entries []control.Entry) {
	stamps := map[control.EntryID]control.IssueStamp{}
	for _, entry := range entries {
		if !entry.IsVersion1 {
			stamps[entry.ID] = entry.Stamp
		}
	}
	for _, entry := range entries {
		for _, id := range entry.GetParentIDs() {
			if parent, isKnown := stamps[id]; isKnown && parent.Incarnation != entry.Stamp.Incarnation {
				orderings.addOrdering(GetServerClock(parent.Incarnation), parent.Time, GetServerClock(entry.Stamp.Incarnation), entry.Stamp.Time)
			}
		}
	}
}

func newClockGraph(observers []*observer, byEpoch observerMap, entries []control.Entry) clockGraph {
	orderings := clockOrderings{forward: map[[2]ClockID][]ordering{}, backward: map[[2]ClockID][]ordering{}}
	addOrdering := orderings.addOrdering
	orderings.addEpochLinks(observers)
	orderings.addServerBoots(observers)
	orderings.addCausalOrder(entries)
	for _, entry := range entries {
		for _, bound := range entry.ClockBounds {
			addOrdering(ClockID{Speaker: bound.Speaker, Epoch: bound.Epoch}, bound.Time, GetServerClock(entry.Stamp.Incarnation), entry.Stamp.Time)
		}
	}
	for _, author := range observers {
		for _, reading := range author.readings {
			addOrdering(reading.Clock, reading.RemoteTime, author.clock, reading.LocalTime.Add(reading.ErrorBound))
			addOrdering(author.clock, reading.LocalTime.Add(-reading.ErrorBound), reading.Clock, reading.RemoteTime)
		}
		for arrival := range author.arrivals {
			addOrdering(arrival.clock, arrival.issueTime, author.clock, arrival.localTime)
		}
	}
	orderings.addPredecessors(observers, byEpoch)
	return clockGraph{forward: newUpperBounds(orderings.forward), backward: newUpperBounds(orderings.backward)}
}

// addPredecessors states that each start of a server follows the notes of its predecessors, unless the other orderings show that
// it does not. A retired server can still run while a new one has its ID.
func (orderings clockOrderings) addPredecessors(observers []*observer, byEpoch observerMap) {
	measured := newUpperBounds(orderings.forward)
	for _, author := range observers {
		var latestStarts map[ClockID]*path
		for _, epoch := range author.predecessors {
			earlier := byEpoch[epoch]
			if earlier == nil || !earlier.hasClock || earlier.server != author.server {
				continue
			}
			if latestStarts == nil {
				latestStarts = measured.findLatest(author.clock, author.startTime)
			}
			if start := latestStarts[earlier.clock]; start == nil || start.latest >= earlier.lastNoteTime {
				orderings.addOrdering(earlier.clock, earlier.lastNoteTime, author.clock, author.startTime)
			}
		}
	}
}

// event is one instant with its bounds on every clock.
type event struct{ latest, negatedEarliest map[ClockID]*path }

func (graph clockGraph) placeEvent(origin ClockID, instant clock.Instant) event {
	return event{latest: graph.forward.findLatest(origin, instant), negatedEarliest: graph.backward.findLatest(origin, -instant)}
}

func (placed event) getInterval(id ClockID) interval {
	result := unknownInterval
	if found := placed.latest[id]; found != nil {
		result.latest = found.latest
	}
	if found := placed.negatedEarliest[id]; found != nil {
		result.earliest = -found.latest
	}
	return interval{earliest: min(result.earliest, result.latest), latest: max(result.earliest, result.latest)}
}

// toDuration converts an observer's instant to the type of anchors' times.
func toDuration(instant clock.Instant) time.Duration { return instant.Sub(0) }
