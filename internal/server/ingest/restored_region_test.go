package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

// copyBackups returns what `recording backup` or, with isRestore, `recording restore` makes of each of backups.
func (cluster *cluster) copyBackups(backups []disk.Snapshot, isRestore bool) (copies []disk.Snapshot) {
	for _, files := range backups {
		copied := disk.Snapshot{}
		_, err := archive.CopyDirectory(cluster.t.Context(), archive.CopyOptions{
			Source: files.GetFS(), IsRestore: isRestore, WriteFile: func(path string, data []byte) error { copied[path] = data; return nil },
		})
		testutil.CheckNoError(cluster.t, err)
		copies = append(copies, copied)
	}
	return copies
}

func (cluster *cluster) restoreFirstRegion(backups []disk.Snapshot) {
	for index, server := range cluster.servers[:cluster.config.serverCount] {
		server.killProcess()
		server.disk.RestoreSnapshot(backups[index])
		cluster.startServer(server)
	}
	cluster.RunFor(2 * startupTime)
}

func TestExportReportsMediaThatARestoredRegionLacks(t *testing.T) {
	cluster, _ := startShow(t, 2)
	backups := cluster.takeBackups()
	cluster.RunFor(3 * time.Second)
	cluster.command(1, endMeeting, 2*time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(time.Second)
	cluster.exportAll()
	cluster.restoreFirstRegion(backups)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Incomplete, missingAudioProblem)
}

func TestBackupIsCompleteAfterAnOfflineStartAndACrash(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.restartOffline()
	cluster.RunFor(6 * time.Second)
	publisher.setOffline(false)
	cluster.RunFor(2 * resendTime)
	publisher.killProcess()
	publisher.startProgram()
	cluster.RunFor(startupTime)
	cluster.command(0, endMeeting, 2*time.Second)
	cluster.acceptGaps(history.Crash)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
}

func TestExportReportsARestoredRegionWhoseLaterMediaWasNotRelayed(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.setPartitioned(true)
	cluster.RunFor(time.Second)
	backups := cluster.takeBackups()
	cluster.RunFor(3 * time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(2 * time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(startupTime)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "speaker 1 in epoch")
	cluster.restoreFirstRegion(backups)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Incomplete, missingAudioProblem)
}

func TestExportReportsARegionThatWasRestoredDuringAPartition(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(0, moveBackstage, time.Second)
	cluster.setPartitioned(true)
	backups := cluster.takeBackups()
	stageTime := cluster.command(0, moveOnStage, 3*time.Second)
	cluster.command(0, moveBackstage, time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(2 * time.Second)
	saved := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	saved.checkFrames(saved.speakers, "the export before the restore", stageTime+time.Second, stageTime+2*time.Second, media.Audio)
	cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
	cluster.setPartitioned(false)
	cluster.RunFor(startupTime)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "region region-0 was restored")
}

func TestEmptyDisksDoNotSealWhatTheyCopyFromAnUnsealedRestore(t *testing.T) {
	cluster, _ := startShow(t, 1)
	backups := cluster.copyBackups(cluster.takeBackups()[:1], false)
	cluster.RunFor(3 * time.Second)
	cluster.speakers[1].cutPower()
	cluster.restoreFirstRegion(append(cluster.copyBackups(backups, true), nil, nil))
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.exportBackups(cluster.takeBackups()[1:]).checkStatus(archive.Unverified, "region region-0 was restored")
}

func TestBackupOfARegionThatLostSealedChunksIsIncomplete(t *testing.T) {
	cluster, _ := startShow(t, 2)
	backups := cluster.takeBackups()
	cluster.RunFor(3 * time.Second)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.speakers[1].cutPower()
	cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
	cluster.checkBackupStatus(0, archive.Incomplete)
	cluster.checkBackupStatus(3, archive.Complete)
}

func (cluster *cluster) checkBackupStatus(serverIndex int, expected archive.Status) {
	cluster.t.Helper()
	verdict, err := archive.CopyDirectory(cluster.t.Context(), archive.CopyOptions{
		Source: cluster.takeBackups()[serverIndex].GetFS(), WriteFile: func(string, []byte) error { return nil },
	})
	if err != nil || verdict.Status != expected {
		cluster.t.Errorf("the backup of server %d is %+v with the error %v, expected the status %s", serverIndex, verdict, err, expected)
	}
}

func TestBackupOfARestoredRegionIsCompleteAfterTheEnd(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, moveBackstage, 3*time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(3 * time.Second)
	cluster.restoreFirstRegion(cluster.copyBackups(cluster.takeBackups(), true))
	cluster.checkBackupStatus(0, archive.Unverified)
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.checkBackupStatus(0, archive.Complete)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "region region-0 was restored")
}

func TestOneSealedDirectoryOfThreeIsUnverified(t *testing.T) {
	cluster, liveTime := startShow(t, 1)
	endTime := cluster.command(0, endMeeting, 3*time.Second)
	result := cluster.exportBackups(cluster.takeBackups()[:1])
	result.checkStatus(archive.Unverified, "commands that were not read")
	result.checkWhole(liveTime+time.Second, endTime-maxErrorBound)
}

func TestRestoreOfOneServerBesideRunningSiblingsKeepsTheExportComplete(t *testing.T) {
	for restoredCount, expected := range map[int]archive.Status{1: archive.Complete, 2: archive.Unverified} {
		t.Run(fmt.Sprint("restoredCount=", restoredCount), func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			backups := cluster.copyBackups(cluster.takeBackups(), true)
			cluster.RunFor(3 * time.Second)
			for index, server := range cluster.servers[:restoredCount] {
				server.killProcess()
				server.disk.RestoreSnapshot(backups[index])
				cluster.startServer(server)
			}
			cluster.RunFor(resendTime)
			cluster.restartFirstRegionInTurn()
			cluster.command(0, endMeeting, 3*time.Second)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(expected, "")
		})
	}
}
