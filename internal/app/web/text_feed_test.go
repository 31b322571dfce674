package web

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livetext"
)

func TestAgentKeepsARepeatedItemThroughManyCaptions(t *testing.T) {
	var carousel livetext.Carousel
	var assembler livetext.Assembler
	stream := textStream{feed: &TextFeed{}}
	for second := range 3 * livetext.MaxItemCount {
		now := clock.Instant(time.Duration(10+second) * time.Second)
		carousel.SetItems(now, []livetext.Item{{Key: "languages", Value: "[]"}, {Key: fmt.Sprint("caption/", second), Value: "{}"}})
		assembler.AddText(carousel.TakeText(now), now, stream.feed.PlayText)
	}
	if refused := stream.getUpdates(func(int) bool { return false }); refused != nil {
		t.Errorf("a stream without budget got %d items, expected none", len(refused))
	}
	updates := stream.getUpdates(nil)
	if len(updates) != livetext.MaxItemCount || !slices.ContainsFunc(updates, func(update textUpdate) bool { return update.Key == "languages" }) {
		t.Errorf("a new page gets %d items, expected %d with the languages", len(updates), livetext.MaxItemCount)
	}
}

func TestOnlyAChangedCaptionSignalsAStream(t *testing.T) {
	stream := textStream{feed: &TextFeed{}}
	for _, test := range []struct {
		item           livetext.Item
		expectedSignal bool
	}{
		{livetext.Item{Key: "index", Value: "1"}, false},
		{livetext.Item{Key: "caption/1", Value: "1"}, true},
		{livetext.Item{Key: "caption/1", Value: "1"}, false},
		{livetext.Item{Key: "caption/1", Value: "2"}, true},
	} {
		stream.getUpdates(nil)
		stream.feed.PlayText(test.item)
		isSignaled := true
		select {
		case <-stream.getSignal():
		default:
			isSignaled = false
		}
		if isSignaled != test.expectedSignal {
			t.Errorf("the signal is %v after %+v, expected %v", isSignaled, test.item, test.expectedSignal)
		}
	}
}
