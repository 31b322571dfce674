package store

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

const (
	initialRingLength = 16
	// maxRingLength holds two of the largest frames.
	maxRingLength = 2 * media.MaxFrameChunkCount
)

// Entry is a chunk that a manifest has announced. Its times are region times.
type Entry struct {
	// Body is nil until the chunk has arrived and matched Digest.
	Body        []byte
	CaptureTime clock.Instant
	// AnnounceTime is the End of the manifest.
	AnnounceTime clock.Instant
	Digest       suite.Digest
	// Stripes is empty for audio.
	Stripes        stripe.Mask
	Channels       media.ChannelSet
	isAnnounced    bool
	postponementMs uint16
}

// GetPostponement returns by how much a speaker switch has made CaptureTime later than the true capture.
func (entry *Entry) GetPostponement() time.Duration {
	return time.Duration(entry.postponementMs) * time.Millisecond
}

// Track holds the entries of one stream with counters from First up to, and excluding, End.
type Track struct {
	firstKey   media.ChunkKey
	First, End uint32
	ring       []Entry
	Stream     media.StreamID
	// frameChunkCount chunks have been announced with frameCaptureTime.
	frameCaptureTime clock.Instant
	frameChunkCount  int
	// grace is what a large thumbnail frame adds to this track's age limits until graceEnd.
	grace    time.Duration
	graceEnd clock.Instant
}

// GetEntry returns the entry at counter, or nil if no manifest has announced it. The pointer is valid
// until the next call of Store.AddManifest or Store.ExpireMedia.
func (track *Track) GetEntry(counter uint32) *Entry {
	if counter-track.First >= track.End-track.First {
		return nil
	}
	if entry := track.getSlot(counter); entry.isAnnounced {
		return entry
	}
	return nil
}

// FindAnnounced returns the first announced entry at or after counter, or nil.
func (track *Track) FindAnnounced(counter uint32) (found uint32, entry *Entry) {
	for found = max(counter, track.First); found < track.End; found++ {
		if entry = track.getSlot(found); entry.isAnnounced {
			return found, entry
		}
	}
	return 0, nil
}

func (track *Track) getSlot(counter uint32) *Entry {
	return &track.ring[counter&uint32(len(track.ring)-1)]
}

// reserveSlot extends the track to include counter. It returns nil if counter is too far behind.
func (track *Track) reserveSlot(counter uint32) *Entry {
	if track.First == track.End || counter >= track.First && counter-track.First >= maxRingLength {
		clear(track.ring)
		track.setWindow(counter, counter)
	}
	first, end := min(track.First, counter), max(track.End, counter+1)
	if end-first > maxRingLength || end <= counter {
		return nil
	}
	if int(end-first) > len(track.ring) {
		track.growRing(int(end - first))
	}
	track.setWindow(first, end)
	return track.getSlot(counter)
}

func (track *Track) setWindow(first, end uint32) {
	track.First, track.End, track.firstKey = first, end, media.NewChunkKey(track.Stream, first)
}

func (track *Track) growRing(minLength int) {
	length := max(len(track.ring), initialRingLength)
	for length < minLength {
		length *= 2
	}
	previous := *track
	track.ring = make([]Entry, length)
	for counter := previous.First; counter != previous.End; counter++ {
		*track.getSlot(counter) = *previous.getSlot(counter)
	}
}

// dropBefore removes leading entries that were captured before limit or never announced.
func (track *Track) dropBefore(limit clock.Instant) {
	first := track.First
	for ; first != track.End; first++ {
		entry := track.getSlot(first)
		if entry.isAnnounced && entry.CaptureTime >= limit {
			break
		}
		*entry = Entry{}
	}
	track.setWindow(first, track.End)
}
