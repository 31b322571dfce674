package backbone_test

import (
	"testing"
	"time"
)

// stallPattern stalls a server for duration in every interval. The zero value never stalls.
type stallPattern struct{ interval, duration time.Duration }

// startStalls applies *pattern to server, and follows its changes.
func (network *network) startStalls(server *testServer, pattern *stallPattern) {
	nextStart := network.Now
	network.repeat(10*time.Millisecond, func() {
		if pattern.interval > 0 && network.Now >= nextStart {
			server.stallEnd, nextStart = network.Now.Add(pattern.duration), network.Now.Add(pattern.interval)
		}
	})
}

// checkWithdrawals requires for duration that exactly the servers of region 0 for which expected is true have withdrawn.
func (network *network) checkWithdrawals(duration time.Duration, expected [serverCount]bool) {
	network.t.Helper()
	for end := network.Now.Add(duration); network.Now < end; network.RunFor(10 * time.Millisecond) {
		for index, server := range network.getRegion(0) {
			if actual := server.links.IsCongested(); actual != expected[index] {
				network.t.Fatalf("at %v, IsCongested of server %d is %t, expected %t", network.Now, index, actual, expected[index])
			}
		}
	}
}

var frequentStalls = stallPattern{time.Second, 80 * time.Millisecond}

func TestServerWithdrawsOnlyIfItStallsMuchMoreOftenThanAllSiblings(t *testing.T) {
	rareStalls := stallPattern{15 * time.Second, 80 * time.Millisecond}
	for name, test := range map[string]struct {
		patterns    [serverCount]stallPattern
		isWithdrawn bool
	}{
		"it alone stalls":              {[serverCount]stallPattern{frequentStalls}, true},
		"its stalls exceed a timeout":  {[serverCount]stallPattern{{2 * time.Second, 900 * time.Millisecond}}, true},
		"the siblings stall rarely":    {[serverCount]stallPattern{frequentStalls, rareStalls, rareStalls}, true},
		"it stalls rarely":             {[serverCount]stallPattern{rareStalls}, false},
		"its stalls are short":         {[serverCount]stallPattern{{100 * time.Millisecond, 30 * time.Millisecond}}, false},
		"it has one long pause":        {[serverCount]stallPattern{{time.Hour, 10 * time.Second}}, false},
		"one sibling stalls as often":  {[serverCount]stallPattern{frequentStalls, frequentStalls}, false},
		"the siblings stall half that": {[serverCount]stallPattern{{500 * time.Millisecond, 80 * time.Millisecond}, frequentStalls, frequentStalls}, false},
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t, 1, 0)
			for index := range test.patterns {
				network.startStalls(network.servers[index], &test.patterns[index])
			}
			if test.isWithdrawn {
				network.RunFor(30 * time.Second)
			}
			network.checkWithdrawals(time.Minute, [serverCount]bool{test.isWithdrawn})
		})
	}
}

func TestNoServerWithdrawsIfAllStallAtRandomAndEquallyOften(t *testing.T) {
	const meanInterval = 20 * time.Second // Chance sets the counts furthest apart at about this rate.
	network := startNetwork(t, 1, 0)
	for _, server := range network.servers {
		network.repeat(time.Second, func() {
			if network.random.Float64() < 1/meanInterval.Seconds() {
				server.stallEnd = network.Now.Add(frequentStalls.duration)
			}
		})
	}
	network.checkWithdrawals(time.Hour, [serverCount]bool{})
}

// startWithdrawal returns a region whose server 0 has withdrawn, and the stalls of each server.
func startWithdrawal(t *testing.T) (*network, *[serverCount]stallPattern) {
	network, patterns := startNetwork(t, 1, 0), &[serverCount]stallPattern{frequentStalls}
	for index := range patterns {
		network.startStalls(network.servers[index], &patterns[index])
	}
	network.RunFor(8 * time.Second)
	network.checkWithdrawals(time.Second, [serverCount]bool{true})
	return network, patterns
}

func TestStallingServerReturnsWhenItsStallsEnd(t *testing.T) {
	network, patterns := startWithdrawal(t)
	patterns[0] = stallPattern{}
	network.checkWithdrawals(15*time.Second, [serverCount]bool{true})
	network.RunFor(15 * time.Second)
	network.checkWithdrawals(time.Minute, [serverCount]bool{})
}

func TestStallingServerReturnsWhenASiblingFails(t *testing.T) {
	network, _ := startWithdrawal(t)
	network.servers[1].stallEnd = network.Now.Add(time.Hour)
	network.RunFor(time.Second)
	network.checkWithdrawals(time.Minute, [serverCount]bool{})
}

func TestStallsThatFollowTheAttendeesDoNotMoveThemAgainAtOnce(t *testing.T) {
	network, patterns := startWithdrawal(t)
	patterns[0], patterns[1] = stallPattern{}, frequentStalls
	network.RunFor(3 * time.Second)
	network.checkWithdrawals(25*time.Second, [serverCount]bool{})
}
