package export_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// squareSource is a white square in a 16:9 picture. Scaled to 480x360, it has samples of 4:3.
const squareSource = "color=black:size=640x360:rate=10,drawbox=200:100:120:120:white:fill"

// checkSquare expects the picture of the file name at position, in seconds, to show a square.
func checkSquare(t *testing.T, directory, name, position string, reporter testing.TB) {
	t.Helper()
	const width = 640
	// The filter converts to square samples, as a player does.
	luma := runProgram(t, directory, "ffmpeg", "-i", name, "-ss", position, "-frames:v", "1", "-vf", "scale=640:640/dar", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	rows, columns := map[int]bool{}, map[int]bool{}
	for index, value := range luma {
		if value >= 128 {
			rows[index/width], columns[index%width] = true, true
		}
	}
	if len(rows) == 0 {
		t.Fatalf("%s has no white pixel at %s s, expected a square", name, position)
	}
	if percent := 100 * len(columns) / len(rows); percent < 97 || percent > 103 {
		reporter.Errorf("in %s at %s s the square's width is %d%% of its height, expected 100%%", name, position, percent)
	}
}

// A WHIP encoder's video is recorded as it is sent.
func TestAnamorphicPictureKeepsItsShapeInTheMP4(t *testing.T) {
	t.Parallel()
	directory, _ := writePictures(t, encodeVideo(t, squareSource+",scale=480:360")).exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg")})
	checkSquare(t, directory, export.MixedFileName, "0.5", t)
	checkSquare(t, directory, "speakers/speaker-1.mkv", "0.5", t)
}

func TestAnamorphicPictureAfterAnotherKeepsItsShapeInTheMP4(t *testing.T) {
	t.Parallel()
	first, writer := encodeVideo(t, squareSource), newDirectoryWriter(t, observer{end: time.Hour})
	for index, payload := range slices.Concat(first, encodeVideo(t, squareSource+",scale=480:360")) {
		captureTime := time.Duration(index) * time.Second / time.Duration(len(first))
		writer.addFrame(captureTime, history.LiveChunk{
			Stream: media.StreamID{Speaker: 1, Kind: media.MainVideo}, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: true, Channels: media.MainChannel,
		}, media.Frame{Kind: media.MainVideo, Codec: media.H264, IsKey: index%len(first) == 0, Payload: payload})
	}
	writer.flushNotes(2 * time.Second)
	directory, _ := writer.exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg")})
	checkSquare(t, directory, export.MixedFileName, "0.5", t)
	checkSquare(t, directory, export.MixedFileName, "1.5", knownbug.ExpectFailure(t, "V3", `the square's width is 7[3-7]% of its height`))
}
