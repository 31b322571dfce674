package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

func TestRestartedSpeakerKeepsARestrictionThatItsFallbackRegionLacks(t *testing.T) {
	for _, restriction := range []control.Action{muteFirstSpeaker, moveBackstage, endMeeting} {
		t.Run(fmt.Sprint(restriction.Kind), func(t *testing.T) {
			config := getDefaultConfig()
			config.speakerRegions = []int{0}
			cluster := newCluster(t, config)
			cluster.deployment.Regions[0].FallbackRegion = cluster.deployment.Regions[1].Name
			cluster.startSpeakers()
			cluster.RunFor(3 * time.Second)
			cluster.setPartitioned(true)
			cluster.command(0, restriction, 2*time.Second)
			for _, server := range cluster.servers[:config.serverCount] {
				server.killProcess()
			}
			cluster.setPartitioned(false)
			start, publisher := cluster.Now, cluster.speakers[1]
			for range 2 {
				publisher.killProcess()
				publisher.startProgram()
				cluster.RunFor(10 * time.Second)
				if status := publisher.getStatus(); status.ConnectedServerCount == 0 {
					t.Fatalf("the speaker's status is %+v, expected a connection to the fallback region", status)
				}
			}
			cluster.checkNothingAnnounced(1, start, cluster.Now, media.Audio)
			cluster.traffic.publishedBytes[1] = cluster.traffic.publishedBytes[0] // Each region has forwarded the speaker.
		})
	}
}
