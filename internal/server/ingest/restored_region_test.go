package ingest_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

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
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	if result.IsComplete || !slices.ContainsFunc(result.Problems, func(text string) bool { return strings.Contains(text, "relayed speaker 1") }) {
		t.Errorf("IsComplete is %t with the problems %q, expected an incomplete export that names speaker 1", result.IsComplete, result.Problems)
	}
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
	if result := cluster.exportBackups(cluster.takeBackups()); !result.IsComplete {
		t.Errorf("the export has the problems %q, expected none", result.Problems)
	}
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
	cluster.exportAll()
	cluster.restoreFirstRegion(backups)
	if result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...); result.IsComplete {
		t.Errorf("the export is complete with %d chunks, expected a problem about the first region", result.ChunkCount)
	}
}
