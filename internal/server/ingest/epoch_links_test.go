package ingest_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/epochlog"
)

// spoolLossTime exceeds the duration of the media that the end of a program loses.
const spoolLossTime = 200 * time.Millisecond

// reconnect starts the program, which has ended, with a network, and waits until it has resent its spool.
func (publisher *testSpeaker) reconnect() {
	publisher.setOffline(false)
	publisher.startProgram()
	publisher.cluster.RunFor(2 * resendTime)
}

func TestCommandsArePlacedInProgramsThatNoServerSaw(t *testing.T) {
	config := getSingleRegionConfig(1)
	config.startLive = false
	moveOnStage, moveBackstage := control.Action{Kind: control.MoveOnStage, Subject: "speaker-1"}, control.Action{Kind: control.MoveBackstage, Subject: "speaker-1"}
	cluster := newCluster(t, config)
	publisher := cluster.speakers[1]
	publisher.setOffline(true)
	cluster.startSpeakers()
	cluster.command(0, goLive, time.Second)
	stageTime := cluster.command(0, moveOnStage, 3*time.Second)
	publisher.killProcess()
	firstEndTime := cluster.Now
	cluster.RunFor(2 * time.Second)
	secondStartTime := cluster.Now
	publisher.startProgram()
	cluster.RunFor(3 * time.Second)
	backstageTime := cluster.command(0, moveBackstage, 2*time.Second)
	publisher.killProcess()
	returnTime := cluster.command(0, moveOnStage, time.Second)
	publisher.reconnect()
	result := cluster.exportAll()
	result.checkAbsent(0, stageTime, everyKind...)
	result.checkAbsent(backstageTime, returnTime, everyKind...)
	result.checkFrames(result.speakers, "the speaker's file", stageTime+maxErrorBound, firstEndTime-spoolLossTime, media.Audio)
	result.checkFrames(result.speakers, "the speaker's file", secondStartTime, backstageTime-maxErrorBound, everyKind...)
	first, last := cluster.getSentFrames(stageTime+time.Second, firstEndTime, media.Audio)[0], cluster.getSentFrames(returnTime+time.Second, cluster.Now, media.Audio)[0]
	if actual, expected := result.speakers[last]-result.speakers[first], last.captureTime-first.captureTime; (actual - expected).Abs() > 25*time.Millisecond {
		t.Errorf("frames of the first and the last program are %v apart in the file, expected %v", actual, expected)
	}
}

// Only a calendar could tell the time between two programs, after a reboot or while a virtual machine's clock has stopped.
func TestCommandDuringAnUndatedProgramWithholdsIt(t *testing.T) {
	for name, endProgram := range map[string]func(publisher *testSpeaker){
		"reboot":        func(publisher *testSpeaker) { publisher.cutPower() },
		"stopped clock": func(publisher *testSpeaker) { publisher.killProcess(); publisher.bootClock.Offset -= 5 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, getSingleRegionConfig(1))
			publisher := cluster.speakers[1]
			publisher.setOffline(true)
			cluster.startSpeakers()
			backstageTime := cluster.command(0, control.Action{Kind: control.MoveBackstage, Subject: "speaker-1"}, 2*time.Second)
			stageTime := cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "speaker-1"}, time.Second)
			endProgram(publisher)
			cluster.RunFor(5 * time.Second)
			publisher.reconnect()
			result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
			result.checkAbsent(backstageTime, stageTime, everyKind...)
			result.checkWithheldCount(1)
		})
	}
}

func (result *exported) checkWithheldCount(expected int) {
	result.cluster.t.Helper()
	if result.Status != archive.Incomplete || len(result.Withheld) != expected {
		result.cluster.t.Errorf("the export withholds %+v with the problems %q, expected %d parts and an incomplete export", result.Withheld, result.Problems, expected)
	}
}

func TestProgramThatNoServerSawBelongsToItsPublisher(t *testing.T) {
	for _, test := range []struct{ isOnStage, losesEpochLog bool }{{false, false}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(1))
			publisher, backstageSubject := cluster.speakers[1], "bob"
			if test.isOnStage {
				backstageSubject = "speaker-1"
			}
			cluster.command(0, control.Action{Kind: control.MoveBackstage, Subject: backstageSubject}, time.Second)
			publisher.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 1, Subject: "bob", Name: "Bob"})
			publisher.killProcess()
			publisher.setOffline(true)
			publisher.startProgram()
			startTime := cluster.Now + time.Millisecond
			cluster.RunFor(4 * time.Second)
			endTime := cluster.Now
			publisher.killProcess()
			if files := publisher.disk.TakeSnapshot(); test.losesEpochLog {
				maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, epochlog.FileNamePrefix) })
				publisher.disk.RestoreSnapshot(files)
			}
			publisher.reconnect()
			switch {
			case test.losesEpochLog:
				result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
				result.checkAbsent(startTime, cluster.Now, everyKind...)
				result.checkWithheldCount(1)
			case test.isOnStage:
				cluster.exportAll().checkWhole(startTime, endTime-spoolLossTime)
			default:
				cluster.exportAll().checkAbsent(startTime, cluster.Now, everyKind...)
			}
		})
	}
}

func TestProgramWithoutASourceDatesTheOfflineStartThatItResends(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	publisher := cluster.speakers[1]
	publisher.killProcess()
	// Without its epoch log, the first start is equivalent to one on another computer.
	files := publisher.disk.TakeSnapshot()
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, epochlog.FileNamePrefix) })
	publisher.disk.RestoreSnapshot(files)
	publisher.setOffline(true)
	publisher.startProgram()
	startTime := cluster.Now + time.Millisecond
	cluster.RunFor(4 * time.Second)
	backstageTime := cluster.command(0, control.Action{Kind: control.MoveBackstage, Subject: "speaker-1"}, 2*time.Second)
	publisher.killProcess()
	returnTime := cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "speaker-1"}, time.Second)
	setSourceConnected := func(isConnected bool) {
		publisher.filterFrame = func(*media.Frame) bool { return isConnected }
		publisher.process.runTask(func(now clock.Instant) { publisher.machine.SetSourceConnected(now, isConnected) })
	}
	publisher.setOffline(false)
	publisher.startProgram()
	for _, hasSource := range []bool{false, true} {
		setSourceConnected(hasSource)
		cluster.RunFor(2 * resendTime)
		publisher.process.runTask(func(now clock.Instant) {
			if epoch := publisher.machine.GetStatus(now).Epoch; (epoch != 0) != hasSource {
				t.Errorf("epoch is %d with hasSource=%t, expected an epoch only with a source", epoch, hasSource)
			}
		})
		result := cluster.exportAll()
		result.checkFrames(result.speakers, "the speaker's file", startTime, backstageTime-maxErrorBound, media.Audio)
		result.checkAbsent(backstageTime, returnTime, everyKind...)
	}
}
