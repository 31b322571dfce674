package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (cluster *cluster) setPublishing(isPublishing bool) {
	for _, publisher := range cluster.speakers[1:] {
		publisher.filterFrame = func(*media.Frame) bool { return isPublishing }
	}
}

func (cluster *cluster) prepareDeletion() store.Deletion {
	var prepared []store.Deletion
	for _, server := range cluster.servers {
		server.process.runTask(func(now clock.Instant) {
			deletion, err := server.machine.GetRecordingStore().PrepareDeletion(now, meetingName)
			testutil.CheckNoError(cluster.t, err)
			prepared = append(prepared, deletion)
		})
	}
	return store.MergeDeletions(prepared)
}

// deleteSoundCheck stops all media, and deletes it on all servers.
func (cluster *cluster) deleteSoundCheck() {
	t := cluster.t
	cluster.setPublishing(false)
	cluster.RunFor(7 * time.Second)
	deletion := cluster.prepareDeletion()
	for _, server := range cluster.servers {
		server.process.runTask(func(clock.Instant) {
			server.machine.GetRecordingStore().CommitDeletion(meetingName, deletion, func(err error) { testutil.CheckNoError(t, err) })
		})
	}
	cluster.RunFor(time.Second)
}

func (cluster *cluster) checkRestoreAfterDeletedSoundCheck() {
	cluster.command(1, moveOnStage, 3*time.Second)
	cluster.deleteSoundCheck()
	backups := cluster.takeBackups()
	cluster.setPublishing(true)
	cluster.command(1, goLive, 3*time.Second)
	cluster.command(1, endMeeting, 2*time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(time.Second)
	cluster.exportAll()
	cluster.restoreFirstRegion(backups)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Incomplete, missingAudioProblem)
}

func TestExportReportsARestoredRegionAfterADeletion(t *testing.T) {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions = false, []int{0, 1}
	startMeeting(t, config).checkRestoreAfterDeletedSoundCheck()
}

func TestExportReportsARestoredRegionAfterADeletionThatFollowsStartLive(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 1}
	cluster := newCluster(t, config)
	cluster.setPartitioned(true)
	for _, server := range cluster.servers {
		cluster.restartServer(server, server.id.Region == 0)
	}
	cluster.RunFor(2 * startupTime)
	cluster.startSpeakers()
	cluster.RunFor(3 * time.Second)
	if phase := cluster.servers[0].getStatus().Control.Phase; phase != control.Live {
		t.Fatalf("the phase of the first region is %v, expected %v", phase, control.Live)
	}
	cluster.setPartitioned(false)
	cluster.RunFor(3 * time.Second)
	cluster.checkRestoreAfterDeletedSoundCheck()
}
