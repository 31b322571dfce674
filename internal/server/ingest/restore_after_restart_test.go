package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
)

func (cluster *cluster) restartFirstRegionInTurn() {
	for _, server := range cluster.servers[:cluster.config.serverCount] {
		server.killProcess()
		cluster.startServer(server)
		cluster.RunFor(2 * startupTime)
	}
	cluster.RunFor(25 * time.Second)
}

func TestExportIsCompleteWithoutTheStartsAfterTheEnd(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.speakers[1].cutPower()
	backups := cluster.copyBackups(cluster.takeBackups(), false)
	cluster.restartFirstRegionInTurn()
	cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
	cluster.exportAll()
}

func TestExportIsCompleteWithoutAProgramThatStartedAfterTheBackup(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.command(1, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.speakers[1].killProcess()
	cluster.startSpeakers()
	cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
	cluster.exportAll()
}

func TestSpeakerRevealsAResendThatARestoreUndid(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.speakers[1].setOffline(true)
	cluster.RunFor(3 * time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(resendTime)
	cluster.exportAll()
	cluster.restoreFirstRegion(cluster.copyBackups(backups, true))
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Incomplete, missingAudioProblem)
}
