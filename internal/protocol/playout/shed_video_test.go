package playout_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

func TestMainVideoReturnsWithAKeyFrameThatIsOlderThanTheThumbnail(t *testing.T) {
	f := newFixture(t, stripe.FullLevel)
	f.scheduleSource(source{stream: thumbnailStream, channels: media.MainChannel | media.FallbackChannel, frameCount: 9})
	f.scheduleSource(source{stream: mainStream, channels: media.MainChannel, startTime: 90, frameCount: 10, chunkDelays: map[int]int{1: 600}})
	f.runUntil(2000)
	if playedCount := len(f.played[mainStream]); playedCount != 10 {
		t.Errorf("%d main frames were played, expected 10", playedCount)
	}
}
