package ingest_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/spool"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// checkGaps checks that the export is unverified only because of gaps of speaker 1 with cause.
func (cluster *cluster) checkGaps(cause history.GapCause) (subject string) {
	cluster.t.Helper()
	result := cluster.exportBackups(cluster.takeBackups())
	gaps := result.GetSoleGaps()
	if result.Status != archive.Unverified || len(gaps) == 0 || slices.ContainsFunc(gaps, func(gap history.Gap) bool { return gap.Cause != cause || gap.Source.Speaker != 1 }) {
		cluster.t.Fatalf("the export is %s with the problems %q, expected unverified with only gaps of speaker 1 and the cause %d", result.Status, result.Problems, cause)
	}
	return gaps[0].Person.Subject
}

// acceptGaps calls checkGaps, and accepts that loss. With history.Crash, the servers have all that the speaker's records list.
func (cluster *cluster) acceptGaps(cause history.GapCause) {
	cluster.t.Helper()
	cluster.command(0, control.Action{Kind: control.AcceptLoss, Meeting: meetingName, Text: control.GetPseudonym(cluster.checkGaps(cause))}, time.Second)
}

// leaveAndStop ends the program as the agent does.
func (publisher *testSpeaker) leaveAndStop() {
	publisher.filterFrame = func(*media.Frame) bool { return false }
	publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, false) })
	publisher.cluster.RunFor(time.Second)
	publisher.killProcess()
	publisher.filterFrame = nil
}

func listClosingFiles(files disk.Snapshot) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasPrefix(name, spool.ClosingFileNamePrefix) })
}

func TestAcceptedLossIsNamedAndCoversOnlyItsSpeakerAndMeeting(t *testing.T) {
	cluster, _ := startShow(t, 2)
	cluster.speakers[1].setOffline(true)
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.command(1, control.Action{Kind: control.AcceptLoss, Meeting: meetingName, Text: control.GetPseudonym("other")}, time.Second)
	cluster.command(1, control.Action{Kind: control.AcceptLoss, Meeting: "other", Text: control.GetPseudonym("speaker-1")}, time.Second)
	cluster.checkBackupStatus(0, archive.Unverified)
	cluster.acceptGaps(history.OpenRecord)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Complete, "producer has accepted that loss")
	if losses := result.AcceptedLosses; len(losses) != 1 || losses[0].Subject != "speaker-1" || losses[0].Name != "Name 1" || losses[0].AcceptedBy != "producer" {
		t.Errorf("the accepted losses are %+v, expected that of speaker-1", losses)
	}
	cluster.checkBackupStatus(0, archive.Complete)

	cluster.speakers[1].setOffline(false) // The speaker is not removed, so the servers take the resend.
	cluster.RunFor(resendTime)
	if result := cluster.exportAll(); len(result.AcceptedLosses)+len(result.Problems) > 0 {
		t.Errorf("the export has the losses %+v and the problems %q after the resend, expected none", result.AcceptedLosses, result.Problems)
	}
}

func TestSpeakerWhoLeavesAndReturnsOnAirNeedsNoAcceptance(t *testing.T) {
	for name, isOffline := range map[string]bool{"online": false, "offline": true} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.setOffline(isOffline)
			for range 12 { // Their records exceed one poll.
				publisher.leaveAndStop()
				publisher.startProgram()
				cluster.RunFor(3 * time.Second)
			}
			publisher.leaveAndStop()
			cluster.command(0, endMeeting, 2*time.Second)
			publisher.startIdleProgram(3 * resendTime)
			cluster.exportAll()
			cluster.checkBackupStatus(0, archive.Complete)
		})
	}
}

// An offline start marks all its frames as on air, so only the control log can close its record.
func TestCrashLeavesAGapOnlyIfTheSpeakerIsOnAirBeforeTheNextStart(t *testing.T) {
	for name, movesEarly := range map[string]bool{"before the next start": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			cluster.command(0, moveBackstage, 2*time.Second)
			publisher.restartOffline()
			cluster.command(0, moveOnStage, 4*time.Second)
			cluster.command(0, moveBackstage, 4*time.Second)
			publisher.killProcess()
			if cluster.RunFor(time.Second); movesEarly {
				cluster.command(0, moveOnStage, time.Second)
			}
			publisher.reconnect()
			cluster.command(0, moveOnStage, 2*time.Second)
			if cluster.command(0, endMeeting, 2*time.Second); movesEarly {
				cluster.acceptGaps(history.Crash)
			}
			cluster.exportAll()
		})
	}
}

// The speaker leaves an offline turn in order, so only its record tells that the spool has lost a part.
func TestLostFilesOfAClosedOfflineTurnKeepTheExportUnverified(t *testing.T) {
	isSegment := func(name string) bool { return strings.HasSuffix(name, ".seg") }
	for name, test := range map[string]struct {
		damageFile func(files disk.Snapshot, name string)
		expected   history.GapCause
	}{
		"the last byte": {func(files disk.Snapshot, name string) {
			if isSegment(name) {
				files[name] = files[name][:len(files[name])-1]
			}
		}, history.LostChunks},
		"all but the epoch log": {func(files disk.Snapshot, name string) { delete(files, name) }, history.Crash},
		"the spool, with a damaged record": {func(files disk.Snapshot, name string) {
			if files[name] = files[name][1:]; isSegment(name) {
				delete(files, name)
			}
		}, history.Crash},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher, known := cluster.speakers[1], cluster.speakers[1].disk.TakeSnapshot()
			runOfflineTurn(cluster, 5*time.Second)
			publisher.leaveAndStop()
			cluster.command(0, endMeeting, 2*time.Second)
			files := publisher.disk.TakeSnapshot()
			for name := range maps.Clone(files) {
				if known[name] == nil {
					test.damageFile(files, name)
				}
			}
			publisher.disk.RestoreSnapshot(files)
			publisher.startIdleProgram(2 * resendTime)
			cluster.checkGaps(test.expected)
			cluster.checkBackupStatus(0, archive.Unverified)
		})
	}
}

// The region signs an empty seal, since its disks look like those of a region that was down throughout.
func TestSpeakersRecordRevealsTheTurnOfARegionThatStartedEmpty(t *testing.T) {
	cluster, _ := startShow(t, 2)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, time.Second)
	publisher.leaveAndStop()
	publisher.region = 1
	cluster.setPartitioned(true)
	publisher.startProgram()
	cluster.command(1, moveOnStage, 4*time.Second)
	publisher.leaveAndStop()
	for _, server := range cluster.servers[cluster.config.serverCount:] {
		server.killProcess()
		server.disk.RestoreSnapshot(nil)
		cluster.startServer(server)
	}
	publisher.disk.RestoreSnapshot(func() disk.Snapshot {
		files := publisher.disk.TakeSnapshot()
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".seg") }) // All its chunks were saved.
		return files
	}())
	cluster.setPartitioned(false)
	publisher.region = 0
	publisher.startIdleProgram(resendTime)
	cluster.command(0, endMeeting, 5*time.Second)
	cluster.traffic.publishedBytes[1] = cluster.traffic.publishedBytes[0] // Each region has forwarded the speaker.
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Unverified, "of meeting all-hands lost unsent media in a crash or with its spool")
	result.checkStatus(archive.Unverified, emptiedRegionProblem)
}

func TestRecordIsRewrittenOnlyWhileMediaStaysUnsaved(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	for _, isOffline := range []bool{false, true, false} {
		publisher.setOffline(isOffline)
		cluster.RunFor(resendTime)
		earlier := publisher.disk.TakeSnapshot()
		cluster.RunFor(time.Second)
		later := publisher.disk.TakeSnapshot()
		if names := listClosingFiles(later); len(names) != 1 || slices.Equal(earlier[names[0]], later[names[0]]) == isOffline {
			t.Errorf("the disk has %q with isOffline=%t, expected one record that changes only while offline", names, isOffline)
		}
	}
}

// The agent stops once its status has nothing pending, which can be at once after a frame that the gateway has delayed.
func TestStopSoonAfterDelayedFramesClosesTheRecord(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.filterFrame = func(frame *media.Frame) bool {
		frame.SourceTime = frame.CaptureTime.Add(-time.Second)
		return true
	}
	cluster.RunFor(2 * time.Second)
	publisher.filterFrame = func(*media.Frame) bool { return false }
	publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, false) })
	cluster.RunFor(200 * time.Millisecond)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	publisher.startIdleProgram(resendTime)
	cluster.exportAll()
}
