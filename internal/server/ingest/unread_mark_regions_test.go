package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/recording/history"
)

// The fallback region gets the speaker's records and none of its chunks.
func TestRecordThatOnlyTheFallbackRegionGotKeepsTheOwnRegionsBackupUnverified(t *testing.T) {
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
	cluster.checkBackupStatus(0, archive.Unverified)
	cluster.checkGaps(history.OpenRecord)
	publisher.restartWithFiles(intact)
	cluster.checkBackupStatus(config.serverCount, archive.Complete)
	cluster.acceptGaps(history.Crash)
	cluster.checkBackupStatus(0, archive.Complete)
}
