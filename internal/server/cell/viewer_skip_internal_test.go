package cell

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media"
)

func TestViewerSkipCoversConsecutiveLostAndDiscardedChunks(t *testing.T) {
	stream, otherStream := media.StreamID{Speaker: 1}, media.StreamID{Speaker: 2}
	player := viewerPlayer{&Viewer{}}
	for _, step := range []struct {
		name                      string
		stream                    media.StreamID
		firstCounter              uint32
		playoutSkip, expectedSkip media.Skip
	}{
		{"the first frame", stream, 2, media.Skip{Stream: stream, FirstCounter: 1, EndCounter: 2}, media.Skip{}},
		{"discarded and lost chunks", stream, 9, media.Skip{Stream: stream, FirstCounter: 7, EndCounter: 9}, media.Skip{Stream: stream, FirstCounter: 4, EndCounter: 9}},
		{"another stream", otherStream, 20, media.Skip{}, media.Skip{}},
		{"no gap", stream, 11, media.Skip{}, media.Skip{}},
		{"discarded chunks", stream, 15, media.Skip{}, media.Skip{Stream: stream, FirstCounter: 13, EndCounter: 15}},
		{"a new epoch", media.StreamID{Speaker: 1, Epoch: 1}, 0, media.Skip{}, media.Skip{}},
	} {
		frame := media.PlayedFrame{Stream: step.stream, FirstCounter: step.firstCounter, Payloads: make([][]byte, 2), Skip: step.playoutSkip}
		if player.extendSkip(&frame); frame.Skip != step.expectedSkip {
			t.Errorf("%s: Skip is %+v, expected %+v", step.name, frame.Skip, step.expectedSkip)
		}
	}
}
