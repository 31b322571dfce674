package attendee

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

const selectorTick, selectorStart = 20 * time.Millisecond, clock.Instant(time.Hour)

// runSelector ticks selector from start to end after selectorStart. It returns what was asked and decided, with the time of each.
func runSelector(selector *serverSelector, needs searchNeeds, start, end time.Duration) (events []string) {
	for elapsed := start; elapsed < end; elapsed += selectorTick {
		now := selectorStart.Add(elapsed)
		if state := selector.selectState(now, &needs); state != selector.state {
			selector.enterState(now, state, []uint8{4, 0, 1, 2, 3, 5})
		}
		if due := selector.takeDueServers(now, &needs); len(due) > 0 {
			events = append(events, fmt.Sprintf("%v ask %d", elapsed, due))
		}
		if server, isFound := selector.takeAdmittingServer(now, needs.linkedServers); isFound {
			events = append(events, fmt.Sprint(elapsed, " dial ", server))
		}
		if selector.isRegionLost(now, &needs) {
			return append(events, fmt.Sprint(elapsed, " lost"))
		}
	}
	return events
}

func TestSelectorAsksServersByRankAndLeavesOnlyASilentRegion(t *testing.T) {
	scan := searchNeeds{needsScan: true, scanStep: 200 * time.Millisecond, linkedServers: deployment.NewServerSet(4, 2)}
	verification := scan
	verification.isSilent, verification.canVerify = true, true
	verification.verifyInterval, verification.verifyTimeout, verification.queueTimeout = 2*time.Second, 800*time.Millisecond, 2*time.Second
	const askAll = " ask [4 0 1 2 3 5]"
	for name, test := range map[string]struct {
		needs searchNeeds
		// The answers arrive after 100 ms.
		admittingServers, refusingServers []uint8
		expected                          []string
	}{
		"one scan":          {scan, nil, nil, []string{"200ms ask [1]", "400ms ask [3 5]"}},
		"no answer":         {verification, nil, nil, []string{"0s" + askAll, "800ms lost"}},
		"all refuse":        {verification, nil, []uint8{0, 1, 2, 3, 4, 5}, []string{"0s" + askAll, "100ms lost"}},
		"one is silent":     {verification, nil, []uint8{0, 1, 2, 3, 4}, []string{"0s" + askAll, "800ms lost"}},
		"best rank":         {verification, []uint8{3, 0}, nil, []string{"0s" + askAll, "220ms dial 0", "2.1s" + askAll, "2.9s lost"}},
		"dial stays queued": {verification, []uint8{0, 2}, nil, []string{"0s" + askAll, "220ms dial 2", "2.1s" + askAll, "2.9s lost"}},
	} {
		const answerDelay = 100 * time.Millisecond
		var selector serverSelector
		events := runSelector(&selector, test.needs, 0, answerDelay)
		for _, server := range test.admittingServers {
			selector.noteAdmitting(selectorStart.Add(answerDelay), server)
		}
		selector.refusingServers = deployment.NewServerSet(test.refusingServers...)
		if events = append(events, runSelector(&selector, test.needs, answerDelay, 10*time.Second)...); !slices.Equal(events, test.expected) {
			t.Errorf("%s: the events are %q, expected %q", name, events, test.expected)
		}
	}
}

func TestRankingHasNoVacantServerAndTheOwnRegionLast(t *testing.T) {
	const first = deployment.FirstFallbackIndex
	region := &deployment.Region{Servers: make([]deployment.Server, first+2)}
	for index := range first {
		region.Servers[index].IsVacant = index == 0 || index > 4
	}
	for primary, expected := range map[uint8][]uint8{2: {2, 2, 4, 1, 3}, first + 1: {first + 1, first + 1, first, 1, 2, 3, 4}} {
		cells := cellSelector{region: region, assignment: wire.Assignment{Primary: wire.CellID{Server: primary}}}
		if ranked := cells.rankServers(4); !slices.Equal(ranked, expected) {
			t.Errorf("the ranking with primary %d and signer 4 is %v, expected %v", primary, ranked, expected)
		}
	}
}
