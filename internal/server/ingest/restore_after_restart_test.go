package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// restoreAfterRollingRestart leaves starts of the first region that only the second region has noted.
func (cluster *cluster) restoreAfterRollingRestart(backups []disk.Snapshot) {
	cluster.restartFirstRegionInTurn()
	cluster.restoreFirstRegion(backups)
}

func (cluster *cluster) restartFirstRegionInTurn() {
	for _, server := range cluster.servers[:cluster.config.serverCount] {
		server.killProcess()
		cluster.startServer(server)
		cluster.RunFor(2 * startupTime)
	}
	cluster.RunFor(25 * time.Second)
}

func TestExportIsCompleteWithoutTheStartsAfterTheEnd(t *testing.T) {
	knownbug.ExpectFailure(t, "n-admin4")
	cluster, _ := startShow(t, 2)
	cluster.command(1, endMeeting, 3*time.Second)
	cluster.speakers[1].cutPower()
	cluster.restoreAfterRollingRestart(cluster.takeBackups())
	cluster.exportAll()
}

func TestExportReportsLostStartsAfterTheEndThatCanHaveSavedMedia(t *testing.T) {
	for name, takeBackups := range map[string]func(cluster *cluster) []disk.Snapshot{
		"speaker cut off on air": func(cluster *cluster) []disk.Snapshot {
			cluster.speakers[1].setOffline(true)
			cluster.command(1, endMeeting, 3*time.Second)
			return cluster.takeBackups()
		},
		"absent speaker": func(cluster *cluster) []disk.Snapshot {
			cluster.command(1, control.Action{Kind: control.MoveOnStage, Subject: "absent"}, time.Second)
			cluster.command(1, endMeeting, 3*time.Second)
			return cluster.takeBackups()
		},
		"backup before the end": func(cluster *cluster) []disk.Snapshot {
			cluster.command(1, moveBackstage, 2*time.Second)
			backups := cluster.takeBackups()
			cluster.command(1, endMeeting, 3*time.Second)
			return backups
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 2)
			backups := takeBackups(cluster)
			cluster.speakers[1].cutPower()
			cluster.restoreAfterRollingRestart(backups)
			cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkHasProblem("region number 1 took part")
		})
	}
}

func TestExportReportsLostStartsAfterTheEndThatAnOfflineSpeakerReached(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0}
	cluster := newCluster(t, config)
	cluster.RunFor(startupTime)
	cluster.speakers[1].setOffline(true)
	cluster.startSpeakers()
	cluster.RunFor(8 * time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.setPublishing(false)
	backups := cluster.takeBackups()
	cluster.restartFirstRegionInTurn()
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(2 * resendTime)
	cluster.speakers[1].cutPower()
	cluster.restoreFirstRegion(backups)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkHasProblem("region number 1 took part")
}
