package ingest_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// runOfflineTurn leaves the speaker's program running offline after a turn of duration, of which no server has a packet.
func runOfflineTurn(cluster *cluster, duration time.Duration) (startTime time.Duration) {
	cluster.command(0, moveBackstage, time.Second)
	cluster.speakers[1].restartOffline()
	return cluster.command(0, moveOnStage, duration)
}

func TestDamagedSpoolOfUnsavedMediaKeepsTheExportUnverified(t *testing.T) {
	outages := map[string]func(cluster *cluster){
		"a wholly offline turn": func(cluster *cluster) { runOfflineTurn(cluster, 6*time.Second) },
		"an outage on air": func(cluster *cluster) {
			cluster.speakers[1].setOffline(true)
			cluster.RunFor(6 * time.Second)
		},
	}
	damages := map[string]struct {
		apply    func(files disk.Snapshot, name string, index int)
		expected history.GapCause
	}{
		"intact":  {func(disk.Snapshot, string, int) {}, history.Crash},
		"deleted": {func(files disk.Snapshot, name string, _ int) { delete(files, name) }, history.LostChunks},
		"cut": {func(files disk.Snapshot, name string, index int) { // No later file shows the gap.
			if files[name] = files[name][:len(files[name])/4]; index > 0 {
				delete(files, name)
			}
		}, history.LostChunks},
	}
	for outageName, runOutage := range outages {
		for damageName, damage := range damages {
			t.Run(outageName+", "+damageName, func(t *testing.T) {
				cluster, _ := startShow(t, 1)
				publisher := cluster.speakers[1]
				runOutage(cluster)
				publisher.killProcess()
				cluster.command(0, endMeeting, 2*time.Second)
				files := publisher.disk.TakeSnapshot()
				for index, name := range slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasSuffix(name, ".seg") }) {
					damage.apply(files, name, index)
				}
				publisher.disk.RestoreSnapshot(files)
				publisher.startIdleProgram(2 * resendTime)
				cluster.checkGaps(damage.expected)
				cluster.checkBackupStatus(0, archive.Unverified)
			})
		}
	}
}

func TestUnlistedSpoolKeepsTheExportUnverifiedUntilItIsListed(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	startTime := runOfflineTurn(cluster, 8*time.Second)
	publisher.killProcess()
	publisher.disk.FailsListing = true
	publisher.startIdleProgram(resendTime)
	cluster.command(0, endMeeting, 2*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "had unsent media")

	publisher.disk.FailsListing = false
	publisher.restartWithFiles(nil)
	cluster.acceptGaps(history.Crash)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Complete, "")
	result.checkFrames(result.speakers, "the export", startTime+time.Second, startTime+7*time.Second, media.Audio)
}

// The disk fails after the start, and nothing stores a loss marker. The next start finds the files of a crash at the last write.
func TestCrashAfterAnOfflineTurnOnADiskThatTakesNoFileKeepsTheExportUnverified(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.setOffline(true)
	publisher.disk.IsFull = true
	cluster.RunFor(5 * time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	publisher.disk.IsFull = false
	publisher.startIdleProgram(2 * resendTime)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Unverified, "")
}
