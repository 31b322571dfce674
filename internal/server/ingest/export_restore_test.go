package ingest_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// runningSource lists a directory as its running server does.
type runningSource struct {
	archive.DirectorySource
	isReconciled bool
}

func (source runningSource) ListFiles(ctx context.Context, meeting string) (archive.Listing, error) {
	listing, err := source.DirectorySource.ListFiles(ctx, meeting)
	listing.IsReconciled = source.isReconciled
	return listing, err
}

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
	var sources []archive.Source
	for index, server := range cluster.servers {
		sources = append(sources, runningSource{archive.DirectorySource{Files: server.disk.TakeSnapshot().GetFS()}, !server.getStatus().Recording.IsStale})
		if status := server.getStatus().Recording; status.Health != recording.Healthy || status.MissingChunkCount > 0 || status.DamagedFileCount > 0 {
			t.Errorf("the status of server %d is %+v, expected no damage and no missing chunks", index, status)
		}
	}
	restored, err := archive.Open(t.Context(), meetingName, sources)
	testutil.CheckNoError(t, err)
	if result := cluster.selectFromArchive(restored, export.SelectionOptions{}); !result.IsComplete || len(result.Problems) != 1 {
		t.Errorf("IsComplete is %t with the problems %q, expected only a warning about off-air chunks", result.IsComplete, result.Problems)
	}
}

func TestExportIsCompleteAfterTheFirstRegionWasRemoved(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	endTime := cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	removed, remaining := backups[:cluster.config.serverCount], backups[cluster.config.serverCount:]
	for _, files := range backups {
		identity, err := segment.ParseIdentity(files[segment.IdentityFileName])
		testutil.CheckNoError(t, err)
		identity.Regions[0].Name, identity.Regions[1].Name = "europe", "america"
		if identity.Region == 1 {
			identity.Region, identity.Regions = 0, identity.Regions[1:]
		}
		files[segment.IdentityFileName] = segment.EncodeIdentity(identity)
	}
	result := cluster.exportBackups(slices.Concat(remaining, removed))
	if !result.IsComplete {
		t.Errorf("the export has the problems %q, expected none", result.Problems)
	}
	result.checkFrames(result.speakers, "the export", liveTime+time.Second, endTime-time.Second, media.Audio)
	if cluster.exportBackups(remaining).IsComplete {
		t.Error("the export without the removed region is complete, expected a problem")
	}
}
