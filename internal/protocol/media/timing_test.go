package media_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLargestFrameWithAllItsTimesFitsItsBodies(t *testing.T) {
	const captureTime = clock.Instant(time.Hour)
	bodies, err := media.SplitFrame(media.Frame{
		Kind: media.MainVideo, CaptureTime: captureTime, LiveDelay: 4 * time.Second,
		SourceTime: captureTime.Add(time.Second), LatestSourceTime: captureTime.Add(3 * time.Second),
		Payload: make([]byte, media.MaxFrameChunkCount*(media.MaxPayloadBytes-media.MaxTimingBytes)),
	}, 7)
	testutil.CheckNoError(t, err)
	header, _, err := media.ParseBody(bodies[media.MaxFrameChunkCount-1])
	testutil.CheckNoError(t, err)
	actual := [...]uint32{header.Timestamp, header.GetSourceTimestamp(), header.SourceSpan, header.GetLiveTimestamp()}
	if expected := [...]uint32{7, 10_007, 20_000, 40_007}; actual != expected {
		t.Errorf("the timestamp, source timestamp, source span and live timestamp are %v, expected %v", actual, expected)
	}
}
