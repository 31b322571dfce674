package export_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The turn of speaker 2 has begun when the programme starts. Speaker 1 has the earlier key frame.
func TestProgrammeStartsWithItsFirstTurnAndTheOtherSpeakerKeepsTheirFrames(t *testing.T) {
	const frameInterval, frameCount = 40 * time.Millisecond, 50
	keyIndices := map[media.SpeakerID]int{1: 4, 2: 8}
	writer := newDirectoryWriter(t, observer{end: time.Hour, clockOffset: time.Hour})
	for index := range frameCount {
		for offset, channels := range []media.ChannelSet{0, media.MainChannel} {
			stream, captureTime := media.StreamID{Speaker: media.SpeakerID(offset + 1), Epoch: 1, Kind: media.MainVideo}, time.Duration(index)*frameInterval
			writer.addFrame(captureTime, history.LiveChunk{Stream: stream, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: true, Channels: channels},
				media.Frame{Kind: media.MainVideo, Codec: media.H264, IsKey: index == keyIndices[stream.Speaker], Payload: []byte{1}})
		}
	}
	writer.flushNotes(frameCount * frameInterval)
	selection, err := export.SelectFrames(t.Context(), writer.openArchive(), export.SelectionOptions{}, nil)
	testutil.CheckNoError(t, err)
	files := slices.DeleteFunc(selection.Files, func(file export.FileSelection) bool { return file.IsThumbnail })
	for index, speaker := range []media.SpeakerID{2, 1, 2} {
		file, expectedCount := files[index], frameCount-keyIndices[speaker]
		if len(file.Video) != 1 || file.Video[0].Stream.Speaker != speaker || len(file.Video[0].Frames) != expectedCount {
			t.Errorf("%s has the video %v, expected %d frames of speaker %d", file.Name, file.Video, expectedCount, speaker)
		}
	}
}
