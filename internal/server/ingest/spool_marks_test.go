package ingest_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/spool"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

func listMarkFiles(files disk.Snapshot) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasPrefix(name, spool.MarkFileNamePrefix) })
}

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
		expected archive.Status
	}{
		"intact":  {func(disk.Snapshot, string, int) {}, archive.Complete},
		"deleted": {func(files disk.Snapshot, name string, _ int) { delete(files, name) }, archive.Unverified},
		"cut": {func(files disk.Snapshot, name string, index int) { // No later file shows the gap.
			if files[name] = files[name][:len(files[name])/4]; index > 0 {
				delete(files, name)
			}
		}, archive.Unverified},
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
				cluster.exportBackups(cluster.takeBackups()).checkStatus(damage.expected, "")
				cluster.checkBackupStatus(0, damage.expected)
				if names := listMarkFiles(publisher.disk.TakeSnapshot()); len(names) > 0 {
					t.Errorf("the disk has %q after their report, expected no such file", names)
				}
			})
		}
	}
}

func TestMarkFileExistsOnlyWhileMediaStaysUnsaved(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	for _, step := range []struct {
		isOffline     bool
		expectedCount int
	}{{false, 0}, {true, 1}, {false, 0}} {
		publisher.setOffline(step.isOffline)
		cluster.RunFor(2 * resendTime)
		if names := listMarkFiles(publisher.disk.TakeSnapshot()); len(names) != step.expectedCount {
			t.Errorf("the disk has %q with isOffline=%t, expected %d such files", names, step.isOffline, step.expectedCount)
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
	cluster.t = knownbug.ExpectFailure(t, "n-spool6", `^the export is complete with the problems \[\], expected unverified`)
	result.checkStatus(archive.Unverified, "")
}
