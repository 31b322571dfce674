package web

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/livetext"
)

// textUpdate is a livetext.Item in a viewerEvent.
type textUpdate struct {
	Key   string          `json:"key"`
	Value json.RawMessage `json:"value"`
	// DelayMs is the time from the event until the item is due. It may be negative.
	DelayMs int64 `json:"delay_ms"`
}

type textEntry struct {
	livetext.Item
	revision int
}

// TextFeed holds the text that event streams send to pages. Its methods are safe for concurrent use. The zero value is empty.
type TextFeed struct {
	mutex sync.Mutex
	// entries is ordered by revision.
	entries  []textEntry
	revision int
	// captionSignal is closed and cleared when a caption changes. Other items can wait for a stream's next poll.
	captionSignal chan struct{}
}

// PlayText implements livetext.Player.
func (feed *TextFeed) PlayText(item livetext.Item) {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if index := slices.IndexFunc(feed.entries, func(entry textEntry) bool { return entry.Key == item.Key }); index >= 0 {
		if feed.entries[index].Value == item.Value {
			return
		}
		feed.entries = slices.Delete(feed.entries, index, index+1)
	}
	if item.Value != "" {
		feed.revision++
		feed.entries = append(feed.entries, textEntry{item, feed.revision})
	}
	if feed.captionSignal != nil && strings.HasPrefix(item.Key, board.CaptionKeyPrefix) {
		close(feed.captionSignal)
		feed.captionSignal = nil
	}
}

// ReplaceItems makes items, which are due playoutDelay after their times, the only ones.
func (feed *TextFeed) ReplaceItems(items []livetext.Item, playoutDelay time.Duration) {
	for _, item := range items {
		item.Time = item.Time.Add(playoutDelay)
		feed.PlayText(item)
	}
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	feed.entries = slices.DeleteFunc(feed.entries, func(entry textEntry) bool {
		return !slices.ContainsFunc(items, func(item livetext.Item) bool { return item.Key == entry.Key })
	})
}

// textStream is one event stream's position in feed.
type textStream struct {
	feed     *TextFeed
	revision int
	updates  []textUpdate
	signal   <-chan struct{}
}

// getSignal returns a channel that is closed when a caption changes after the last getUpdates.
func (stream *textStream) getSignal() <-chan struct{} { return stream.signal }

// getUpdates returns the items that have changed since its previous result. Without a change, or if reserveBytes refuses their
// size, it returns that result again, which causes no event. reserveBytes may be nil.
func (stream *textStream) getUpdates(reserveBytes func(byteCount int) bool) []textUpdate {
	feed := stream.feed
	if feed == nil {
		return nil
	}
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	if feed.captionSignal == nil {
		feed.captionSignal = make(chan struct{})
	}
	stream.signal = feed.captionSignal
	const syntaxBytes = 40
	var updates []textUpdate
	now, byteCount := native.ReadClock(), 0
	for _, entry := range feed.entries {
		if entry.revision > stream.revision {
			updates = append(updates, textUpdate{Key: entry.Key, Value: json.RawMessage(entry.Value), DelayMs: entry.Time.Sub(now).Milliseconds()})
			byteCount += syntaxBytes + len(entry.Key) + len(entry.Value)
		}
	}
	if updates != nil && (reserveBytes == nil || reserveBytes(byteCount)) {
		stream.revision, stream.updates = feed.revision, updates
	}
	return stream.updates
}
