package ingest_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// No message of a session names a retirement. A speaker's agent or page learns of it at its next fetch of the deployment.
func TestSpeakerLeavesARetiredServerOnceTheOthersHaveReloaded(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	updated := *cluster.deployment
	updated.Regions = slices.Clone(updated.Regions)
	updated.Regions[0].Servers = slices.Clone(updated.Regions[0].Servers)
	updated.Regions[0].Servers[2] = deployment.Server{IsVacant: true}
	cluster.deployment = &updated
	for _, server := range cluster.servers[:2] {
		server.killProcess()
		cluster.startServer(server)
		cluster.RunFor(4 * time.Second)
	}
	count := cluster.speakers[1].getStatus().ConnectedServerCount
	if bug := knownbug.ExpectFailure(t, "n-retire1", "^the speaker sends to 3 servers,"); count != 2 {
		bug.Errorf("the speaker sends to %d servers, expected the 2 that are not retired", count)
	}
}
