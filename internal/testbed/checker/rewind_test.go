package checker_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
)

// A rewinder joins at joinTime. At jumpTime it asks to go back by rewindOffset, and plays from 100 ms later on.
const joinTime, jumpTime, rewindOffset = 12 * time.Second, 14 * time.Second, 12 * time.Second

// addRewinder passes each rewound frame to playFrame.
func addRewinder(t *testing.T, playFrame func(attendee *viewer, frame *sentFrame)) *history {
	t.Helper()
	run := newPlan()
	run.Scenario.Events = []scenario.Event{{Action: scenario.ActionRewind}}
	run.Scenario.GoLiveAt = new(-warmup)
	h := newHistory(t, run, false)
	var rewinder *viewer
	h.scheduleTask(joinTime, func() { rewinder = h.addViewer() })
	h.scheduleTask(jumpTime, func() {
		rewinder.NoteRewind(rewindOffset)
		rewinder.HandleJump(0)
		rewinder.nextCounters, rewinder.handleFrame = map[media.StreamID]uint32{}, func(*sentFrame) {}
	})
	h.addViewer().handleFrame = func(frame *sentFrame) {
		if rewound := *frame; frame.captureTime >= jumpTime-rewindOffset && h.isShown(frame) && frame.Stream.Kind != media.ThumbnailVideo {
			rewound.RewindRate = 1
			h.scheduleTask(frame.captureTime+rewindOffset+100*time.Millisecond, func() { playFrame(rewinder, &rewound) })
		}
		h.viewers[0].playIfShown(frame)
	}
	return h
}

// evaluateRewind adds commands to those that start the meeting.
func evaluateRewind(h *history, addCommands func(h *commandHistory)) *checker.Result {
	commands := &commandHistory{history: h}
	for index := range speakerCount {
		commands.addCommand(control.MoveOnStage, getSpeakerHost(index), 0)
	}
	commands.addCommand(control.GoLive, checker.Host{}, 0)
	if addCommands != nil {
		addCommands(commands)
	}
	h.shard.NoteCommands(commands.commands, nil)
	return h.evaluateRun()
}

func TestRewindFigures(t *testing.T) {
	isMissed := func(frame *sentFrame) bool {
		return frame.captureTime >= 6*time.Second && frame.captureTime < 8*time.Second
	}
	for name, testCase := range map[string]struct {
		isPlayed func(frame *sentFrame) bool
		expected float64
	}{
		"all":               {func(*sentFrame) bool { return true }, 1},
		"2 s without sound": {func(frame *sentFrame) bool { return frame.Stream.Kind != media.Audio || !isMissed(frame) }, 0.86},
		"2 s of nothing":    {func(frame *sentFrame) bool { return frame.Stream.Kind == media.Audio || !isMissed(frame) }, 0.8},
	} {
		t.Run(name, func(t *testing.T) {
			result := evaluateRewind(addRewinder(t, func(attendee *viewer, frame *sentFrame) {
				if testCase.isPlayed(frame) {
					attendee.playFrame(frame)
				}
			}), nil)
			checkViolations(t, result)
			checkFigure(t, "rewind_on_time", result.Total.RewindOnTime, testCase.expected, 0.01+(1-testCase.expected)/2)
			checkFigure(t, "audio_on_time", result.Total.AudioOnTime, 1, 0)
			checkFigure(t, "rewind_start_p99_ms", result.Total.RewindStartP99, 1100, 1000) // It waits for a key frame.
		})
	}
}

func TestRewoundFrameIsDeliveredOnlyOnce(t *testing.T) {
	measureDelivery := func(isPlayed func(frame *sentFrame) bool) int64 {
		return evaluateRewind(addRewinder(t, func(attendee *viewer, frame *sentFrame) {
			if frame.Stream.Kind == media.Audio && isPlayed(frame) {
				attendee.playFrame(frame)
			}
		}), nil).Total.DeliveredBytes
	}
	baseBytes := measureDelivery(func(*sentFrame) bool { return false })
	for start, expected := range map[time.Duration]int64{5 * time.Second: 6000, joinTime: 0} {
		if added := measureDelivery(func(frame *sentFrame) bool { return frame.isCapturedIn(media.Audio, start, time.Second) }) - baseBytes; added != expected {
			t.Errorf("a second of audio from %v adds %d delivered bytes, expected %d", start, added, expected)
		}
	}
}

func TestViolationsOfRewoundFrames(t *testing.T) {
	for name, testCase := range map[string]struct {
		playFrame func(attendee *viewer, frame *sentFrame)
		expected  []checker.Violation
	}{
		"duplicate": {func(attendee *viewer, frame *sentFrame) {
			attendee.playFrame(frame)
			attendee.playFrame(frame)
		}, []checker.Violation{checker.Order}},
		"gap without a skip": {func(attendee *viewer, frame *sentFrame) { attendee.nextCounters[frame.Stream]++ }, []checker.Violation{checker.UnreportedGap}},
		"altered byte": {func(attendee *viewer, frame *sentFrame) {
			frame.Payloads = [][]byte{bytes.Clone(frame.Payloads[0])}
			frame.Payloads[0][100] ^= 1
			attendee.playFrame(frame)
		}, []checker.Violation{checker.WrongChunk}},
		"labelled as live": {func(attendee *viewer, frame *sentFrame) {
			frame.RewindRate = 0
			attendee.playFrame(frame)
		}, []checker.Violation{checker.LateAudio, checker.Order}},
		"jump of an attendee that is live": {func(attendee *viewer, frame *sentFrame) {
			attendee.playFrame(frame)
			attendee.history.viewers[0].HandleJump(0)
		}, []checker.Violation{checker.Order}},
	} {
		t.Run(name, func(t *testing.T) {
			checkViolations(t, evaluateRewind(addRewinder(t, func(attendee *viewer, frame *sentFrame) {
				if isFaultyAudio(frame) {
					testCase.playFrame(attendee, frame)
				} else {
					attendee.playFrame(frame)
				}
			}), nil), testCase.expected...)
		})
	}
}

// The rewinder plays what was captured at 5 s at 17.1 s.
func TestRewindMustFollowEachCommandWithin10Seconds(t *testing.T) {
	addCut := func(at time.Duration) func(h *commandHistory) {
		return func(h *commandHistory) {
			h.addCommand(control.CutRewind, checker.Host{}, at)
			h.commands[len(h.commands)-1].Cut = checker.Period{Start: 4900 * time.Millisecond, End: 5100 * time.Millisecond}
		}
	}
	// No server but the issuer has the mute until completeTime, so the frames were aired live.
	addMute := func(completeTime time.Duration) func(h *commandHistory) {
		return func(h *commandHistory) {
			h.addCommand(control.MuteSpeaker, getSpeakerHost(0), 4900*time.Millisecond)
			mute := &h.commands[len(h.commands)-1]
			mute.AppliedTimes, mute.CompleteTime = []time.Duration{completeTime, completeTime}, completeTime
			h.addCommand(control.UnmuteSpeaker, getSpeakerHost(0), 5100*time.Millisecond)
		}
	}
	addSwitch := func(enableTime time.Duration) func(h *commandHistory) {
		return func(h *commandHistory) {
			h.addCommand(control.DisableRewind, checker.Host{}, 5*time.Second)
			h.addCommand(control.EnableRewind, checker.Host{}, enableTime)
		}
	}
	for name, testCase := range map[string]struct {
		addCommands func(h *commandHistory)
		isViolation bool
	}{
		"recent cut": {addCut(8 * time.Second), false}, "old cut": {addCut(6 * time.Second), true},
		"recent mute": {addMute(8 * time.Second), false}, "old mute": {addMute(6 * time.Second), true},
		"off and on": {addSwitch(14 * time.Second), false}, "off": {addSwitch(16 * time.Second), true},
	} {
		t.Run(name, func(t *testing.T) {
			var expected []checker.Violation
			if testCase.isViolation {
				expected = append(expected, checker.OffAirPlayed)
			}
			checkViolations(t, evaluateRewind(addRewinder(t, (*viewer).playFrame), testCase.addCommands), expected...)
		})
	}
}
