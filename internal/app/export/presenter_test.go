package export_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The slide is grey with a white bottom right corner, and the camera is red.
func TestPresentersCameraCoversNoPartOfTheSlide(t *testing.T) {
	t.Parallel()
	const width, height, cornerWidth, cornerHeight, frameRate = 640, 360, 100, 50, 10
	payloads := map[media.Kind][][]byte{
		media.MainVideo:      encodeVideo(t, "color=gray:size=640x360:rate=10,drawbox=540:310:100:50:white:fill"),
		media.ThumbnailVideo: encodeVideo(t, "color=red:size=320x180:rate=10"),
	}
	writer := newDirectoryWriter(t, observer{end: time.Hour})
	// The speaker presents in the first second only.
	for index := range 2 * frameRate {
		captureTime := time.Duration(index) * time.Second / frameRate
		for _, kind := range []media.Kind{media.MainVideo, media.ThumbnailVideo} {
			live := history.LiveChunk{Stream: media.StreamID{Speaker: 1, Kind: kind}, Timestamp: uint32(captureTime / media.TimestampUnit), IsOnAir: true, Channels: media.ChannelSet(kind)}
			writer.addFrame(captureTime, live, media.Frame{Kind: kind, Codec: media.H264, IsKey: index%frameRate == 0, IsPresenting: index < frameRate, Payload: payloads[kind][index%frameRate]})
		}
	}
	writer.flushNotes(2 * time.Second)
	directory, _ := writer.exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg")})
	countPixels := func(seconds string, color [3]byte) (count int) {
		pixels := runProgram(t, directory, "ffmpeg", "-i", export.MixedFileName, "-ss", seconds, "-frames:v", "1", "-pix_fmt", "rgb24", "-f", "rawvideo", "-")
		if len(pixels) != 3*width*height {
			t.Fatalf("the frame at %s s has %d bytes, expected %d", seconds, len(pixels), 3*width*height)
		}
		for ; len(pixels) > 0; pixels = pixels[3:] {
			if bytes.Equal([]byte{pixels[0] / 192, pixels[1] / 192, pixels[2] / 192}, color[:]) {
				count++
			}
		}
		return count
	}
	white, red := [3]byte{1, 1, 1}, [3]byte{1, 0, 0}
	const cornerCount = cornerWidth * cornerHeight
	if whiteCount, redCount := countPixels("0.5", white), countPixels("0.5", red); whiteCount < cornerCount*6/10 || redCount < width*height/40 {
		t.Errorf("the presentation has %d pixels of the slide's corner and %d of the camera, expected at least %d and %d", whiteCount, redCount, cornerCount*6/10, width*height/40)
	}
	if whiteCount, redCount := countPixels("1.5", white), countPixels("1.5", red); whiteCount < cornerCount*95/100 || redCount > 0 {
		t.Errorf("the picture after the presentation has %d pixels of its corner and %d of the camera, expected %d and 0", whiteCount, redCount, cornerCount)
	}
}
