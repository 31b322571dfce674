package control_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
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

// restoreAfter takes a backup of the first server, submits lostAction, and restores all servers.
func (cluster *cluster) restoreAfter(lostAction control.Action) {
	backup := cluster.servers[0].disk.TakeSnapshot()
	cluster.servers[0].submit(lostAction)
	cluster.runFor(settleDuration)
	cluster.stop(cluster.servers...)
	for _, server := range cluster.servers {
		server.disk.RestoreSnapshot(backup)
		server.markRestoredSchedule(control.ResetReplays | control.ResetRetention)
		server.editFile(control.MarkRestoredFile)
	}
	cluster.start(cluster.servers...)
}

func TestRestoreOfAMeetingThatStartsLiveAirsNobody(t *testing.T) {
	nameAnn := control.Action{Kind: control.NameSpeaker, Speaker: 1, Subject: "ann", Text: "Ann", Epoch: media.NewEpoch(10, 0)}
	for name, isNamedInBackup := range map[string]bool{"a speaker of the backup": true, "a later speaker": false} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 1, 3)
			for _, server := range cluster.servers {
				server.startsLive = true
			}
			if cluster.start(cluster.servers...); isNamedInBackup {
				cluster.servers[0].submit(nameAnn)
				cluster.runFor(settleDuration)
			}
			cluster.restoreAfter(control.Action{Kind: control.EndMeeting})
			cluster.servers[0].submit(nameAnn)
			cluster.stop(cluster.servers[1:]...)
			cluster.start(cluster.servers[1:]...)
			cluster.checkSnapshots("a live meeting with Ann backstage", func(snapshot *control.Snapshot) bool {
				return snapshot.Phase == control.Live && isAnnBackstage(snapshot)
			})
			cluster.servers[0].submit(annOnStage)
			cluster.runFor(settleDuration)
			cluster.checkSnapshots("Ann on stage", func(snapshot *control.Snapshot) bool { return !isAnnBackstage(snapshot) })
		})
	}
}

func TestRestoreKeepsAnEndThatFollowedTheBackup(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "n-restore8", `^the phase is live after the restore, expected ended$`)
	cluster := startMeeting(t, 3)
	cluster.restoreAfter(control.Action{Kind: control.EndMeeting})
	cluster.checkSnapshots("Ann backstage", isAnnBackstage)
	if phase := cluster.servers[0].replica.GetSnapshot().Phase; phase != control.Ended {
		bug.Errorf("the phase is %v after the restore, expected ended", phase)
	}
}
