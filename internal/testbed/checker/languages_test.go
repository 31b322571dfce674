package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

const interpreterID, interpretedLanguage = speakerCount + 1, media.Language(2)

func newInterpretedHistory(t *testing.T) *history {
	t.Helper()
	run := newPlan()
	run.Scenario.Languages = []scenario.Language{{Language: interpretedLanguage}}
	run.Speakers = append(run.Speakers, plan.Speaker{ID: interpreterID, Language: interpretedLanguage})
	return newHistory(t, run, false)
}

func TestInterpreterIsOwedOnlyToItsListeners(t *testing.T) {
	h := newInterpretedHistory(t)
	listener, other := h.addViewer(), h.addViewer()
	listener.SetLanguage(interpretedLanguage)
	listener.handleFrame = func(frame *sentFrame) {
		if frame.Stream.Speaker != interpreterID || !frame.isCapturedIn(media.Audio, warmup+time.Second, measuredTime/10) {
			listener.playIfShown(frame)
		}
	}
	other.handleFrame = func(frame *sentFrame) {
		if frame.Stream.Speaker != interpreterID {
			other.playIfShown(frame)
		}
	}
	result := h.evaluateRun()
	checkViolations(t, result)
	checkFigure(t, "interpretation_on_time", result.Languages[interpretedLanguage.String()].InterpretationOnTime, 0.9, 0.001)
	checkFigure(t, "audio_on_time", result.Total.AudioOnTime, 1-2.0/(2*21+20), 0.001) // The speakers overlap for 1 s of 20.
}

func TestPlayoutViolationsOfAnInterpreter(t *testing.T) {
	for name, testCase := range map[string]struct {
		selected  media.Language
		playFrame func(attendee *viewer, frame *sentFrame)
		expected  checker.Violation
	}{
		"not selected": {media.OriginalLanguage, (*viewer).playFrame, checker.WrongChunk},
		"labelled as the original": {interpretedLanguage, func(attendee *viewer, frame *sentFrame) {
			altered := *frame
			altered.Header.Language = media.OriginalLanguage
			attendee.playFrame(&altered)
		}, checker.WrongChunk},
		"duplicate": {interpretedLanguage, func(attendee *viewer, frame *sentFrame) {
			attendee.playFrame(frame)
			attendee.playFrame(frame)
		}, checker.Order},
		"late": {interpretedLanguage, func(attendee *viewer, frame *sentFrame) {
			attendee.history.scheduleTask(frame.captureTime+checker.PlayDeadline+1, func() { attendee.playFrame(frame) })
		}, checker.LateAudio},
	} {
		t.Run(name, func(t *testing.T) {
			h := newInterpretedHistory(t)
			attendee := h.addViewer()
			attendee.SetLanguage(testCase.selected)
			attendee.handleFrame = func(frame *sentFrame) {
				if frame.Stream.Speaker == interpreterID && isFaultyAudio(frame) {
					testCase.playFrame(attendee, frame)
				}
			}
			checkViolations(t, h.evaluateRun(), testCase.expected)
		})
	}
}
