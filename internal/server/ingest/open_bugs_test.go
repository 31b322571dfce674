package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/link"
)

func TestBackupFromBeforeASpeakersFirstConnectionIsNotComplete(t *testing.T) {
	knownbug.ExpectFailure(t, "B21")
	cluster := newCluster(t, getSingleRegionConfig(1)) // The meeting starts live, so no command names the speaker.
	cluster.RunFor(startupTime)
	cluster.speakers[1].setOffline(true)
	cluster.startSpeakers()
	cluster.RunFor(8 * time.Second)
	endTime := cluster.command(0, endMeeting, 3*time.Second)
	backups := cluster.takeBackups()
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(2 * resendTime)
	current := cluster.exportAll()
	current.checkFrames(current.speakers, "the export of the servers", endTime-2*time.Second, endTime-time.Second, media.Audio)
	if result := cluster.exportBackups(backups); result.IsComplete {
		result.checkFrames(result.speakers, "the complete export of the backups", endTime-2*time.Second, endTime-time.Second, media.Audio)
	}
}

func TestExportReportsARegionThatWasRestoredDuringAPartition(t *testing.T) {
	knownbug.ExpectFailure(t, "n-restore7")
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
	cluster.restoreFirstRegion(backups)
	cluster.setPartitioned(false)
	cluster.RunFor(startupTime)
	cluster.command(1, endMeeting, 3*time.Second)
	if result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...); result.IsComplete {
		result.checkFrames(result.speakers, "the complete export", stageTime+time.Second, stageTime+2*time.Second, media.Audio)
	}
}

func TestExportIsCompleteWithoutTheDiskOfAnIsolatedStartBesideIdleSiblings(t *testing.T) {
	knownbug.ExpectFailure(t, "n-saved6")
	cluster, _ := startShow(t, 2)
	cluster.command(0, moveBackstage, time.Second)
	cluster.speakers[1].cutPower()
	cluster.RunFor(5 * time.Second)
	sibling, isolated := cluster.servers[4], cluster.servers[5]
	isolated.killProcess()
	cluster.cutFromSiblings(isolated)
	cluster.startServer(isolated)
	cluster.RunFor(3 * time.Second)
	cluster.command(0, moveBackstage, 8*time.Second)
	sibling.killProcess()
	cluster.RunFor(4 * time.Second)
	cluster.command(0, endMeeting, 3*time.Second)
	isolated.killProcess()
	isolated.disk.RestoreSnapshot(nil)
	cluster.startServer(isolated)
	cluster.startServer(sibling)
	cluster.RunFor(10 * time.Second)
	cluster.exportAll()
}

func TestRestartDuringALastingOneWayDelayKeepsTheRegionClock(t *testing.T) {
	knownbug.ExpectFailure(t, "n-review1")
	cluster, access := newCluster(t, getSingleRegionConfig(1)), link.GetServerAccess()
	access.Uplink, access.CrossTraffic, access.Queue = 20e6, 22e6, 200*time.Millisecond
	cluster.RunFor(startupTime)
	restarted := cluster.servers[0]
	expected := restarted.getStatus().Clock.ID
	restarted.killProcess()
	restarted.link.SetAccess(cluster.Now, access)
	cluster.RunFor(startupTime)
	cluster.startServer(restarted)
	cluster.RunFor(40 * time.Second)
	restarted.link.SetAccess(cluster.Now, link.GetServerAccess())
	cluster.RunFor(2 * startupTime)
	for _, server := range cluster.servers {
		if actual := server.getStatus().Clock.ID; actual != expected {
			t.Errorf("server %v has the clock ID %d, expected %d", server.id, actual, expected)
		}
	}
}

func TestServerWithoutSpeakersStaysReadyIfItsSiblingsShareAQueueTowardIt(t *testing.T) {
	knownbug.ExpectFailure(t, "n-routes2")
	cluster := newCluster(t, getSingleRegionConfig(1))
	cluster.RunFor(2 * startupTime)
	cluster.checkAllReady(time.Second)
	cluster.delayPacketsFromOtherServers(cluster.getServer(0, 0), 300*time.Millisecond)
	cluster.checkAllReady(30 * time.Second)
}
