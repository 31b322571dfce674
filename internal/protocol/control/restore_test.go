package control_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

func TestRestoreOfALiveMeetingAirsNobodyUnlessAServerKeptItsLog(t *testing.T) {
	for name, test := range map[string]struct {
		serverCounts              []int
		restoredCount, emptyCount int
		expectBackstage           bool
	}{
		"all servers":                  {[]int{3}, 3, 0, true},
		"one server beside empty ones": {[]int{3}, 1, 2, true},
		"one of the running servers":   {[]int{3}, 1, 0, false},
		"one of two regions":           {[]int{2, 2}, 2, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startMeeting(t, test.serverCounts...)
			stopped := cluster.servers[:test.restoredCount+test.emptyCount]
			cluster.stop(stopped...)
			for index, server := range stopped {
				if index < test.emptyCount {
					server.disk.RestoreSnapshot(nil)
				} else {
					server.editFile(control.MarkRestoredFile)
				}
			}
			cluster.start(stopped...)
			cluster.runFor(2 * time.Second)
			cluster.checkSnapshots("Ann backstage only without a running server", func(snapshot *control.Snapshot) bool {
				return snapshot.Phase == control.Live && isAnnBackstage(snapshot) == test.expectBackstage
			})
			cluster.servers[0].submit(annOnStage)
			cluster.runFor(settleDuration)
			cluster.stop(cluster.servers...)
			cluster.start(cluster.servers...)
			cluster.runFor(2 * time.Second)
			cluster.checkSnapshots("Ann on stage after a later restart", func(snapshot *control.Snapshot) bool { return !isAnnBackstage(snapshot) })
		})
	}
}
