package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

func TestRestartDuringALatencySpikeKeepsTheRegionClock(t *testing.T) {
	symmetric, asymmetric := link.GetServerAccess(), link.GetServerAccess()
	symmetric.Delay = 200 * time.Millisecond
	asymmetric.Uplink, asymmetric.CrossTraffic, asymmetric.Queue = 20e6, 22e6, 200*time.Millisecond
	for name, access := range map[string]link.Access{"symmetric": symmetric, "asymmetric": asymmetric} {
		for index := range 30 {
			duration := 700*time.Millisecond + time.Duration(index)*70*time.Millisecond
			t.Run(fmt.Sprintf("%s for %v", name, duration), func(t *testing.T) {
				cluster := newCluster(t, getSingleRegionConfig(1))
				cluster.RunFor(startupTime)
				server := cluster.servers[index%len(cluster.servers)]
				expected := server.getStatus().Clock.ID
				server.killProcess()
				server.link.SetAccess(cluster.Now, access)
				cluster.RunFor(startupTime)
				cluster.startServer(server)
				cluster.RunFor(duration)
				server.link.SetAccess(cluster.Now, link.GetServerAccess())
				cluster.RunFor(startupTime)
				for _, server := range cluster.servers {
					if actual := server.getStatus().Clock.ID; actual != expected {
						t.Errorf("server %v has the clock ID %d, expected %d", server.id, actual, expected)
					}
				}
			})
		}
	}
}
