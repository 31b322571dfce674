package recording_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

func TestDamagedLedgerAndTombstoneAreReportedAndRepaired(t *testing.T) {
	names := []string{
		segment.FileName{Meeting: segment.GetMeetingID("all-hands"), Type: segment.LedgerFile}.String(),
		segment.FileName{Meeting: segment.GetMeetingID("earlier"), Type: segment.TombstoneFile}.String(),
	}
	for kind, damageFile := range map[string]func(files disk.Snapshot, name string){
		"removed":     func(files disk.Snapshot, name string) { delete(files, name) },
		"truncated":   func(files disk.Snapshot, name string) { files[name] = files[name][:len(files[name])/2] },
		"flipped bit": func(files disk.Snapshot, name string) { files[name] = slices.Clone(files[name]); files[name][6] ^= 1 },
	} {
		t.Run(kind, func(t *testing.T) {
			run := startMeeting(t, 64, 2, 1, 100)
			server := run.Servers[0]
			run.RunFor(3 * time.Second)
			run.finishPublishing(time.Second)
			server.CallMachine(func() { server.Store.CommitDeletion("earlier", store.Deletion{}, func(error) {}) })
			run.endMeeting()
			for round := range uint64(2) { // The second round damages files that this start has only read.
				run.RunFor(12 * time.Second)
				expected, damaged := server.Disk.TakeSnapshot(), server.Disk.TakeSnapshot()
				for _, name := range names {
					damageFile(damaged, name)
				}
				server.ReplaceDisk(damaged)
				run.RunFor(12 * time.Second)
				for _, name := range names {
					if actual := server.Disk.TakeSnapshot()[name]; !bytes.Equal(actual, expected[name]) {
						t.Errorf("round %d: %s is %x, expected %x", round, name, actual, expected[name])
					}
				}
				if count := server.Store.GetStatus(run.Now).DamagedFileCount; count != uint64(len(names)) {
					t.Errorf("round %d: DamagedFileCount is %d, expected %d", round, count, len(names))
				}
				server.StartProcess()
			}
		})
	}
}
