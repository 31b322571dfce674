package regionclock_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/server/regionclock"
)

func TestSlowFirstRoundTripOfAStartingServerFoundsNoTimeline(t *testing.T) {
	const startTime = clock.Instant(time.Hour)
	running := regionclock.Announcement{Region: clock.Region{ID: 7}}
	for _, slowDuration := range []time.Duration{500 * time.Millisecond, time.Minute} {
		keeper := regionclock.NewKeeper(startTime, node.Environment{Random: rand.New(rand.NewPCG(1, 2)), GetWallTime: time.Now}, 2, 3)
		for uptime := time.Duration(0); uptime < 2*time.Second; uptime += 20 * time.Millisecond {
			sibling := regionclock.Sibling{ErrorBound: time.Millisecond}
			if uptime < slowDuration {
				sibling.Offset, sibling.ErrorBound = 60*time.Millisecond, 60*time.Millisecond
			}
			keeper.HandleAnnouncement(startTime.Add(uptime), sibling, running)
			keeper.HandleTick(startTime.Add(uptime))
		}
		if actual := keeper.GetRegion().ID; actual != running.Region.ID {
			t.Errorf("with slow round trips for %v, the clock ID is %d, expected %d", slowDuration, actual, running.Region.ID)
		}
	}
}

// checkLateFirstSample delivers no announcement before firstSampleDelay, then one with an offset error of 75 ms, then accurate ones.
func checkLateFirstSample(t *testing.T, firstSampleDelay time.Duration) {
	t.Helper()
	const startTime = clock.Instant(time.Hour)
	running := regionclock.Announcement{Region: clock.Region{ID: 7}}
	keeper := regionclock.NewKeeper(startTime, node.Environment{Random: rand.New(rand.NewPCG(1, 2)), GetWallTime: time.Now}, 2, 3)
	sampleTime := startTime.Add(firstSampleDelay)
	keeper.HandleTick(sampleTime)
	keeper.HandleAnnouncement(sampleTime, regionclock.Sibling{Offset: 75 * time.Millisecond, ErrorBound: 76 * time.Millisecond}, running)
	keeper.HandleTick(sampleTime.Add(5 * time.Millisecond))
	keeper.HandleAnnouncement(sampleTime.Add(10*time.Millisecond), regionclock.Sibling{ErrorBound: time.Millisecond}, running)
	if actual := keeper.GetRegion(); actual != running.Region {
		t.Errorf("the region clock is %+v, expected %+v", actual, running.Region)
	}
}

func TestInaccurateFirstSampleAfterTheCreationDelayKeepsTheRegionClock(t *testing.T) {
	checkLateFirstSample(t, 800*time.Millisecond)
}

func TestInaccurateFirstSampleAfterTheAdoptionTimeoutKeepsTheRegionClock(t *testing.T) {
	checkLateFirstSample(t, 1300*time.Millisecond)
}

func TestUnconfirmedOffsetIsAdoptedAfterATimeout(t *testing.T) {
	const startTime = clock.Instant(time.Hour)
	running := regionclock.Announcement{Region: clock.Region{ID: 7}}
	for name, period := range map[string]time.Duration{"steady": 1, "sawtooth": 800 * time.Millisecond} {
		keeper := regionclock.NewKeeper(startTime, node.Environment{Random: rand.New(rand.NewPCG(1, 2)), GetWallTime: time.Now}, 2, 3)
		for uptime := time.Duration(0); uptime <= 4*time.Second; uptime += 20 * time.Millisecond {
			offset := 50*time.Millisecond + uptime%period/8
			keeper.HandleAnnouncement(startTime.Add(uptime), regionclock.Sibling{Offset: offset, ErrorBound: offset, IsAsymmetric: true}, running)
			keeper.HandleTick(startTime.Add(uptime))
		}
		if actual := keeper.GetRegion().ID; actual != running.Region.ID {
			t.Errorf("with a %s delay, the clock ID is %d after 4s, expected %d", name, actual, running.Region.ID)
		}
	}
}
