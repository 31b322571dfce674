package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
)

func TestSpoolThatIsReadInItsOwnRegionFinishesTheSpeakerInTheFallbackRegion(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0}
	cluster := newCluster(t, config)
	cluster.deployment.Regions[0].FallbackRegion = cluster.deployment.Regions[1].Name
	cluster.startSpeakers()
	cluster.RunFor(3 * time.Second)
	publisher, ownServers := cluster.speakers[1], cluster.servers[:config.serverCount]
	publisher.setOffline(true)
	cluster.RunFor(3 * time.Second)
	publisher.killProcess()
	intact := publisher.hideSpoolFiles(nil)
	for _, server := range ownServers {
		server.killProcess()
	}
	publisher.startIdleProgram(15 * time.Second)
	publisher.setOffline(true)
	for _, server := range ownServers {
		cluster.startServer(server)
	}
	cluster.RunFor(10 * time.Second)
	cluster.command(1, endMeeting, 4*time.Second)
	cluster.checkBackupStatus(config.serverCount, archive.Unverified)
	publisher.restartWithFiles(intact)
	cluster.checkBackupStatus(0, archive.Complete)
	cluster.checkBackupStatus(config.serverCount, archive.Complete)
}
