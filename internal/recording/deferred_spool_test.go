package recording_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/simulator/disk"
)

func TestShortBacklogSurvivesDeletedSpoolFilesWhileOneServerIsUp(t *testing.T) {
	for name, isServerDiskLost := range map[string]bool{"server disk intact": false, "server disk lost": true} {
		t.Run(name, func(t *testing.T) {
			run := startMeeting(t, 43, 3, 1, 1100)
			killServers(run.Servers[1:]...)
			run.RunFor(10 * time.Second)
			run.finishPublishing(10 * time.Second)
			speaker := run.Speakers[0]
			run.deleteSpoolFiles(2)
			if isServerDiskLost {
				run.Servers[0].KillProcess()
				run.Servers[0].ReplaceDisk(nil)
				run.Servers[0].StartProcess()
			}
			run.Servers[1].StartProcess()
			run.Servers[2].StartProcess()
			run.RunFor(20 * time.Second)
			run.requireAllOnEveryServer()
			if status := speaker.Spool.GetStatus(run.Now); status.SavedUpTo == 0 || status.DiscardedChunkCount != 0 {
				t.Errorf("status is %+v, expected a nonzero SavedUpTo and a DiscardedChunkCount of 0", status)
			}
		})
	}
}

func TestLongBacklogWithDeletedSpoolFilesIsReplicatedAndReportedAsUnsaved(t *testing.T) {
	run := startMeeting(t, 44, 3, 1, 1100)
	killServers(run.Servers[1:]...)
	run.RunFor(22 * time.Second)
	run.finishPublishing(10 * time.Second)
	run.deleteSpoolFiles(4)
	run.Servers[1].StartProcess()
	run.Servers[2].StartProcess()
	run.RunFor(20 * time.Second)
	for _, directory := range run.GetDirectories() {
		run.requireSubset("disk of a server", run.published, run.readChunks(directory))
	}
	if status := run.Speakers[0].Spool.GetStatus(run.Now); status.SavedUpTo != 0 || status.DamagedFileCount != 2 {
		t.Errorf("status is %+v, expected a SavedUpTo of 0 and a DamagedFileCount of 2", status)
	}
}

// deleteSpoolFiles deletes all files of the first speaker while it runs, and fails unless there were expectedCount.
func (run *meeting) deleteSpoolFiles(expectedCount int) {
	run.t.Helper()
	deletedCount := 0
	for run.Speakers[0].Disk.DamageFile(disk.DeleteFile, run.Random) != "" {
		deletedCount++
	}
	if deletedCount != expectedCount {
		run.t.Fatalf("deleted %d spool files, expected %d", deletedCount, expectedCount)
	}
}
