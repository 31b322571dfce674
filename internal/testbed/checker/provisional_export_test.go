package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

func TestSavedProvisionalFrameMayBeOmittedOnlyForItsOwnFinalVersion(t *testing.T) {
	const frameTime = onAirTime + 4*time.Second
	for name, test := range map[string]struct {
		isFinalInFile, isOfOtherComputer bool
		expectedCount                    int64
	}{
		"a file has the final version": {true, false, 0},
		"no file has either":           {false, false, 2},
		"another computer captured it": {true, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newCommandHistory(t)
			if !test.isFinalInFile {
				h.isInFile = isOnAirExceptAt(frameTime)
			}
			saveFrame, speaker := h.saveFrame, h.speakers[0]
			if test.isOfOtherComputer {
				speaker = speaker.AddComputer(1)
			}
			h.saveFrame = func(frame *sentFrame) {
				if saveFrame(frame); !isAudioAt(frame, frameTime) {
					return
				}
				stream := media.StreamID{Epoch: media.NewEpoch(0, 1), Speaker: 1, Kind: media.Audio}
				speaker.NoteProvisionalFrame(0, stream, 0, &media.Frame{Payload: frame.Payloads[0], IsKey: true}, frame.bodies)
				for index := range uint8(2) {
					speaker.NoteAcknowledgment(0, deployment.ServerID{Index: index}, stream, 0, 1)
				}
				speaker.NoteChunksSaved(0, stream, 0, 1)
			}
			result := h.evaluateCommands()
			if count := result.ExportExemptions["final_version_exported"]; (count == 1) != (test.expectedCount == 0) {
				t.Errorf("the exemptions are %v, expected 1 frame under final_version_exported only without a violation", result.ExportExemptions)
			}
			if count := result.Violations[checker.OnAirNotExported.String()]; count != test.expectedCount {
				t.Errorf("the count of %v is %d, expected %d", checker.OnAirNotExported, count, test.expectedCount)
			}
		})
	}
}
