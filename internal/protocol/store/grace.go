package store

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// A frame of over largeFrameChunkCount chunks, such as a slide, extends the age limits of all video by
	// gracePerChunk for each chunk: its time on a link of 1.8 Mbit/s.
	largeFrameChunkCount = 64
	gracePerChunk        = 5 * time.Millisecond
	maxGrace             = 1400 * time.Millisecond
	// The thumbnail of an encoder with one layer has full-size key frames, and goes to the narrowest links. A frame of over
	// largeThumbnailChunkCount chunks extends the age limits of its own stream by its time on a link of 450 kbit/s.
	largeThumbnailChunkCount = 24
	gracePerThumbnailChunk   = 20 * time.Millisecond
	// largeThumbnailTimeout exceeds the interval at which the thumbnail's rate limit passes frames of maxGrace.
	largeThumbnailTimeout = 10 * time.Second
)

// GetGrace returns the time by which a recent large frame extends the age limits of video. Weak uplinks
// cannot pass such a frame on in time, and the next one would be as large, so it is better late than skipped.
func (store *Store) GetGrace() time.Duration { return store.grace }

// GetTrackGrace returns the extension of the age limits of track, which is at least GetGrace.
func (store *Store) GetTrackGrace(track *Track) time.Duration { return max(store.grace, track.grace) }

// GetChunkGrace returns GetTrackGrace for the track of the chunk with key.
func (store *Store) GetChunkGrace(key media.ChunkKey) time.Duration {
	grace := store.grace
	for index := range store.Tracks {
		if track := &store.Tracks[index]; track.grace > grace {
			if _, isSameStream := key.GetOffsetFrom(track.firstKey); isSameStream {
				grace = track.grace
			}
		}
	}
	return grace
}

// HasLargeThumbnail reports whether a thumbnail has had a frame of over largeThumbnailChunkCount chunks within largeThumbnailTimeout.
func (store *Store) HasLargeThumbnail(now clock.Instant) bool { return now < store.largeThumbnailEnd }

// countFrameChunk counts a newly announced video chunk of track toward its frame's size.
func (store *Store) countFrameChunk(track *Track, captureTime clock.Instant) {
	if captureTime.Sub(track.frameCaptureTime).Abs() > time.Millisecond {
		track.frameCaptureTime, track.frameChunkCount = captureTime, 0
	}
	if track.frameChunkCount++; track.frameChunkCount > largeFrameChunkCount {
		store.grace = max(store.grace, min(time.Duration(track.frameChunkCount)*gracePerChunk, maxGrace))
		store.graceEnd = captureTime.Add(Retention + store.grace)
	}
	if track.Stream.Kind.IsThumbnail() && track.frameChunkCount > largeThumbnailChunkCount {
		track.grace = max(track.grace, min(time.Duration(track.frameChunkCount)*gracePerThumbnailChunk, maxGrace))
		track.graceEnd = captureTime.Add(Retention + track.grace)
		store.largeThumbnailEnd = captureTime.Add(largeThumbnailTimeout)
	}
}
