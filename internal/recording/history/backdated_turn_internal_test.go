package history

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func TestBackdatedFramesDoNotReplaceThePreviousTurn(t *testing.T) {
	const switchTimestamp = 50_000
	previous, next := media.StreamID{Speaker: 1, Kind: media.MainVideo}, media.StreamID{Speaker: 2, Kind: media.MainVideo}
	var turns turnRecorder
	for _, stream := range []media.StreamID{previous, next} {
		for timestamp := uint32(0); timestamp <= switchTimestamp; timestamp += 400 {
			turns.addChunk(LiveChunk{
				Stream: stream, Timestamp: timestamp, CaptureTime: clock.Instant(time.Duration(timestamp) * media.TimestampUnit),
				IsOnAir: true, Channels: media.MainChannel, IsBackdated: stream == next,
			})
			if actual, expected := turns.shown.HasCounter(stream, timestamp), stream == previous || timestamp == switchTimestamp; actual != expected {
				t.Fatalf("for speaker %d, HasCounter(%d) is %t, expected %t", stream.Speaker, timestamp, actual, expected)
			}
		}
	}
}
