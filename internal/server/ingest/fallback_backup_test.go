package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
)

// The speaker's region is lost for a while. The speaker stops on air unless it sees the end.
func TestOnlyTheBackupOfASpeakersLastRegionAwaitsThatSpeaker(t *testing.T) {
	for _, test := range []struct {
		hasReturned, seesEnd          bool
		expectedOwn, expectedFallback archive.Status
	}{
		{true, true, archive.Complete, archive.Complete},
		{true, false, archive.Unverified, archive.Complete},
		{false, true, archive.Complete, archive.Complete},
		{false, false, archive.Complete, archive.Unverified},
	} {
		t.Run(fmt.Sprintf("hasReturned=%t,seesEnd=%t", test.hasReturned, test.seesEnd), func(t *testing.T) {
			config := getDefaultConfig()
			config.speakerRegions = []int{0}
			cluster := newCluster(t, config)
			cluster.deployment.Regions[0].FallbackRegion = cluster.deployment.Regions[1].Name
			cluster.startSpeakers()
			ownServers := cluster.servers[:config.serverCount]
			for _, server := range ownServers {
				server.killProcess()
			}
			startOwnServers := func() {
				for _, server := range ownServers {
					cluster.startServer(server)
				}
				cluster.RunFor(20 * time.Second)
			}
			cluster.RunFor(12 * time.Second)
			if test.hasReturned {
				startOwnServers()
			}
			if !test.seesEnd {
				cluster.speakers[1].killProcess()
			}
			cluster.command(1, endMeeting, 3*time.Second)
			if test.seesEnd {
				cluster.speakers[1].killProcess()
			}
			if !test.hasReturned {
				startOwnServers()
			}
			cluster.traffic.publishedBytes[1] = cluster.traffic.publishedBytes[0] // Each region has forwarded the speaker.
			cluster.checkBackupStatus(0, test.expectedOwn)
			cluster.checkBackupStatus(config.serverCount, test.expectedFallback)
		})
	}
}
