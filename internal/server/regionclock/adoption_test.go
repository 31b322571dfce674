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
