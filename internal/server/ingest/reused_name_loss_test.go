package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestExportOfAReusedNameReportsARegionThatLostItsRecordingBeforeTheEnd(t *testing.T) {
	knownbug.ExpectFailure(t, "n-archive1")
	cluster := startAfterDeletedSoundCheck(t, true, 6)
	cluster.command(1, goLive, 2*time.Second)
	cluster.setPartitioned(true)
	cluster.setPublishing(true)
	stageTime := cluster.command(0, moveOnStage, 3*time.Second)
	cluster.command(0, moveBackstage, time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(2 * time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(3 * time.Second)
	saved := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	saved.checkFrames(saved.speakers, "the export before the loss", stageTime+time.Second, stageTime+2*time.Second, media.Audio)
	backups := cluster.takeBackups()
	removeRecordingFiles(backups)
	cluster.restoreFirstRegion(backups)
	cluster.command(1, endMeeting, 3*time.Second)
	if result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...); result.IsComplete {
		result.checkFrames(result.speakers, "the complete export", stageTime+time.Second, stageTime+2*time.Second, media.Audio)
	}
}
