package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/link"
)

// This is TestServerStaysReadyIfTheUplinksOfBothSiblingsAreCongested on seeds whose queues drop the packets of both at once.
func TestServerIsNotIsolatedByTheCongestedUplinksOfItsSiblings(t *testing.T) {
	const stepDuration = 10 * time.Millisecond
	for _, seed := range []uint64{33, 41, 54, 55} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.regionCount, config.seed = 1, seed
			cluster, access := startMeeting(t, config), link.GetServerAccess()
			access.Uplink, access.CrossTraffic, access.Queue = 10e6, 10.5e6, 700*time.Millisecond
			healthy := cluster.getServer(0, 0)
			for _, sibling := range cluster.getOtherServers(healthy) {
				sibling.link.SetAccess(cluster.Now, access)
			}
			var isolatedDuration time.Duration
			for end := cluster.Now + 30*time.Second; cluster.Now < end; cluster.RunFor(stepDuration) {
				switch status := healthy.getStatus(); status.Availability {
				case ingest.Available:
				case ingest.Isolated:
					isolatedDuration += stepDuration
				default:
					t.Fatalf("the healthy server is unavailable at %v, expected it to be ready: %s", cluster.Now, status.UnreadyReason)
				}
			}
			if isolatedDuration > 0 {
				t.Errorf("the healthy server is isolated for %v, expected 0s", isolatedDuration)
			}
		})
	}
}
