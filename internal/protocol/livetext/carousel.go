package livetext

import (
	"hash/fnv"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
)

const (
	// changeBytesPerSecond carries two captions a second in each of eight languages. Repetitions have their own rate, so neither
	// starves the other. Together they are 32 kbit/s.
	changeBytesPerSecond, repeatBytesPerSecond = 3000, 1000
	// repeatInterval is the wait of a late joiner, unless the items exceed what repeatBytesPerSecond sends in that time.
	repeatInterval = 2 * time.Second
	burstDuration  = 500 * time.Millisecond
	// chunkHeaderBytes bounds the encoding of a chunk without its key and fragment.
	chunkHeaderBytes = 13
	// maxTextBytes bounds the result of TakeText.
	maxTextBytes = chunkHeaderBytes + MaxKeyBytes + maxFragmentBytes
)

type carouselEntry struct {
	Item
	isChanged bool
	// queueTime is the time of the first unsent change, or else of the last transmission.
	queueTime clock.Instant
}

// Carousel schedules a server's items. The zero value is empty.
type Carousel struct {
	entries                      []carouselEntry
	changeLimiter, repeatLimiter ratelimit.Limiter
	// pending has the remaining chunks of the item in transmission, and pendingTime its Item.Time.
	pending     []chunk
	pendingTime clock.Instant
}

// SetItems replaces all items. It ignores one whose value is empty, or that exceeds MaxKeyBytes or MaxValueBytes.
func (carousel *Carousel) SetItems(now clock.Instant, items []Item) {
	entries := make([]carouselEntry, 0, len(items))
	for _, item := range items {
		if item.Value == "" || len(item.Key) > MaxKeyBytes || len(item.Value) > MaxValueBytes {
			continue
		}
		entry := carouselEntry{Item: item, isChanged: true, queueTime: now}
		if index := slices.IndexFunc(carousel.entries, func(old carouselEntry) bool { return old.Key == item.Key }); index >= 0 {
			if old := carousel.entries[index]; old.isChanged || old.Value == item.Value {
				entry.isChanged, entry.queueTime = old.isChanged, old.queueTime
			}
		}
		entries = append(entries, entry)
	}
	carousel.entries = entries
}

// TakeText returns the chunks for the manifest that is sealed at now, or nil.
func (carousel *Carousel) TakeText(now clock.Instant) (text []byte) {
	for len(carousel.pending) > 0 || carousel.startTransmission(now) {
		next := carousel.pending[0]
		if carousel.pendingTime != 0 {
			next.offset = carousel.pendingTime.Sub(now)
		}
		extended := appendChunk(text, next)
		if len(text) > 0 && len(extended) > maxTextBytes {
			break
		}
		text, carousel.pending = extended, carousel.pending[1:]
	}
	return text
}

// startTransmission fills pending, and reports whether an item is due within the rates.
func (carousel *Carousel) startTransmission(now clock.Instant) bool {
	var entry *carouselEntry
	limiter, bytesPerSecond := &carousel.changeLimiter, changeBytesPerSecond
	if limiter.HasTokens(now, burstDuration) {
		entry = carousel.findOldestEntry(func(next *carouselEntry) bool { return next.isChanged && !next.IsDeferrable })
	}
	// Deferrable changes leave half of the burst to the others. One that waits for repeatInterval also queues as a repetition, so none starves.
	if entry == nil && limiter.HasTokens(now, burstDuration/2) {
		entry = carousel.findOldestEntry(func(next *carouselEntry) bool { return next.isChanged })
	}
	if entry == nil && carousel.repeatLimiter.HasTokens(now, burstDuration) {
		limiter, bytesPerSecond = &carousel.repeatLimiter, repeatBytesPerSecond
		entry = carousel.findOldestEntry(func(next *carouselEntry) bool {
			return (!next.isChanged || next.IsDeferrable) && now.Sub(next.queueTime) >= repeatInterval
		})
	}
	if entry == nil {
		return false
	}
	entry.isChanged, entry.queueTime = false, now
	carousel.pending, carousel.pendingTime = splitItem(entry.Item), entry.Time
	byteCount := len(entry.Value) + len(carousel.pending)*(chunkHeaderBytes+len(entry.Key))
	limiter.DebitTokens(now, time.Duration(byteCount)*time.Second/time.Duration(bytesPerSecond))
	return true
}

// findOldestEntry returns the entry with the earliest queueTime for which isCandidate is true, or nil.
func (carousel *Carousel) findOldestEntry(isCandidate func(entry *carouselEntry) bool) (oldest *carouselEntry) {
	for index := range carousel.entries {
		entry := &carousel.entries[index]
		if isCandidate(entry) && (oldest == nil || entry.queueTime < oldest.queueTime) {
			oldest = entry
		}
	}
	return oldest
}

func splitItem(item Item) []chunk {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(item.Value)) // A hash accepts every write.
	chunks := make([]chunk, (len(item.Value)+maxFragmentBytes-1)/maxFragmentBytes)
	for index := range chunks {
		fragment := item.Value[index*maxFragmentBytes : min((index+1)*maxFragmentBytes, len(item.Value))]
		chunks[index] = chunk{key: item.Key, version: hash.Sum32(), index: uint8(index), count: uint8(len(chunks)), fragment: fragment}
	}
	return chunks
}
