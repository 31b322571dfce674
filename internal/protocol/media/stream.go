// Package media defines streams, chunks and frames, and what a player receives.
package media

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"example.com/meshrelay/internal/base/binenc"
)

// SpeakerID identifies a speaker within a meeting: 1 to MaxSpeakerID. It comes from the token.
type SpeakerID uint16

// MaxSpeakerID is the largest speaker ID that fits a ChunkKey.
const MaxSpeakerID SpeakerID = 1<<12 - 1

// Kind is the content of a stream.
type Kind uint8

// The kinds of stream that a speaker publishes.
const (
	Audio Kind = iota
	MainVideo
	ThumbnailVideo
	// MiddleVideo is the picture of MainVideo at a lower bit rate. It is optional.
	MiddleVideo
	// ScreenThumbnail is a shared screen at the bit rate of ThumbnailVideo, which stays the presenter's camera. It is optional.
	ScreenThumbnail
	KindCount = 5
	// RecordedKindCount kinds, from the first, are spooled and recorded. The others only repeat the content of MainVideo.
	RecordedKindCount = 3
)

// IsRecorded reports whether kind is below RecordedKindCount.
func (kind Kind) IsRecorded() bool { return kind < RecordedKindCount }

// IsThumbnail reports whether kind has the lowest bit rate of video.
func (kind Kind) IsThumbnail() bool { return kind == ThumbnailVideo || kind == ScreenThumbnail }

func (kind Kind) String() string {
	if kind >= KindCount {
		return fmt.Sprintf("kind-%d", uint8(kind))
	}
	return [KindCount]string{"audio", "main", "thumbnail", "middle", "screen-thumbnail"}[kind]
}

// Epoch identifies one start of a speaker program. The upper 32 bits are the generation and the
// lower 32 bits are random, so a later start compares greater and two starts never share an epoch.
type Epoch uint64

// NewEpoch combines a generation and a random ID.
func NewEpoch(generation, randomID uint32) Epoch { return Epoch(generation)<<32 | Epoch(randomID) }

// GetGeneration returns the upper 32 bits.
func (epoch Epoch) GetGeneration() uint32 { return uint32(epoch >> 32) }

// IsOffline reports whether a speaker began epoch before any server had answered it. Such epochs have no order.
func (epoch Epoch) IsOffline() bool { return epoch != 0 && epoch.GetGeneration() == 0 }

// StreamID names one epoch of one kind of one speaker's media. A chunk's sequence number
// is the pair of Epoch and counter; counters start at 0 in every stream.
type StreamID struct {
	Epoch   Epoch
	Speaker SpeakerID
	Kind    Kind
}

// StreamIDBytes is the encoded length of a StreamID.
const StreamIDBytes = 10

func (stream StreamID) String() string {
	return fmt.Sprintf("speaker-%d/%v/%016x", stream.Speaker, stream.Kind, uint64(stream.Epoch))
}

// CompareStreamIDs orders streams by speaker, kind and epoch.
func CompareStreamIDs(left, right StreamID) int {
	return cmp.Or(cmp.Compare(left.Speaker, right.Speaker), cmp.Compare(left.Kind, right.Kind), cmp.Compare(left.Epoch, right.Epoch))
}

// AppendStreamID appends the encoding of stream.
func AppendStreamID(buffer []byte, stream StreamID) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(stream.Speaker)<<4|uint16(stream.Kind))
	return binary.BigEndian.AppendUint64(buffer, uint64(stream.Epoch))
}

// ReadUncheckedStreamID reads a field that AppendStreamID wrote. It accepts any kind, and speaker 0,
// under which the recording stores the servers' history.
func ReadUncheckedStreamID(reader *binenc.Reader) StreamID {
	packed := reader.ReadUint16()
	return StreamID{Speaker: SpeakerID(packed >> 4), Kind: Kind(packed & 0xf), Epoch: Epoch(reader.ReadUint64())}
}

// ReadStreamID is ReadUncheckedStreamID for the stream of a speaker.
func ReadStreamID(reader *binenc.Reader) (StreamID, error) {
	stream := ReadUncheckedStreamID(reader)
	if err := reader.GetError(); err != nil {
		return StreamID{}, fmt.Errorf("read stream ID: %w", err)
	}
	if stream.Speaker == 0 || stream.Kind >= KindCount {
		return StreamID{}, fmt.Errorf("read stream ID: speaker is %d and kind is %d, expected at least 1 and below %d", stream.Speaker, stream.Kind, KindCount)
	}
	return stream, nil
}

// ChunkKey is the short name of a live chunk between attendees: speaker (12 bits), kind (3 bits) and
// the low 17 bits of the counter plus the epoch. It is unique during the second in which it is used.
type ChunkKey uint32

const keyCounterMask = 1<<17 - 1

// NewChunkKey returns the key of the chunk at counter in stream.
func NewChunkKey(stream StreamID, counter uint32) ChunkKey {
	return ChunkKey(uint32(stream.Speaker)<<20 | uint32(stream.Kind)<<17 | (counter+uint32(stream.Epoch))&keyCounterMask)
}

// AddOffset returns the key of the chunk that is offset positions later in the same stream.
func (key ChunkKey) AddOffset(offset int) ChunkKey {
	return key&^keyCounterMask | (key+ChunkKey(offset))&keyCounterMask
}

// GetOffsetFrom returns how many positions key is after base, and whether both are of one stream.
func (key ChunkKey) GetOffsetFrom(base ChunkKey) (offset int, isSameStream bool) {
	return int(int32(key-base) << 15 >> 15), key&^keyCounterMask == base&^keyCounterMask
}

// GetKind returns the kind of the key's stream.
func (key ChunkKey) GetKind() Kind { return Kind(key >> 17 & 7) }
