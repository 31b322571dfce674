package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestExportOfAReusedNameReportsARegionThatLostItsRecordingBeforeTheEnd(t *testing.T) {
	cluster := startAfterDeletedSoundCheck(t, true, 6)
	cluster.airSpeakerInPartition()
	backups := cluster.takeBackups()
	removeRecordingFiles(backups)
	cluster.restoreFirstRegion(backups)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkHasProblem("region number 1 took part")
}

func TestExportOfAReusedNameReportsALostRegionThatOnlyALeftOutRegionNoted(t *testing.T) {
	knownbug.ExpectFailure(t, "n-archive1")
	cluster := startWithDeletedSoundCheck(t, true, 3)
	backups := cluster.takeBackups()
	cluster.reopenDeletedMeeting()
	cluster.airSpeakerInPartition()
	cluster.restoreFirstRegion(backups)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkHasProblem("region number 1 took part")
}

// airSpeakerInPartition saves on-air media of speaker 1 that the second region never receives.
func (cluster *cluster) airSpeakerInPartition() {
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
}

// The starts of the second region are later than all deleted ones, and have noted those.
func TestExportOfAReusedNameIsCompleteIfALeftOutRegionStartedLast(t *testing.T) {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions = false, []int{0, 1}
	cluster := startMeeting(t, config)
	for _, server := range cluster.servers[config.serverCount:] {
		cluster.restartServer(server, false)
	}
	cluster.RunFor(2 * startupTime)
	cluster.command(1, moveOnStage, 3*time.Second)
	cluster.deleteSoundCheck(true, config.serverCount)
	cluster.reopenDeletedMeeting()
	cluster.setPublishing(true)
	cluster.command(1, goLive, 3*time.Second)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.exportAll()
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
	cluster.command(1, moveOnStage, time.Second)
	cluster.deleteSoundCheck(false, len(cluster.servers))
	backups := cluster.takeBackups()
	cluster.setPublishing(true)
	cluster.command(1, goLive, 3*time.Second)
	cluster.command(1, endMeeting, 2*time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(time.Second)
	cluster.exportAll()
	cluster.restoreFirstRegion(backups)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkHasProblem("relayed speaker 1")
}
