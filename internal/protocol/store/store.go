// Package store holds the last second of a region's live media: the manifests, and the chunks that
// they announce. Attendees and cells serve requests from it, and playout reads it. All its times are
// region times. The owner verifies manifests and chunks before it adds them, and calls Expire often.
package store

import (
	"iter"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

const (
	// Retention is how long after capture a chunk is held. It exceeds the time until late video is skipped.
	Retention = 880 * time.Millisecond
	// gapRetention is how long a missing manifest remains worth requesting.
	gapRetention = 700 * time.Millisecond
	// RecordCount is the number of manifests held: over a second at the highest rate.
	RecordCount = 128
)

// Item names a video chunk by its key, or a held manifest by its serial number.
type Item uint32

// recordItemMask keeps a serial number within the counter bits of an audio key, which no video chunk has.
const recordItemMask = 1<<18 - 1

// GetChunkItem returns the item of the video chunk with key.
func GetChunkItem(key media.ChunkKey) Item { return Item(key) }

// IsManifest reports whether the item names a manifest.
func (item Item) IsManifest() bool { return item <= recordItemMask }

// GetKey returns the key of a chunk item.
func (item Item) GetKey() media.ChunkKey { return media.ChunkKey(item) }

// Record is a held manifest.
type Record struct {
	// Encoded is nil for an excerpt, which no neighbor could verify.
	Encoded    []byte
	Start, End clock.Instant
	// Interpretation is that of the manifest. A manifest has a second record if that holds other languages.
	Interpretation *manifest.Interpretation
	// Serial counts the manifests that this store has added.
	Serial uint32
	Signer uint8
	// SignerBase is for the owner: the index of the first server of the signer's region.
	SignerBase uint8
}

// GetItem returns the item that names the record.
func (record *Record) GetItem() Item { return Item(record.Serial & recordItemMask) }

// SelectLanguages returns encoded, which is Encoded or an excerpt of it, with the audio of only languages. The result may alias
// *buffer, which it reuses.
func (record *Record) SelectLanguages(buffer *[]byte, encoded []byte, languages media.LanguageSet) []byte {
	if record.Interpretation == nil {
		return encoded
	}
	*buffer = record.Interpretation.AppendSelection((*buffer)[:0], encoded, languages)
	return *buffer
}

// Store is the window of live media.
type Store struct {
	// Tracks has one element per recent stream.
	Tracks   []Track
	Coverage Coverage
	Layout   stripe.Layout

	grace      time.Duration
	graceEnd   clock.Instant
	nextSerial uint32
	records    [RecordCount]Record

	largeThumbnailEnd clock.Instant
}

// Reset empties the store. Manifests that end after since count as missing.
func (store *Store) Reset(layout stripe.Layout, since clock.Instant) {
	*store = Store{Layout: layout, Coverage: Coverage{NewestEnd: since}, nextSerial: store.nextSerial}
}

// HasManifest reports whether the manifest of signer that ends at end is held.
func (store *Store) HasManifest(signer uint8, end clock.Instant) bool {
	if end > store.Coverage.NewestEnd {
		return false
	}
	for age := uint32(1); age <= RecordCount; age++ {
		if record := &store.records[(store.nextSerial-age)%RecordCount]; record.End == end && record.Signer == signer {
			return true
		}
	}
	return false
}

// GetHeldLanguages returns the languages of all records of the manifest of signer that ends at end.
func (store *Store) GetHeldLanguages(signer uint8, end clock.Instant) (languages media.LanguageSet) {
	for index := 0; index < RecordCount && end <= store.Coverage.NewestEnd; index++ {
		if record := &store.records[index]; record.End == end && record.Signer == signer && record.Interpretation != nil {
			languages |= record.Interpretation.Held
		}
	}
	return languages
}

// AddManifest retains encoded, which the runs of parsed alias, and calls announce for each chunk that
// was not announced before. isUseful is false if other manifests already held all its information.
func (store *Store) AddManifest(now clock.Instant, parsed *manifest.Manifest, encoded []byte, announce func(track *Track, counter uint32, entry *Entry)) (record *Record, isUseful bool) {
	return store.AddPartialManifest(now, parsed, encoded, true, announce)
}

// AddPartialManifest is AddManifest for a copy that may lack audio which the owner needs. Unless isComplete, its interval stays missing.
func (store *Store) AddPartialManifest(now clock.Instant, parsed *manifest.Manifest, encoded []byte, isComplete bool, announce func(track *Track, counter uint32, entry *Entry)) (record *Record, isUseful bool) {
	record = &store.records[store.nextSerial%RecordCount]
	*record = Record{Encoded: encoded, Start: parsed.Start, End: parsed.End, Interpretation: parsed.Interpretation, Serial: store.nextSerial, Signer: parsed.Signer}
	if parsed.IsExcerpt {
		record.Encoded = nil
	}
	store.nextSerial++
	if isComplete {
		isUseful = store.Coverage.addInterval(parsed.Start, parsed.End)
	} else {
		isUseful = store.Coverage.addGap(parsed.End)
	}
	for runIndex := range parsed.Runs {
		run := &parsed.Runs[runIndex]
		if now.Sub(run.CaptureTime) > Retention {
			continue
		}
		track := store.getOrAddTrack(run.Stream)
		for index := range run.GetChunkCount() {
			counter := run.FirstCounter + uint32(index)
			entry := track.reserveSlot(counter)
			if entry == nil || entry.isAnnounced {
				continue
			}
			*entry = Entry{CaptureTime: run.CaptureTime, AnnounceTime: parsed.End, Channels: run.Channels, isAnnounced: true, postponementMs: uint16(run.Postponement.Milliseconds())}
			if run.Stream.Kind == media.Audio {
				entry.Body = run.Data
			} else {
				entry.Digest, entry.Stripes = run.GetDigest(index), store.Layout.GetChunkStripes(run.Channels, counter)
				store.countFrameChunk(track, run.CaptureTime)
			}
			isUseful = true
			announce(track, counter, entry)
		}
	}
	return record, isUseful
}

func (store *Store) getOrAddTrack(stream media.StreamID) *Track {
	for index := range store.Tracks {
		if store.Tracks[index].Stream == stream {
			return &store.Tracks[index]
		}
	}
	store.Tracks = append(store.Tracks, Track{Stream: stream})
	return &store.Tracks[len(store.Tracks)-1]
}

// FindEntry returns the announced chunk with key, or nil.
func (store *Store) FindEntry(key media.ChunkKey) *Entry {
	for index := range store.Tracks {
		track := &store.Tracks[index]
		if offset, isSameStream := key.GetOffsetFrom(track.firstKey); isSameStream {
			if entry := track.GetEntry(track.First + uint32(offset)); entry != nil {
				return entry
			}
		}
	}
	return nil
}

// FindRecord returns the manifest that item names, or nil if it is no longer held.
func (store *Store) FindRecord(item Item) *Record {
	if record := &store.records[item%RecordCount]; record.Encoded != nil && record.GetItem() == item {
		return record
	}
	return nil
}

// IterateRecords yields, in the order of arrival, the manifests that cover a time after start up to end.
func (store *Store) IterateRecords(start, end clock.Instant) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for offset := range uint32(RecordCount) {
			record := &store.records[(store.nextSerial+offset)%RecordCount]
			if record.Encoded != nil && record.End > start && record.Start < end && !yield(record) {
				return
			}
		}
	}
}

// IterateChunks yields the held video chunks of stripes that were announced at or after since.
func (store *Store) IterateChunks(stripes stripe.Mask, since clock.Instant) iter.Seq2[media.ChunkKey, *Entry] {
	return func(yield func(media.ChunkKey, *Entry) bool) {
		for index := range store.Tracks {
			track := &store.Tracks[index]
			for counter := track.First; counter != track.End; counter++ {
				entry := track.getSlot(counter)
				if entry.Stripes&stripes != 0 && entry.Body != nil && entry.AnnounceTime >= since && !yield(media.NewChunkKey(track.Stream, counter), entry) {
					return
				}
			}
		}
	}
}

// FindEarliestStart returns the earliest Start of the held manifests and excerpts that end after since and match.
func (store *Store) FindEarliestStart(since clock.Instant, isMatch func(record *Record) bool) (start clock.Instant, isFound bool) {
	start = clock.Never
	for index := range store.records {
		if record := &store.records[index]; record.End != 0 && record.End > since && isMatch(record) {
			start = min(start, record.Start)
		}
	}
	return start, start != clock.Never
}

// DiscardAfter removes the manifests that end after limit and the chunks that they have announced. Their time counts as missing.
func (store *Store) DiscardAfter(limit clock.Instant) {
	for index := range store.records {
		if store.records[index].End > limit {
			store.records[index] = Record{}
		}
	}
	for index := range store.Tracks {
		track := &store.Tracks[index]
		for counter := track.First; counter != track.End; counter++ {
			if entry := track.getSlot(counter); entry.AnnounceTime > limit {
				*entry = Entry{}
			}
		}
	}
	store.Coverage.reopenAfter(limit)
}

// ExpireMedia drops what is too old to be played or requested.
func (store *Store) ExpireMedia(now clock.Instant) {
	if now >= store.graceEnd {
		store.grace = 0
	}
	store.Coverage.DropBefore(now.Add(-gapRetention))
	for index := len(store.Tracks) - 1; index >= 0; index-- {
		track := &store.Tracks[index]
		if now >= track.graceEnd {
			track.grace = 0
		}
		if track.dropBefore(now.Add(-Retention - store.GetTrackGrace(track))); track.First == track.End {
			store.Tracks = slices.Delete(store.Tracks, index, index+1)
		}
	}
}
