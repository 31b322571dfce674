package ingest_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

func TestRetiredServerThatStillRunsSavesNothing(t *testing.T) {
	runOnThreeServers := func(retiredIndex int) func(t *testing.T) {
		return func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(1))
			publisher, updated := cluster.speakers[1], *cluster.deployment
			updated.Regions = slices.Clone(updated.Regions)
			updated.Regions[0].Servers = slices.Clone(updated.Regions[0].Servers)
			updated.Regions[0].Servers[retiredIndex] = deployment.Server{IsVacant: true}
			publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetDeployment(now, &updated) })
			start := cluster.Now + time.Second
			cluster.RunFor(5 * time.Second)
			cluster.checkCompleteDelivery(cluster.servers, 1, start)
			cluster.checkSaved()

			cluster.servers[(retiredIndex+1)%3].cutPower()
			cluster.RunFor(time.Second)
			savedCount := publisher.getStatus().Recording.SavedChunkCount
			cluster.RunFor(5 * time.Second)
			if status := publisher.getStatus(); status.Recording.SavedChunkCount != savedCount || status.ConnectedServerCount != 1 {
				t.Errorf("%d more chunks are saved with %d servers, expected 0 with 1", status.Recording.SavedChunkCount-savedCount, status.ConnectedServerCount)
			}
		}
	}
	for index, name := range []string{"first", "second", "third"} { // One of them is the forwarder.
		t.Run(name, runOnThreeServers(index))
	}
}
