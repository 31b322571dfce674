package export_test

import (
	"testing"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// A WHIP encoder's video is recorded as it is sent. Here a white square of a 16:9 picture is coded with samples of 4:3.
func TestAnamorphicPictureKeepsItsShapeInTheMP4(t *testing.T) {
	t.Parallel()
	const width = 640
	pictures := encodeVideo(t, "color=black:size=640x360:rate=10,drawbox=200:100:120:120:white:fill,scale=480:360")
	directory, _ := writePictures(t, pictures).exportFiles(export.Options{FFmpegPath: testutil.FindProgram(t, "ffmpeg")})
	// The filter converts to square samples, as a player does.
	luma := runProgram(t, directory, "ffmpeg", "-i", export.MixedFileName, "-ss", "0.5", "-frames:v", "1",
		"-vf", "scale=640:640/dar", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	rows, columns := map[int]bool{}, map[int]bool{}
	for index, value := range luma {
		if value >= 128 {
			rows[index/width], columns[index%width] = true, true
		}
	}
	if len(rows) == 0 {
		t.Fatal("the picture has no white pixel, expected a square")
	}
	bug := knownbug.ExpectFailure(t, "V3", `^the square's width is 7[3-7]% of its height`)
	if percent := 100 * len(columns) / len(rows); percent < 97 || percent > 103 {
		bug.Errorf("the square's width is %d%% of its height, expected 100%%", percent)
	}
}
