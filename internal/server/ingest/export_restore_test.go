package ingest_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRegionRestoredFromASlowBackupIsHealthyAndComplete(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.RunFor(3 * time.Second)
	cluster.speakers[1].cutPower()
	for _, server := range cluster.servers {
		server.killProcess()
	}
	cluster.RunFor(time.Second)
	ledgerName := segment.FileName{Meeting: segment.GetMeetingID(meetingName), Type: segment.LedgerFile}.String()
	for index, later := range cluster.takeBackups() {
		backups[index][ledgerName] = later[ledgerName]
		cluster.servers[index].disk.RestoreSnapshot(backups[index])
		cluster.startServer(cluster.servers[index])
	}
	cluster.RunFor(15 * time.Second)
	for index, server := range cluster.servers {
		if status := server.getStatus().Recording; status.Health != recording.Healthy || status.MissingChunkCount > 0 || status.DamagedFileCount > 0 {
			t.Errorf("the status of server %d is %+v, expected no damage and no missing chunks", index, status)
		}
	}
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "off-air chunks")
}

func TestExportIsCompleteAfterTheFirstRegionWasRemoved(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	endTime := cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	removed, remaining := backups[:cluster.config.serverCount], backups[cluster.config.serverCount:]
	for _, files := range backups {
		identity, err := segment.ParseIdentity(files[segment.IdentityFileName])
		testutil.CheckNoError(t, err)
		if identity.Region == 1 {
			identity.Region, identity.Regions = 0, identity.Regions[1:]
		}
		files[segment.IdentityFileName] = segment.EncodeIdentity(identity)
	}
	result := cluster.exportBackups(slices.Concat(remaining, removed))
	result.checkStatus(archive.Complete, "")
	result.checkFrames(result.speakers, "the export", liveTime+time.Second, endTime-time.Second, media.Audio)
	cluster.exportBackups(remaining).checkStatus(archive.Incomplete, missingAudioProblem)
}
