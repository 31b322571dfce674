package gateway_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// The shared port stays open, so ffmpeg notices nothing until its ICE consent expires after 30 s.
func TestReplacedFFmpegOnASharedPortExitsWithinSeconds(t *testing.T) {
	t.Parallel()
	test := newFixture(t, serverConfig)
	exited := startFFmpeg(t, test.mux, "-re -f lavfi -i sine=sample_rate=48000")
	test.receiveFrames(1)
	firstID := test.ingest.GetStatus().SessionID
	startFFmpeg(t, test.mux, "-re "+toneInput)
	for test.ingest.GetStatus().SessionID == firstID {
		test.receiveFrames(1)
	}
	const frameCount = 150
	test.receiveFrames(frameCount)
	if bug := knownbug.ExpectFailure(t, "J-26", "still runs"); exited.Err() == nil {
		bug.Errorf("the first ffmpeg still runs after %d frames of the second, expected its exit", frameCount)
	}
}
