package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

// Speaker 1 loses its spool at lossTime, and the export has every saved chunk.
func TestSpoolLossExcusesOnlyTheOpenEpochsOfThatSpool(t *testing.T) {
	const endTime = warmup + measuredTime
	for name, test := range map[string]struct {
		lossTime                    time.Duration
		awaited                     []media.SpeakerID
		endsOffAir, expectViolation bool
	}{
		"its open epoch":                  {lossTime: warmup, awaited: []media.SpeakerID{1}},
		"also another speaker":            {lossTime: warmup, awaited: []media.SpeakerID{1, 2}, expectViolation: true},
		"an epoch from after the loss":    {awaited: []media.SpeakerID{1}, expectViolation: true},
		"an epoch that was saved off air": {lossTime: warmup, awaited: []media.SpeakerID{1}, endsOffAir: true, expectViolation: true},
		"another problem":                 {lossTime: warmup, expectViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCommandHistory(t)
			h.addCommand(control.EndMeeting, checker.Host{}, endTime)
			h.isMarked = func(frame *sentFrame) bool { return test.endsOffAir && frame.captureTime >= switchTime }
			h.scheduleTask(test.lossTime, h.speakers[0].NoteSpoolLoss)
			h.export.Time, h.export.IsSettled = 2*endTime, true
			for _, speaker := range test.awaited {
				h.export.Awaited = append(h.export.Awaited, media.StreamID{Epoch: media.NewEpoch(5, 3), Speaker: speaker})
			}
			if count := h.evaluateCommands().Violations[checker.WrongExportStatus.String()]; (count > 0) != test.expectViolation {
				t.Errorf("the count of %v is %d, expected a violation: %t", checker.WrongExportStatus, count, test.expectViolation)
			}
		})
	}
}

// The recording has a frame of speaker 1, and also its withdrawn provisional version.
func TestRestoredDiskExcusesADuplicateOnlyOutsideTheProgramme(t *testing.T) {
	for name, test := range map[string]struct{ isRestored, isInProgramme, expectViolation bool }{
		"restored":                  {isRestored: true},
		"restored, and shown twice": {isRestored: true, isInProgramme: true, expectViolation: true},
		"only copied":               {expectViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCommandHistory(t)
			saveFrame, speaker := h.saveFrame, h.speakers[0]
			h.saveFrame = func(frame *sentFrame) {
				if saveFrame(frame); !isAudioAt(frame, goLiveTime+time.Second) {
					return
				}
				stream := media.StreamID{Epoch: media.NewEpoch(0, 1), Speaker: 1, Kind: media.Audio}
				speaker.NoteProvisionalFrame(0, stream, 0, &media.Frame{Payload: frame.Payloads[0]}, frame.bodies)
				noteRestore := speaker.NoteDiskCopy()
				if speaker.NoteEpochWithdrawn(stream.Epoch); test.isRestored {
					noteRestore()
				}
				if h.shard.NoteRecordedChunk(media.Chunk{Stream: stream, Body: frame.bodies[0]}); test.isInProgramme {
					h.export.Programme.AddCounter(stream, 0)
				}
			}
			if count := h.evaluateCommands().Violations[checker.WrongChunk.String()]; (count > 0) != test.expectViolation {
				t.Errorf("the count of %v is %d, expected a violation: %t", checker.WrongChunk, count, test.expectViolation)
			}
		})
	}
}

func TestAnotherComputerExcusesADuplicateOnlyOutsideTheProgramme(t *testing.T) {
	for name, test := range map[string]struct{ isOtherComputer, isInProgramme, expectViolation bool }{
		"another computer":                  {isOtherComputer: true},
		"another computer, and shown twice": {isOtherComputer: true, isInProgramme: true, expectViolation: true},
		"the same computer":                 {expectViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCommandHistory(t)
			saveFrame, speaker := h.saveFrame, h.speakers[0]
			if test.isOtherComputer {
				speaker = speaker.AddComputer(1)
			}
			h.saveFrame = func(frame *sentFrame) {
				if saveFrame(frame); !isAudioAt(frame, goLiveTime+time.Second) {
					return
				}
				stream := media.StreamID{Epoch: media.NewEpoch(0, 1), Speaker: 1, Kind: media.Audio}
				speaker.NoteProvisionalFrame(0, stream, 0, &media.Frame{Payload: frame.Payloads[0]}, frame.bodies)
				if h.shard.NoteRecordedChunk(media.Chunk{Stream: stream, Body: frame.bodies[0]}); test.isInProgramme {
					h.export.Programme.AddCounter(stream, 0)
				}
			}
			if count := h.evaluateCommands().Violations[checker.WrongChunk.String()]; (count > 0) != test.expectViolation {
				t.Errorf("the count of %v is %d, expected a violation: %t", checker.WrongChunk, count, test.expectViolation)
			}
		})
	}
}
