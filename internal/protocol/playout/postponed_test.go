package playout_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/server/layout"
)

// measurePostponement switches a layout from a local speaker to one whose frames arrive after backboneDelay.
// It returns how long after its capture the layout dates the new key frame.
func measurePostponement(backboneDelay time.Duration) (postponement time.Duration) {
	var cache *livechunk.Cache
	channels := layout.New(layout.Config{
		GetCache: func(media.StreamID) *livechunk.Cache { return cache },
		PublishChunk: func(_ clock.Instant, chunk *livechunk.Chunk, _ media.ChannelSet, captureTime clock.Instant) {
			postponement = captureTime.Sub(chunk.CaptureTime)
		},
	})
	channels.SetControl(startTime, control.NewSnapshot("meeting", true))
	for index, delay := range []time.Duration{0, backboneDelay} {
		stream := media.StreamID{Epoch: 1, Speaker: media.SpeakerID(index + 1), Kind: media.MainVideo}
		channels.NotePresence(startTime, stream.Speaker, stream.Epoch, func(media.Kind) bool { return true })
		channels.MergeClaim(startTime, layout.Claim{Counter: uint64(stream.Speaker), Speaker: stream.Speaker})
		chunk := &livechunk.Chunk{Chunk: media.Chunk{Stream: stream}, Header: media.Header{Count: 1, IsKey: true}, CaptureTime: startTime.Add(-delay)}
		cache = livechunk.NewCache(stream)
		cache.AddChunk(startTime, chunk)
		channels.AddChunk(startTime, chunk)
	}
	return postponement
}

func TestPostponedFrameIsNotPlayedAfterTheVideoLimit(t *testing.T) {
	postponement := measurePostponement(250 * time.Millisecond)
	f := newFixture(t, stripe.FullLevel)
	f.scheduleSource(source{
		stream: mainStream, channels: media.MainChannel, startTime: int(postponement.Milliseconds()), frameCount: 1, chunkDelays: map[int]int{1: 650},
		postponement: postponement,
	})
	f.runUntil(2000)
	for _, frame := range f.played[mainStream] {
		if age := postponement + frame.age; age > playout.VideoLimit {
			t.Errorf("frame %d was played %v after its capture, expected at most %v", frame.index, age, playout.VideoLimit)
		}
	}
}
