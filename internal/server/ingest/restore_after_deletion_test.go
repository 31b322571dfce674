package ingest_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (cluster *cluster) setPublishing(isPublishing bool) {
	for _, publisher := range cluster.speakers[1:] {
		publisher.filterFrame = func(*media.Frame) bool { return isPublishing }
	}
}

// startAfterDeletedSoundCheck returns two regions whose speakers have stopped publishing. With deletesHistory, the deletion is that of
// a meeting which deployment.yaml replaced, and all servers restart after it.
func startAfterDeletedSoundCheck(t *testing.T, deletesHistory bool, deletingServerCount int) *cluster {
	cluster := startWithDeletedSoundCheck(t, deletesHistory, deletingServerCount)
	if deletesHistory {
		cluster.reopenDeletedMeeting()
	}
	return cluster
}

// startWithDeletedSoundCheck is startAfterDeletedSoundCheck without the restart.
func startWithDeletedSoundCheck(t *testing.T, deletesHistory bool, deletingServerCount int) *cluster {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions = false, []int{0, 1}
	cluster := startMeeting(t, config)
	cluster.command(1, moveOnStage, 3*time.Second)
	cluster.deleteSoundCheck(deletesHistory, deletingServerCount)
	return cluster
}

// deleteSoundCheck stops all media, and deletes the recording on the first deletingServerCount servers.
func (cluster *cluster) deleteSoundCheck(deletesHistory bool, deletingServerCount int) {
	t := cluster.t
	cluster.setPublishing(false)
	cluster.RunFor(7 * time.Second)
	var prepared []store.Deletion
	for _, server := range cluster.servers[:deletingServerCount] {
		server.process.runTask(func(now clock.Instant) {
			deletion, err := server.machine.GetRecordingStore().PrepareDeletion(now, meetingName)
			testutil.CheckNoError(t, err)
			deletion.IsWaiting = !deletesHistory
			prepared = append(prepared, deletion)
		})
	}
	for _, server := range cluster.servers[:deletingServerCount] {
		server.process.runTask(func(clock.Instant) {
			server.machine.GetRecordingStore().CommitDeletion(meetingName, store.MergeDeletions(prepared), func(err error) { testutil.CheckNoError(t, err) })
		})
	}
	cluster.RunFor(time.Second)
}

func (cluster *cluster) reopenDeletedMeeting() {
	for _, server := range cluster.servers {
		server.killProcess()
		cluster.startServer(server)
	}
	cluster.RunFor(2 * startupTime)
}

func (result *exported) checkHasProblem(expected string) {
	result.cluster.t.Helper()
	if result.IsComplete || !slices.ContainsFunc(result.Problems, func(text string) bool { return strings.Contains(text, expected) }) {
		result.cluster.t.Errorf("IsComplete is %t with the problems %q, expected an incomplete export with %q", result.IsComplete, result.Problems, expected)
	}
}

func TestExportReportsARestoredRegionAfterADeletion(t *testing.T) {
	for name, test := range map[string]struct {
		deletesHistory      bool
		deletingServerCount int
	}{"sound check": {false, 6}, "reused name": {true, 6}, "reused name with a left-out region": {true, 3}} {
		t.Run(name, func(t *testing.T) {
			cluster := startAfterDeletedSoundCheck(t, test.deletesHistory, test.deletingServerCount)
			backups := cluster.takeBackups()
			cluster.setPublishing(true)
			cluster.command(1, goLive, 3*time.Second)
			cluster.command(1, endMeeting, 2*time.Second)
			cluster.speakers[1].cutPower()
			cluster.RunFor(time.Second)
			cluster.exportAll()
			cluster.restoreFirstRegion(backups)
			cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkHasProblem("relayed speaker 1")
		})
	}
}

func TestBackupOfAReusedNameReportsAbsentSpeakersAndLostRegions(t *testing.T) {
	cluster := startAfterDeletedSoundCheck(t, true, 6)
	cluster.setPublishing(true)
	cluster.command(1, goLive, 2*time.Second)
	cluster.command(1, control.Action{Kind: control.MoveOnStage, Subject: "absent"}, time.Second)
	cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.exportBackups(backups).checkHasProblem(`"absent"`)
	removeRecordingFiles(backups[cluster.config.serverCount:])
	cluster.exportBackups(backups).checkHasProblem("region number 2 took part")
}

// replacedSource lists a directory as a server that runs another meeting does.
type replacedSource struct{ archive.DirectorySource }

func (source replacedSource) ListFiles(ctx context.Context, meeting string) (archive.Listing, error) {
	listing, err := source.DirectorySource.ListFiles(ctx, meeting)
	listing.IsReplaced = true
	return listing, err
}

func TestExportReportsARestoredRegionOfAReplacedMeetingWithoutAnEnd(t *testing.T) {
	cluster, _ := startShow(t, 2)
	exportReplacedMeeting := func(sources ...archive.Source) *exported {
		for _, files := range cluster.takeBackups() {
			sources = append(sources, replacedSource{archive.DirectorySource{Files: files.GetFS()}})
		}
		recording, err := archive.Open(t.Context(), meetingName, sources)
		testutil.CheckNoError(t, err)
		return cluster.selectFromArchive(recording, export.SelectionOptions{})
	}
	backups := cluster.takeBackups()
	cluster.RunFor(3 * time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(2 * time.Second)
	if result := exportReplacedMeeting(); !result.IsComplete {
		t.Errorf("the export before the restore has the problems %q, expected none", result.Problems)
	}
	cluster.restoreFirstRegion(backups)
	exportReplacedMeeting().checkHasProblem("relayed speaker 1")
	exportReplacedMeeting(archive.DirectorySource{Files: backups[0].GetFS()}).checkHasProblem("relayed speaker 1")
}

func TestRestoredTombstoneDoesNotHideALostRegion(t *testing.T) {
	cluster := startWithDeletedSoundCheck(t, true, 6)
	closedBackups := cluster.takeBackups()
	// These servers reopen the tombstone at once. Servers that run another meeting keep it closed.
	name := segment.FileName{Meeting: segment.GetMeetingID(meetingName), Type: segment.TombstoneFile}.String()
	for _, files := range closedBackups {
		tombstone, err := segment.ParseTombstone(files[name])
		testutil.CheckNoError(t, err)
		files[name] = segment.EncodeTombstone(store.Deletion{Chunks: tombstone.Chunks}.GetTombstone())
	}
	cluster.reopenDeletedMeeting()
	cluster.setPublishing(true)
	cluster.command(1, goLive, 3*time.Second)
	cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	copy(backups, closedBackups[:cluster.config.serverCount])
	cluster.exportBackups(backups).checkHasProblem("region number 1 took part")
}
