package board

import (
	"crypto/sha256"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livetext"
)

// This file has all that attendees receive. internal/app/web/assets/live_text.js describes the same values.

type captionItem struct {
	Language string `json:"language"`
	Text     string `json:"text"`
	// DurationMs counts from the item's time.
	DurationMs int64 `json:"duration_ms"`
}

func newItem(key string, value any) livetext.Item {
	return livetext.Item{Key: key, Value: string(encodeJSON(value))}
}

// ListCaptionItems returns the languages, and the captions that attendees see at wallTime. now is that time on the machines' clock.
func (board *Board) ListCaptionItems(wallTime time.Time, now clock.Instant) (items []livetext.Item) {
	if languages := board.ListLanguages(); len(languages) > 0 {
		items = append(items, newItem("languages", languages))
	}
	for _, caption := range board.captions.listCurrentCaptions(wallTime.UnixMilli()) {
		digest := sha256.Sum256([]byte(caption.Language + " " + caption.ID))
		item := newItem(fmt.Sprintf("caption/%x", digest[:5]), captionItem{caption.Language, caption.Text, caption.getExpiryTime() - caption.StartTime})
		item.Time = now.Add(time.UnixMilli(caption.StartTime).Sub(wallTime))
		items = append(items, item)
	}
	return items
}
