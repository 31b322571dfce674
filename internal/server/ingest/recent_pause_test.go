package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestRecentPauseHasItsLengthUntilQueuedRequestsAreRead(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	server := cluster.servers[0]
	checkPause := func(expected time.Duration) {
		t.Helper()
		server.process.runTask(func(now clock.Instant) {
			if actual := server.machine.GetRecentPause(now); (actual - expected).Abs() > 50*time.Millisecond {
				t.Errorf("the recent pause at %v is %v, expected %v", cluster.Now, actual, expected)
			}
		})
	}
	for _, pause := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
		checkPause(0)
		server.setPaused(true)
		cluster.RunFor(pause)
		server.setPaused(false)
		checkPause(pause)
		cluster.RunFor(900 * time.Millisecond)
		checkPause(pause)
		cluster.RunFor(5 * time.Second)
	}
}
