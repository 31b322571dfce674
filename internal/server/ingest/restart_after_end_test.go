package ingest_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
)

// startIdleProgram starts a program without a source, and runs it for duration.
func (publisher *testSpeaker) startIdleProgram(duration time.Duration) {
	publisher.filterFrame = func(*media.Frame) bool { return false }
	publisher.setOffline(false)
	publisher.startProgram()
	publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, false) })
	publisher.cluster.RunFor(duration)
}

func TestStartAfterTheEndDatesAnEpochThatNoServerSaw(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.setOffline(true)
	cluster.RunFor(time.Second)
	hasReconnected := false
	publisher.filterFrame = func(frame *media.Frame) bool {
		frame.StartsEpoch, hasReconnected = !hasReconnected, true
		return true
	}
	reconnectionTime := cluster.Now
	cluster.RunFor(5 * time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	publisher.startIdleProgram(2 * resendTime)
	cluster.acceptGaps(history.Crash)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Complete, "")
	result.checkFrames(result.speakers, "the export", reconnectionTime+time.Second, reconnectionTime+4*time.Second, media.Audio)
}

func TestStartAfterTheEndClearsAnAbsentSpeaker(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, 2*time.Second)
	publisher.killProcess()
	cluster.RunFor(2 * time.Second)
	cluster.command(0, moveOnStage, 2*time.Second)
	cluster.command(0, endMeeting, 2*time.Second)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, absentSpeakerProblem)
	publisher.startIdleProgram(2 * resendTime)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
}

func TestStartAfterTheEndWithAnUnreadableRecordClearsNoAbsentSpeaker(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, 2*time.Second)
	publisher.killProcess()
	cluster.RunFor(2 * time.Second)
	cluster.command(0, moveOnStage, 2*time.Second)
	cluster.command(0, endMeeting, 2*time.Second)
	files := publisher.disk.TakeSnapshot()
	files[listClosingFiles(files)[0]] = record.Format{Magic: "MRCL", Version: 99}.AppendHeader(nil, 1)
	publisher.disk.RestoreSnapshot(files)
	publisher.startIdleProgram(2 * resendTime)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "lost its closing record")
}

func TestInterruptedResendIsNamedAsUnfinished(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, moveBackstage, 3*time.Second)
	publisher.killProcess()
	publisher.startProgram() // This start has an epoch, and no frame on air.
	cluster.RunFor(2 * resendTime)
	publisher.filterFrame = func(*media.Frame) bool { return false }
	publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, false) })
	cluster.command(0, moveOnStage, 3*time.Second)
	publisher.setOffline(true)
	cluster.RunFor(time.Second)
	publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, true) })
	hasReconnected, startTime := false, cluster.Now
	publisher.filterFrame = func(frame *media.Frame) bool {
		frame.StartsEpoch, hasReconnected = !hasReconnected, true
		return true
	}
	cluster.RunFor(40 * time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 2*time.Second)
	publisher.startIdleProgram(4 * time.Second)
	publisher.killProcess()
	cluster.RunFor(2 * resendTime)
	if problems := cluster.exportBackups(cluster.takeBackups()).Problems; !strings.Contains(strings.Join(problems, "\n"), "had unsent media") {
		t.Errorf("the export has the problems %q, expected one that names the unsent media", problems)
	}
	publisher.startIdleProgram(time.Minute)
	cluster.acceptGaps(history.Crash)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkStatus(archive.Complete, "")
	result.checkFrames(result.speakers, "the export", startTime+time.Second, startTime+39*time.Second, media.Audio)
}

func TestSecondCrashSoonAfterARestartLosesNoRecord(t *testing.T) {
	for delay := 50 * time.Millisecond; delay <= time.Second; delay += 150 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			for _, duration := range []time.Duration{delay, 3 * time.Second} {
				files := publisher.disk.TakeSnapshot()
				publisher.killProcess()
				publisher.disk.RestoreSnapshot(files) // The simulated disk would undo the last removal.
				publisher.startIdleProgram(duration)
			}
			cluster.command(0, endMeeting, 3*time.Second)
			cluster.acceptGaps(history.Crash)
			cluster.checkBackupStatus(0, archive.Complete)
		})
	}
}

func TestResendAfterARestoreClosesTheEarlierEpochsOfItsProgram(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher, hasReconnected := cluster.speakers[1], false
	publisher.filterFrame = func(frame *media.Frame) bool {
		frame.StartsEpoch, hasReconnected = !hasReconnected, true
		return true
	}
	cluster.RunFor(22 * time.Second) // The spool then has no file of the first epoch.
	publisher.setOffline(true)
	cluster.RunFor(3 * time.Second)
	publisher.killProcess()
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.restoreFirstRegion(cluster.copyBackups(cluster.takeBackups(), true))
	publisher.startIdleProgram(2 * resendTime)
	cluster.acceptGaps(history.Crash)
	cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Complete, "")
}

func TestStartThatKnowsOfALossDoesNotClearAnAbsentSpeaker(t *testing.T) {
	for name, isUnreadable := range map[string]bool{"full disk": false, "unreadable spool": true} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			cluster.command(0, moveBackstage, time.Second)
			publisher.restartOffline()
			cluster.command(0, moveOnStage, 5*time.Second)
			publisher.killProcess()
			cluster.command(0, endMeeting, 2*time.Second)
			files := publisher.disk.TakeSnapshot()
			for name := range files {
				if strings.HasSuffix(name, ".seg") {
					if files[name] = (record.Format{Magic: "MRSG", Version: 99}).AppendHeader(nil, 1); !isUnreadable {
						delete(files, name)
					}
				}
			}
			publisher.disk.RestoreSnapshot(files)
			publisher.hasEarlierLoss = !isUnreadable
			publisher.startIdleProgram(2 * resendTime)
			cluster.checkBackupStatus(0, archive.Unverified)
			cluster.command(0, control.Action{Kind: control.RevokeSubject, Text: "speaker-1"}, 2*time.Second)
			cluster.checkBackupStatus(0, archive.Complete)
		})
	}
}
