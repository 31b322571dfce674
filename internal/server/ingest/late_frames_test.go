package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	muteAction   = control.Action{Kind: control.MuteSpeaker, Speaker: 1}
	unmuteAction = control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}
)

// setSourceSpan makes the frames of kinds arrive span after their estimated capture time.
func (publisher *testSpeaker) setSourceSpan(span time.Duration, kinds ...media.Kind) {
	publisher.filterFrame = func(frame *media.Frame) bool {
		if frame.LatestSourceTime = frame.CaptureTime; slices.Contains(kinds, frame.Kind) {
			frame.SourceTime = frame.CaptureTime.Add(-span)
		}
		return true
	}
}

func (cluster *cluster) exportWithWithheld() *exported {
	return cluster.selectFrames(export.SelectionOptions{IncludesWithheld: true}, cluster.servers...)
}

func TestLateFramesBeyondTheErrorBoundAreWithheld(t *testing.T) {
	for _, span := range []time.Duration{320 * time.Millisecond, 1500 * time.Millisecond} {
		for _, actions := range [][2]control.Action{{muteAction, unmuteAction}, {moveBackstage, moveOnStage}} {
			t.Run(fmt.Sprint(span, actions[0].Kind), func(t *testing.T) {
				cluster, _ := startShow(t, 1)
				cluster.speakers[1].setSourceSpan(span, everyKind...)
				cluster.RunFor(2 * time.Second)
				offAirTime, onAirTime := cluster.command(0, actions[0], 4*time.Second), cluster.command(0, actions[1], 4*time.Second)
				result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
				result.checkWithheldCount(2)
				result.checkAbsent(offAirTime, onAirTime+span, media.Audio)
				result = cluster.exportWithWithheld()
				result.checkFrames(result.speakers, "the speaker's file", offAirTime-time.Second, offAirTime+span-100*time.Millisecond, media.Audio)
				result.checkAbsent(offAirTime+span+100*time.Millisecond, onAirTime-100*time.Millisecond, media.Audio)
				result.checkFrames(result.speakers, "the speaker's file", onAirTime+100*time.Millisecond, cluster.Now-time.Second, media.Audio)
			})
		}
	}
}

func TestLateFramesWithinTheErrorBoundAreNotReported(t *testing.T) {
	for name, setSpan := range map[string]func(publisher *testSpeaker){
		"all kinds":                      func(publisher *testSpeaker) { publisher.setSourceSpan(200*time.Millisecond, everyKind...) },
		"video behind a large key frame": func(publisher *testSpeaker) { publisher.setSourceSpan(700*time.Millisecond, media.MainVideo) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			setSpan(cluster.speakers[1])
			cluster.RunFor(time.Second)
			for _, action := range []control.Action{muteAction, unmuteAction, moveBackstage, moveOnStage, endMeeting} {
				cluster.command(0, action, 2*time.Second)
			}
			cluster.exportAll()
		})
	}
}

func TestLateVideoWithoutAudioIsWithheld(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.setSourceSpan(500*time.Millisecond, everyKind...)
	setTimes := publisher.filterFrame
	publisher.filterFrame = func(frame *media.Frame) bool { return frame.Kind != media.Audio && setTimes(frame) }
	cluster.RunFor(2 * time.Second)
	cluster.command(0, moveBackstage, 3*time.Second)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkWithheldCount(1)
}

// publishBacklog publishes the audio of a stall of stallDuration that precedes next, as a gateway does with kernel receive times.
func (publisher *testSpeaker) publishBacklog(next media.Frame, stallDuration time.Duration) {
	now, frame := publisher.process.readClock(), next
	for frame.CaptureTime = now.Add(-stallDuration); frame.CaptureTime < next.CaptureTime; frame.CaptureTime = frame.CaptureTime.Add(20 * time.Millisecond) {
		frame.LatestSourceTime = frame.CaptureTime
		testutil.CheckNoError(publisher.cluster.t, publisher.machine.PublishFrame(now, frame))
	}
}

func TestCommandDuringAStallOfTheSpeakersProgram(t *testing.T) {
	// runStall applies action remainingStall before the end of a stall, and returns its time.
	runStall := func(t *testing.T, previous, action control.Action, remainingStall time.Duration) (*cluster, time.Duration) {
		cluster, _ := startShow(t, 1)
		publisher := cluster.speakers[1]
		cluster.command(0, previous, 2*time.Second)
		publisher.setPaused(true)
		cluster.RunFor(time.Second)
		actionTime := cluster.command(0, action, remainingStall)
		publisher.filterFrame = func(frame *media.Frame) bool {
			if frame.Kind == media.Audio {
				publisher.filterFrame = nil
				publisher.publishBacklog(*frame, time.Second+remainingStall)
			}
			return true
		}
		publisher.setPaused(false)
		cluster.RunFor(resendTime)
		return cluster, actionTime
	}
	for _, remainingStall := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(fmt.Sprint("unmute with a remaining stall of ", remainingStall), func(t *testing.T) {
			cluster, unmuteTime := runStall(t, muteAction, unmuteAction, remainingStall)
			result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
			result.checkWithheldCount(1)
			result.checkAbsent(unmuteTime-3*time.Second, unmuteTime+remainingStall, media.Audio)
			result = cluster.exportWithWithheld()
			result.checkAbsent(unmuteTime-3*time.Second, unmuteTime, media.Audio)
			result.checkFrames(result.speakers, "the speaker's file", unmuteTime+100*time.Millisecond, unmuteTime+remainingStall, media.Audio)
		})
	}
	t.Run("unmute at the end of the stall", func(t *testing.T) {
		cluster, _ := runStall(t, muteAction, unmuteAction, 150*time.Millisecond)
		cluster.exportAll()
	})
	t.Run("mute", func(t *testing.T) {
		cluster, muteTime := runStall(t, unmuteAction, muteAction, time.Second)
		result := cluster.exportAll()
		result.checkFrames(result.speakers, "the speaker's file", muteTime-2*time.Second, muteTime-maxErrorBound, media.Audio)
		result.checkAbsent(muteTime, cluster.Now, media.Audio)
	})
}

func TestEncoderBurstsAreNoStallOfTheSpeakersProgram(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	cluster.command(0, muteAction, time.Second)
	nextBurstTime := cluster.Now + time.Second
	publisher.filterFrame = func(frame *media.Frame) bool {
		if frame.Kind == media.Audio && cluster.Now >= nextBurstTime {
			nextBurstTime = cluster.Now + time.Second
			publisher.publishBacklog(*frame, time.Second)
		}
		return false
	}
	publisher.setOffline(true)
	cluster.command(0, unmuteAction, 3*time.Second)
	publisher.setOffline(false)
	cluster.RunFor(resendTime)
	cluster.exportAll()
}

// The frames were captured at their estimated times. Those of an encoder whose clock stopped for span have the same headers.
func TestLateFramesFromBeforeAMuteAreWithheldAndReported(t *testing.T) {
	const span = time.Second
	cluster, _ := startShow(t, 1)
	cluster.speakers[1].setSourceSpan(span, everyKind...)
	cluster.RunFor(2 * time.Second)
	muteTime := cluster.command(0, muteAction, 4*time.Second)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkWithheldCount(1)
	result.checkAbsent(muteTime, cluster.Now, media.Audio)
	result = cluster.exportWithWithheld()
	result.checkFrames(result.speakers, "the speaker's file", muteTime, muteTime+span-maxErrorBound, media.Audio)
}

func TestDelayedAudioOfAMuteThatTheSpeakerMissedIsNotAired(t *testing.T) {
	checkMissedMuteIsNotAired(t, unmuteAction)
}

func TestDelayedAudioOfAMissedMuteThatAMoveOnStageEndedIsNotAired(t *testing.T) {
	checkMissedMuteIsNotAired(t, control.Action{Kind: control.MoveOnStage, Speaker: 1})
}

func checkMissedMuteIsNotAired(t *testing.T, unmuteAction control.Action) {
	const delay = 3 * time.Second
	for _, outage := range []time.Duration{0, 30 * time.Second} { // The longer one ends the sessions.
		t.Run(outage.String(), func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.setSourceSpan(delay, everyKind...)
			cluster.RunFor(2 * delay)
			publisher.link.SetBlocked(true, true)
			cluster.RunFor(outage)
			muteTime, unmuteTime := cluster.command(0, muteAction, 2*time.Second), cluster.command(0, unmuteAction, 100*time.Millisecond)
			publisher.link.SetBlocked(false, false)
			cluster.RunFor(3 * delay)
			cluster.checkNothingAnnounced(1, muteTime+delay, unmuteTime+delay-maxErrorBound, media.Audio)
			if count := cluster.countAnnouncedFrames(1, media.Audio, unmuteTime+delay, cluster.Now); count == 0 {
				t.Error("no audio from after the unmute was announced, expected some")
			}
		})
	}
}
