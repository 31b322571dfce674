package export_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/testutil"
)

// An encoder that sends nothing between its scenes has the same gaps in its thumbnail, which has only its key frames.
func TestProgrammeHasEveryFrameOfShortScenes(t *testing.T) {
	const frameInterval, sceneFrameCount, sceneCount, period = 40 * time.Millisecond, 20, 4, 4 * time.Second
	writer := newDirectoryWriter(t, observer{end: time.Hour, clockOffset: time.Hour})
	addFrame := func(kind media.Kind, channels media.ChannelSet, captureTime time.Duration, isKey bool) {
		stream := media.StreamID{Speaker: 1, Epoch: 1, Kind: kind}
		codec := media.H264
		if kind == media.Audio {
			codec = media.Opus
		}
		writer.addFrame(captureTime, history.LiveChunk{Stream: stream, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: true, Channels: channels},
			media.Frame{Kind: kind, Codec: codec, IsKey: isKey, Payload: []byte{1}})
	}
	for sceneIndex := range time.Duration(sceneCount) {
		addFrame(media.ThumbnailVideo, 0, sceneIndex*period, true)
		for index := range time.Duration(sceneFrameCount) {
			addFrame(media.MainVideo, media.MainChannel, sceneIndex*period+index*frameInterval, index == 0)
		}
		for offset := time.Duration(0); offset < period; offset += frameInterval {
			addFrame(media.Audio, 0, sceneIndex*period+offset, true)
		}
	}
	writer.flushNotes(sceneCount * period)
	selection, err := export.SelectFrames(t.Context(), writer.openArchive(), export.SelectionOptions{}, nil)
	testutil.CheckNoError(t, err)
	mainCount := 0
	for _, clip := range selection.Files[0].Video {
		if clip.Stream.Kind == media.MainVideo {
			mainCount += len(clip.Frames)
		}
	}
	if mainCount != sceneCount*sceneFrameCount {
		t.Errorf("%s has %d frames of the main video, expected %d", selection.Files[0].Name, mainCount, sceneCount*sceneFrameCount)
	}
}

// A gateway gives the frames of a queue that never ended a span of a minute, which starts before the speaker's program.
func TestWithheldFramesFromBeforeTheOriginOfTheirEpochAreNamed(t *testing.T) {
	const frameInterval, duration, origin = 20 * time.Millisecond, 5 * time.Second, clock.Instant(time.Hour)
	writer := newDirectoryWriter(t, observer{end: time.Hour, clockOffset: time.Hour})
	for captureTime := time.Duration(0); captureTime < 2*duration; captureTime += frameInterval {
		frame := media.Frame{Kind: media.Audio, Codec: media.Opus, IsKey: true, CaptureTime: origin.Add(captureTime), Payload: []byte{0xf8}}
		if captureTime < duration {
			frame.SourceTime, frame.LatestSourceTime = frame.CaptureTime.Add(-time.Minute), frame.CaptureTime
		}
		stream := media.StreamID{Speaker: 1, Epoch: 1, Kind: media.Audio}
		writer.addFrame(captureTime, history.LiveChunk{Stream: stream, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: captureTime >= duration}, frame)
	}
	writer.flushNotes(2 * duration)
	selection, err := export.SelectFrames(t.Context(), writer.openArchive(), export.SelectionOptions{}, nil)
	testutil.CheckNoError(t, err)
	if withheld := selection.Withheld; len(withheld) != 1 || withheld[0].EndSeconds-withheld[0].StartSeconds < (duration-2*frameInterval).Seconds() {
		t.Errorf("Withheld is %+v, expected one part of %v", withheld, duration)
	}
}
