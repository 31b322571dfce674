package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/link"
)

func TestRestartDuringALastingOneWayDelayKeepsTheRegionClock(t *testing.T) {
	cluster, access := newCluster(t, getSingleRegionConfig(1)), link.GetServerAccess()
	access.Uplink, access.CrossTraffic, access.Queue = 20e6, 22e6, 200*time.Millisecond
	cluster.RunFor(startupTime)
	restarted := cluster.servers[0]
	expected := restarted.getStatus().Clock.ID
	restarted.killProcess()
	restarted.link.SetAccess(cluster.Now, access)
	cluster.RunFor(startupTime)
	cluster.startServer(restarted)
	cluster.RunFor(40 * time.Second)
	restarted.link.SetAccess(cluster.Now, link.GetServerAccess())
	cluster.RunFor(2 * startupTime)
	for _, server := range cluster.servers {
		if actual := server.getStatus().Clock.ID; actual != expected {
			t.Errorf("server %v has the clock ID %d, expected %d", server.id, actual, expected)
		}
	}
}

func TestServerWithoutSpeakersStaysReadyIfItsSiblingsShareAQueueTowardIt(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(1))
	cluster.RunFor(2 * startupTime)
	cluster.checkAllReady(time.Second)
	cluster.t = knownbug.ExpectFailure(t, "n-routes2", `server \{0 0\} is not ready: congested`)
	cluster.delayPacketsFromOtherServers(cluster.getServer(0, 0), 300*time.Millisecond)
	cluster.checkAllReady(30 * time.Second)
}
