package browsertest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// ffmpegVideoOptions are the settings that docs/guides/encoders.md recommends.
const ffmpegVideoOptions = "-c:v libx264 -profile:v baseline -pix_fmt yuv420p -preset veryfast -tune zerolatency -bf 0 -g 60 -b:v 1200k -maxrate 1200k -bufsize 1200k"

// startFFmpeg publishes a moving picture in background and a tone of frequency. stop kills the encoder,
// which leaves its session open.
func startFFmpeg(t *testing.T, relay *directRelay, background color, frequency int, videoOptions string) (stop func()) {
	t.Helper()
	source := fmt.Sprintf("color=c=0x%02x%02x%02x:s=640x360:r=30[back];testsrc2=s=128x72:r=30[front];[back][front]overlay=x='mod(t*40,500)'",
		int(background[0]), int(background[1]), int(background[2]))
	inputs := fmt.Sprintf("-re -f lavfi -i %s -re -f lavfi -i sine=frequency=%d:sample_rate=48000", source, frequency)
	stop, _ = startEncoder(t, relay.getSpeakerLink(), inputs+" "+videoOptions)
	return stop
}

// startEncoder runs ffmpeg with options, which name its inputs and video settings, as the publisher of the
// speaker agent behind link. wait returns when ffmpeg has ended.
func startEncoder(t *testing.T, link, options string) (stop func(), wait func() error) {
	t.Helper()
	return startEncoderWithInput(t, link, options, nil)
}

// startEncoderWithInput is startEncoder with standardInput, on which "q" ends ffmpeg and its session.
func startEncoderWithInput(t *testing.T, link, options string, standardInput io.Reader) (stop func(), wait func() error) {
	t.Helper()
	agent, err := config.ParseLink(link)
	testutil.CheckNoError(t, err)
	arguments := strings.Fields(fmt.Sprintf("-loglevel warning %s -c:a libopus -ac 2 -b:a 48k -f whip -handshake_timeout 60000 -authorization %s %s/whip",
		options, agent.Token, agent.ServerURL))
	ctx, cancel := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, testutil.FindProgram(t, "ffmpeg"), arguments...)
	var output bytes.Buffer
	command.Stdin, command.Stderr = standardInput, &output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	wait = sync.OnceValue(command.Wait)
	t.Cleanup(func() {
		if err := wait(); t.Failed() {
			t.Logf("ffmpeg ended with %v: %s", err, &output)
		}
	})
	return cancel, wait
}

func getToneInput(seconds int) string {
	return fmt.Sprintf("-f lavfi -i sine=frequency=1000:sample_rate=48000:duration=%d", seconds)
}

func requireWHIPMuxer(t *testing.T) {
	t.Helper()
	testutil.FindWHIPEncoder(t)
}

func TestFFmpegPublishesAndRestarts(t *testing.T) {
	runInParallel(t)
	requireWHIPMuxer(t)
	relay := startDirectRelay(t)
	var lastLevel atomic.Uint32
	relay.update(func() { relay.observeAudio = func(frame media.Frame) { lastLevel.Store(uint32(frame.Level)) } })
	viewer := startBrowser(t).openPage(relay.getAttendeeLink())
	for index, background := range []color{{30, 60, 200}, {200, 120, 20}} {
		frequency := 1000 + 500*index
		stop := startFFmpeg(t, relay, background, frequency, ffmpegVideoOptions)
		viewer.waitForPicture("#stage", picture{name: "Speaker One", width: 640, color: background})
		viewer.waitForTone(frequency)
		// ffmpeg sends no level extension. Its sine has an amplitude of 1/8, spread over two channels.
		if level := lastLevel.Load(); level < 20 || level > 26 {
			t.Errorf("the decoded audio level is -%d dBov, expected -20 to -26", level)
		}
		stop()
	}

	startFFmpeg(t, relay, color{}, 1000, "-c:v libx264 -pix_fmt yuv444p -tune zerolatency -bf 0")
	waitUntil(t, func() error {
		if refusal := relay.speakerSite.Ingest.GetStatus().Refusal; !strings.Contains(refusal, "-pix_fmt yuv420p") {
			return fmt.Errorf("the refusal of 4:4:4 video is %q, expected it to name the pixel format", refusal)
		}
		return nil
	})
}

// decodeWithFFmpeg returns what ffmpeg writes for the file at path with outputOptions.
func decodeWithFFmpeg(t *testing.T, path, outputOptions string) []byte {
	t.Helper()
	arguments := append([]string{"-loglevel", "error", "-i", path}, strings.Fields(outputOptions+" -")...)
	output, err := exec.CommandContext(t.Context(), testutil.FindProgram(t, "ffmpeg"), arguments...).Output()
	if err != nil {
		t.Fatalf("ffmpeg %v: %v", arguments, err)
	}
	return output
}
