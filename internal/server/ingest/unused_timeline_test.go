package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

func TestServerThatWasNeverReadyDoesNotReplaceTheRegionClock(t *testing.T) {
	config := getSingleSpeakerConfig()
	config.regionCount = 1
	cluster := startMeeting(t, config)
	isolated := cluster.getServer(0, 2)
	others := cluster.getOtherServers(isolated)
	for _, server := range cluster.servers {
		server.killProcess()
	}
	cluster.startServer(isolated)
	isolated.link.SetBlocked(true, true)
	cluster.RunFor(3 * time.Second)
	cluster.config.startPolicy = control.SkipCatchUp // As after a reload.
	for _, server := range others {
		cluster.startServer(server)
	}
	cluster.RunFor(15 * time.Second)
	expectedID := others[0].getStatus().Clock.ID
	isolated.link.SetBlocked(false, false)
	cluster.RunFor(5 * time.Second)
	for _, server := range cluster.servers {
		if id := server.getStatus().Clock.ID; id != expectedID {
			t.Errorf("server %v has the clock %d, expected %d", server.id, id, expectedID)
		}
	}
}
