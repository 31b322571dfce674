package ingest_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
)

func TestRestartClosesAnEpochThatLeftAnEmptySpoolButNotALostOne(t *testing.T) {
	for name, expected := range map[string]archive.Status{"empty": archive.Complete, "lost": archive.Unverified} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.filterFrame = func(*media.Frame) bool { return false }
			cluster.RunFor(12 * time.Second)
			files := publisher.disk.TakeSnapshot()
			if names := slices.Collect(maps.Keys(files)); slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") }) {
				t.Fatalf("the speaker's disk has %q, expected no spool file", names)
			}
			if name == "lost" {
				files = nil
			}
			publisher.killProcess()
			publisher.disk.RestoreSnapshot(files) // The simulated disk would undo the last removal.
			publisher.filterFrame = nil
			publisher.startProgram()
			cluster.RunFor(3 * time.Second)
			cluster.command(0, endMeeting, 3*time.Second)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(expected, "")
			cluster.checkBackupStatus(0, expected)
		})
	}
}
