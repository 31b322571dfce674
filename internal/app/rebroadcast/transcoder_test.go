package rebroadcast

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestConversionStartsAtThePositionWithAKeyFrame(t *testing.T) {
	const picture, sound = "-f lavfi -i testsrc=s=322x242:r=7:d=5 ", "-f lavfi -i sine=d=5 "
	ffmpegPath, video := testutil.FindProgram(t, "ffmpeg"), []media.Kind{media.MainVideo, media.ThumbnailVideo, media.MiddleVideo}
	for inputs, expectedKinds := range map[string][]media.Kind{picture + sound: append(video, media.Audio), picture: video, sound: {media.Audio}} {
		path := filepath.Join(t.TempDir(), "a replay.mp4")
		testutil.CheckNoError(t, exec.CommandContext(t.Context(), ffmpegPath, append(strings.Fields(inputs), path)...).Run())
		var tracks [media.KindCount][]convertedFrame
		testutil.CheckNoError(t, convertFile(t.Context(), ffmpegPath, source{path: path}, 2100*time.Millisecond, settings.Speaker{Bitrate: 2_500_000, MiddleBitrate: 600_000}, func(frame convertedFrame) error {
			tracks[frame.Kind] = append(tracks[frame.Kind], frame)
			return nil
		}))
		for kind, frames := range tracks {
			if isExpected := slices.Contains(expectedKinds, media.Kind(kind)); (len(frames) > 0) != isExpected {
				t.Errorf("%s: %v has %d frames, expected any: %v", inputs, media.Kind(kind), len(frames), isExpected)
			} else if isExpected {
				first, last := frames[0], frames[len(frames)-1]
				if !first.IsKey || first.offset.Abs() > packetDuration || (last.offset-2900*time.Millisecond).Abs() > 200*time.Millisecond {
					t.Errorf("%s: %v lasts from %v to %v and starts with a key frame: %v, expected 0 to 2.9 s and true", inputs, media.Kind(kind), first.offset, last.offset, first.IsKey)
				}
			}
		}
	}
}

func TestCaptionsLoseTheirMarkup(t *testing.T) {
	path := filepath.Join(t.TempDir(), "captions.de.vtt")
	const text = "WEBVTT - automatic\n\n00:00:01.500 --> 00:00:03.000\n<v A &gt; B>R&amp;D --&gt; &lt;b&gt;\n\n101:00:00.000 --> 101:01:00.000\nEnde\n"
	testutil.CheckNoError(t, os.WriteFile(path, []byte(text), 0o600))
	cues, err := readCaptions([]replay.CaptionTrack{{Language: "de", Path: path, IsAutomatic: true}})
	if err != nil || len(cues) != 2 || cues[0].Text != "R&D --> <b>" || cues[0].position != 1500*time.Millisecond || cues[0].DurationMs != 1500 ||
		cues[0].Source == "" || cues[1].position != 101*time.Hour || cues[1].DurationMs != 30_000 {
		t.Errorf("the cues are %+v with the error %v, expected the two of %q", cues, err, text)
	}
}
