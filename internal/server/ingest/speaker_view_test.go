package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

// The delays span one ping interval, so that a ping arrives between the commit of the entry and the server's next tick.
func TestSpeakerViewBecomesLiveAtAnyPingTiming(t *testing.T) {
	for delay := time.Duration(0); delay < 30*time.Millisecond; delay += time.Millisecond {
		t.Run(fmt.Sprint("delay of ", delay), func(t *testing.T) {
			config := getSingleRegionConfig(3)
			config.startLive, config.serverCount = false, 1 // The completion of the disk write commits the entry.
			cluster := startMeeting(t, config)
			cluster.RunFor(delay)
			cluster.applyActions(cluster.getServer(0, 0), goLive)
			cluster.RunFor(time.Second)
			for _, publisher := range cluster.speakers[1:] {
				if actual := publisher.getStatus().View.Phase; actual != control.Live {
					t.Errorf("View.Phase of speaker %d is %v, expected %v", publisher.id, actual, control.Live)
				}
			}
		})
	}
}
