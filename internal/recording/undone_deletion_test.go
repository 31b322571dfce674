package recording_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/recording/store"
)

func TestSpeakerKeepsDeletedChunksUntilTheTombstoneIsDurable(t *testing.T) {
	run := startMeeting(t, 5, 3, 1, 100)
	run.RunFor(time.Second)
	for _, server := range run.Servers {
		server.IsIsolated = true
	}
	run.RunFor(time.Second)
	run.isPublishing = false
	for _, server := range run.Servers {
		server.IsIsolated, server.Disk.ExtraLatency = false, 5*time.Second
		server.CallMachine(func() {
			server.Store.CommitDeletion("all-hands", store.Deletion{IsWaiting: true, Chunks: run.published}, func(error) {})
		})
	}
	run.RunFor(2 * time.Second)
	for _, server := range run.Servers {
		server.CutPower()
		server.Disk.ExtraLatency = 0
		server.StartProcess()
	}
	run.RunFor(10 * time.Second)
	run.requireAllOnEveryServer()
}
