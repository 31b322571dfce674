package export_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/testutil"
)

// writePictures records one second of main video, whose first frame is a key frame.
func writePictures(t *testing.T, pictures [][]byte) *directoryWriter {
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	for index, payload := range pictures {
		captureTime := time.Duration(index) * time.Second / time.Duration(len(pictures))
		writer.addFrame(captureTime, history.LiveChunk{
			Stream: media.StreamID{Speaker: 1, Kind: media.MainVideo}, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: true, Channels: media.MainChannel,
		}, media.Frame{Kind: media.MainVideo, Codec: media.H264, IsKey: index == 0, Payload: payload})
	}
	writer.flushNotes(time.Second)
	return writer
}

func TestFramesWithManySlicesAreExported(t *testing.T) {
	t.Parallel()
	pictures := encodeVideo(t, "testsrc2=size=64x1024:rate=10", "-slices", "64")
	if unitCount := bytes.Count(pictures[1], []byte{0, 0, 1}); unitCount <= 50 {
		t.Fatalf("a frame has %d NAL units, expected over 50", unitCount)
	}
	directory, _ := writePictures(t, pictures).exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg")})
	for _, name := range []string{"programme.mkv", export.MixedFileName, "speakers/speaker-1.mkv"} {
		pixels := runProgram(t, directory, "ffmpeg", "-i", name, "-fps_mode", "passthrough", "-s", "1x1", "-pix_fmt", "gray", "-f", "rawvideo", "-")
		if len(pixels) != len(pictures) {
			t.Errorf("%s decodes to %d frames, expected %d", name, len(pixels), len(pictures))
		}
	}
}

func TestMalformedFrameMakesTheExportIncomplete(t *testing.T) {
	t.Parallel()
	valid := encodeVideo(t, "testsrc2=size=64x64:rate=10")
	for index, expected := range map[int]string{0: "speakers/speaker-1 lacks 10 video frames", 6: "speakers/speaker-1 lacks 4 video frames"} {
		pictures := slices.Clone(valid)
		pictures[index] = []byte("no start code")
		summary, err := export.WriteFiles(t.Context(), writePictures(t, pictures).openArchive(), export.Options{OutputDirectory: t.TempDir()})
		testutil.CheckNoError(t, err)
		if summary.IsComplete || !strings.Contains(strings.Join(summary.Problems, "\n"), expected) {
			t.Errorf("IsComplete is %t with the problems %q, expected false and %q", summary.IsComplete, summary.Problems, expected)
		}
	}
}

// A program starts a new epoch at a key frame, which was captured before the old epoch's last audio.
func TestAudioAroundAChangeOfEpochStaysInTheSpeakersFile(t *testing.T) {
	t.Parallel()
	const packetCount, packetDuration = 50, 20 * time.Millisecond
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	addFrame := func(epoch media.Epoch, kind media.Kind, captureTime time.Duration) {
		writer.addFrame(captureTime, history.LiveChunk{
			Stream: media.StreamID{Speaker: 1, Epoch: epoch, Kind: kind}, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: true,
		}, media.Frame{Kind: kind, IsKey: true, Payload: []byte{1}})
	}
	addFrame(2, media.MainVideo, (packetCount/2-2)*packetDuration)
	for index := range packetCount {
		addFrame(media.Epoch(1+2*index/packetCount), media.Audio, time.Duration(index)*packetDuration)
	}
	writer.flushNotes(time.Second)
	selection, err := export.SelectFrames(t.Context(), writer.openArchive(), export.SelectionOptions{}, nil)
	testutil.CheckNoError(t, err)
	actualCount := 0
	for range selection.Files[1].Audio.IterateFrames() {
		actualCount++
	}
	if actualCount != packetCount || len(selection.Files) != 3 {
		t.Errorf("the speaker's file has %d packets, and there are %d files, expected %d and 3", actualCount, len(selection.Files), packetCount)
	}
}

func TestFramesBetweenThePartsOfAKeyFrameAreExportedBeforeIt(t *testing.T) {
	t.Parallel()
	earlier, later := encodeVideo(t, "testsrc2=size=64x64:rate=10"), encodeVideo(t, "testsrc=size=64x64:rate=10")
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	for _, step := range []struct {
		captureTime time.Duration
		frame       media.Frame
	}{
		{0, media.Frame{IsKey: true, Payload: earlier[0]}},
		{100 * time.Millisecond, media.Frame{IsKey: true, IsPartial: true, Payload: later[0][:100]}},
		{200 * time.Millisecond, media.Frame{IsInterleaved: true, Payload: earlier[1]}},
		{100 * time.Millisecond, media.Frame{IsPartial: true, Payload: later[0][100:200]}},
		{300 * time.Millisecond, media.Frame{IsInterleaved: true, Payload: earlier[2]}},
		{100 * time.Millisecond, media.Frame{Payload: later[0][200:]}},
		{400 * time.Millisecond, media.Frame{Payload: later[1]}},
	} {
		step.frame.Kind, step.frame.Codec = media.MainVideo, media.H264
		writer.addFrame(step.captureTime, history.LiveChunk{
			Stream: media.StreamID{Speaker: 1, Kind: media.MainVideo}, Timestamp: uint32(step.captureTime / media.TimestampUnit), IsOnAir: true, Channels: media.MainChannel,
		}, step.frame)
	}
	writer.flushNotes(time.Second)
	directory, _ := writer.exportFiles(export.Options{})
	expectedDirectory, _ := writePictures(t, slices.Concat(earlier[:3], later[:2])).exportFiles(export.Options{})
	for _, name := range []string{"programme.mkv", "speakers/speaker-1.mkv"} {
		if actual, expected := listPackets(t, directory, name, "v"), listPackets(t, expectedDirectory, name, "v"); !slices.Equal(actual, expected) || len(actual) != 5 {
			t.Errorf("%s has the packets %q, expected the five packets %q", name, actual, expected)
		}
	}
}

// The frames between the parts continue a picture from before the speaker went on air, so the export omits them.
func TestFirstKeyFrameIsExportedWithoutTheFramesBetweenItsParts(t *testing.T) {
	t.Parallel()
	earlier, later := encodeVideo(t, "testsrc2=size=64x64:rate=10"), encodeVideo(t, "testsrc=size=64x64:rate=10")
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	for _, step := range []struct {
		captureTime time.Duration
		frame       media.Frame
	}{
		{0, media.Frame{IsKey: true, IsPartial: true, Payload: later[0][:100]}},
		{100 * time.Millisecond, media.Frame{IsInterleaved: true, Payload: earlier[1]}},
		{0, media.Frame{IsPartial: true, Payload: later[0][100:200]}},
		{200 * time.Millisecond, media.Frame{IsInterleaved: true, Payload: earlier[2]}},
		{0, media.Frame{Payload: later[0][200:]}},
		{300 * time.Millisecond, media.Frame{Payload: later[1]}},
	} {
		step.frame.Kind, step.frame.Codec = media.MainVideo, media.H264
		writer.addFrame(step.captureTime, history.LiveChunk{
			Stream: media.StreamID{Speaker: 1, Kind: media.MainVideo}, Timestamp: uint32(step.captureTime / media.TimestampUnit), IsOnAir: true, Channels: media.MainChannel,
		}, step.frame)
	}
	writer.flushNotes(time.Second)
	directory, _ := writer.exportFiles(export.Options{})
	expectedDirectory, _ := writePictures(t, later[:2]).exportFiles(export.Options{})
	for _, name := range []string{"programme.mkv", "speakers/speaker-1.mkv"} {
		actual := slices.Compact(listPackets(t, directory, name, "v")) // A file repeats its first picture at its start.
		if expected := listPackets(t, expectedDirectory, name, "v"); !slices.Equal(actual, expected) || len(actual) != 2 {
			t.Errorf("%s has the packets %q, expected the two packets %q", name, actual, expected)
		}
	}
}
