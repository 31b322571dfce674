package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// The speaker's region is lost for a while. The speaker stops on air unless it sees the end.
func TestBackupsOfBothRegionsOfASpeakerAwaitItsRecord(t *testing.T) {
	for _, test := range []struct {
		hasReturned, seesEnd          bool
		expectedOwn, expectedFallback archive.Status
	}{
		{true, true, archive.Complete, archive.Complete},
		{true, false, archive.Unverified, archive.Unverified},
		{false, true, archive.Complete, archive.Complete},
		{false, false, archive.Unverified, archive.Unverified},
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

// startWithFallbackPeriod lets the speaker of the first region use the second one for a while, during which it calls interrupt.
func startWithFallbackPeriod(t *testing.T, interrupt func(cluster *cluster)) *cluster {
	config := getDefaultConfig()
	config.speakerRegions = []int{0}
	cluster := newCluster(t, config)
	cluster.deployment.Regions[0].FallbackRegion = cluster.deployment.Regions[1].Name
	cluster.startSpeakers()
	cluster.RunFor(3 * time.Second)
	for _, server := range cluster.servers[:config.serverCount] {
		server.killProcess()
	}
	cluster.RunFor(8 * time.Second)
	interrupt(cluster)
	for _, server := range cluster.servers[:config.serverCount] {
		cluster.startServer(server)
	}
	cluster.RunFor(20 * time.Second)
	cluster.command(1, endMeeting, 4*time.Second)
	cluster.speakers[1].killProcess()
	cluster.traffic.publishedBytes[1] = cluster.traffic.publishedBytes[0] // Each region has forwarded the speaker.
	return cluster
}

func TestBackupMissesTheLostPartOfAnEpochInTwoRegions(t *testing.T) {
	for lostRegion := range 2 {
		t.Run(fmt.Sprint("lostRegion=", lostRegion), func(t *testing.T) {
			cluster := startWithFallbackPeriod(t, func(*cluster) {})
			serverCount := cluster.config.serverCount
			cluster.checkBackupStatus(lostRegion*serverCount, archive.Complete)
			lostServers := cluster.servers[lostRegion*serverCount:][:serverCount]
			for _, server := range lostServers {
				server.killProcess()
				server.disk.RestoreSnapshot(nil)
			}
			for _, server := range lostServers {
				cluster.startServer(server)
			}
			cluster.RunFor(15 * time.Second)
			cluster.checkBackupStatus(lostRegion*serverCount, archive.Incomplete)
			cluster.checkBackupStatus((1-lostRegion)*serverCount, archive.Complete)
		})
	}
}

func TestBackupIsCompleteAfterAMuteOnTheFallbackRegion(t *testing.T) {
	cluster := startWithFallbackPeriod(t, func(cluster *cluster) {
		cluster.command(1, control.Action{Kind: control.MuteSpeaker, Speaker: 1}, 2*time.Second)
		cluster.speakers[1].filterFrame = func(frame *media.Frame) bool { return frame.Kind != media.Audio }
	})
	for range 2 {
		cluster.checkBackupStatus(0, archive.Complete)
		cluster.checkBackupStatus(cluster.config.serverCount, archive.Complete)
		cluster.speakers[1].startProgram() // Its chunks are off air, and so in no seal.
		cluster.RunFor(6 * time.Second)
		cluster.speakers[1].killProcess()
	}
	cluster.traffic.publishedBytes[1] = cluster.traffic.publishedBytes[0]
}
