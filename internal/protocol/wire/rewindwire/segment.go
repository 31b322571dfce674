// Package rewindwire defines the segments of a meeting that attendees can rewind to, and the messages that locate and transfer them.
// docs/design/protocol.md describes the exchanges.
package rewindwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// SlotDuration is the length of a segment.
	SlotDuration = 2 * time.Second
	// SealDelay is the time from the end of a slot until servers have its segment. It exceeds the age at which live video is skipped.
	SealDelay = time.Second
	// MaxSlotCount is the number of slots that servers keep: 4 hours.
	MaxSlotCount = Slot(4 * time.Hour / SlotDuration)
	// MaxChunkCount bounds a piece at 18 Mbit/s, and a bitmap of its chunks at 512 bytes.
	MaxChunkCount = 4096
	// MaxRunsBytes bounds the encoded runs of a piece, so that a Descriptor fits one datagram with a directive.
	MaxRunsBytes = 900
	// signaturePrefix separates descriptors from the other messages that a server's key signs.
	signaturePrefix = "meshrelay rewind 1\x00"
)

// Slot numbers the intervals of SlotDuration of a clock. A position is a time since the Unix epoch on a region's programme
// timeline, which is the region clock plus an origin of whole slots.
type Slot int64

// GetSlot returns the slot that contains position.
func GetSlot(position time.Duration) Slot {
	if position < 0 {
		position -= SlotDuration - 1
	}
	return Slot(position / SlotDuration)
}

// GetStart returns the position at which slot begins.
func (slot Slot) GetStart() time.Duration { return time.Duration(slot) * SlotDuration }

// GetPosition converts a region time on the timeline whose origin is slot.
func (slot Slot) GetPosition(regionTime clock.Instant) time.Duration {
	return slot.GetStart() + time.Duration(regionTime)
}

// Part is one of the separable contents of a segment.
type Part uint8

// The parts. Those of the interpreted languages follow them.
const (
	// AudioPart has all speakers' audio.
	AudioPart Part = iota
	// MainPart has media.MainChannel, and ReducedPart has media.FallbackChannel.
	MainPart
	ReducedPart
)

// GetLanguagePart returns the part with the audio in language.
func GetLanguagePart(language media.Language) Part {
	if language == media.OriginalLanguage {
		return AudioPart
	}
	return ReducedPart + Part(language)
}

// GetChannel returns the channel of a video part, and none for audio.
func (part Part) GetChannel() media.ChannelSet {
	switch part {
	case MainPart:
		return media.MainChannel
	case ReducedPart:
		return media.FallbackChannel
	default:
		return 0
	}
}

// VisitParts calls visit with each part to which a chunk with header on channels belongs.
func VisitParts(kind media.Kind, header *media.Header, channels media.ChannelSet, visit func(part Part)) {
	if kind == media.Audio {
		visit(GetLanguagePart(header.Language))
	}
	for _, part := range [...]Part{MainPart, ReducedPart} {
		if channels&part.GetChannel() != 0 {
			visit(part)
		}
	}
}

// PieceID names one part of one segment, which is the unit of verification and transfer.
type PieceID struct {
	Slot Slot
	Part Part
}

func appendPieceID(buffer []byte, id PieceID) []byte {
	return append(binary.AppendVarint(buffer, int64(id.Slot)), byte(id.Part))
}

func readPieceID(reader *binenc.Reader) PieceID {
	return PieceID{Slot: Slot(reader.ReadVarint()), Part: Part(reader.ReadUint8())}
}

// Run is Count consecutive chunks of Stream, which form whole frames.
type Run struct {
	Stream       media.StreamID
	FirstCounter uint32
	Count        int
	// Offset is the time from the start of the slot to the first frame, in whole milliseconds. The others follow by their live timestamps.
	Offset time.Duration
}

// AppendRuns appends the encoding of runs. A run that continues the stream of the one before it omits that.
func AppendRuns(buffer []byte, runs []Run) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(runs)))
	var previous Run
	for _, run := range runs {
		isNewStream := run.Stream != previous.Stream
		if buffer = binenc.AppendBool(buffer, isNewStream); isNewStream {
			buffer, previous = media.AppendStreamID(buffer, run.Stream), Run{}
		}
		buffer = binary.AppendUvarint(buffer, uint64(run.FirstCounter-previous.FirstCounter))
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(run.Count)), uint64(run.Offset.Milliseconds()))
		previous = run
	}
	return buffer
}

func readRuns(reader *binenc.Reader) (runs []Run, err error) {
	var run Run
	chunkCount := 0
	for range min(reader.ReadUvarint(), MaxRunsBytes) {
		if reader.ReadBool() || len(runs) == 0 {
			if run.Stream, err = media.ReadStreamID(reader); err != nil {
				return nil, err
			}
			run.FirstCounter = 0
		}
		run.FirstCounter += uint32(reader.ReadUvarint())
		run.Count = int(min(reader.ReadUvarint(), MaxChunkCount+1))
		run.Offset = time.Duration(min(reader.ReadUvarint(), uint64(SlotDuration.Milliseconds()))) * time.Millisecond
		if chunkCount += run.Count; run.Count == 0 || chunkCount > MaxChunkCount {
			return nil, fmt.Errorf("run has %d chunks of %d so far, expected at least 1 and at most %d in total", run.Count, chunkCount, MaxChunkCount)
		}
		runs = append(runs, run)
	}
	return runs, reader.GetError()
}

// CountChunks returns the number of chunks in runs.
func CountChunks(runs []Run) (chunkCount int) {
	for _, run := range runs {
		chunkCount += run.Count
	}
	return chunkCount
}

// Descriptor is a server's statement of what a piece holds. Without runs, the piece is empty and has no signature.
type Descriptor struct {
	PieceID
	Runs      []Run
	Digest    suite.Digest
	Signature []byte
}

// ComputeDigest returns the Digest of the chunk bodies of a piece, which are in the order of its runs.
func ComputeDigest(primitives suite.Suite, bodies [][]byte) suite.Digest {
	digests := make([]byte, 0, len(bodies)*suite.DigestBytes)
	for _, body := range bodies {
		digest := primitives.ComputeDigest(body)
		digests = append(digests, digest[:]...)
	}
	return primitives.ComputeDigest(digests)
}

// GetSignedBytes returns what Signature covers.
func (descriptor *Descriptor) GetSignedBytes() []byte {
	return append(AppendRuns(appendPieceID([]byte(signaturePrefix), descriptor.PieceID), descriptor.Runs), descriptor.Digest[:]...)
}

// GetVersion tells apart the descriptors of one piece, which differ between servers and after a restriction.
func (descriptor *Descriptor) GetVersion() uint32 {
	return binary.BigEndian.Uint32(descriptor.Digest[:])
}

func appendDescriptor(buffer []byte, descriptor *Descriptor) []byte {
	buffer = AppendRuns(appendPieceID(buffer, descriptor.PieceID), descriptor.Runs)
	if len(descriptor.Runs) == 0 {
		return buffer
	}
	return append(append(buffer, descriptor.Digest[:]...), descriptor.Signature...)
}

// readDescriptor copies the signature.
func readDescriptor(reader *binenc.Reader) (descriptor Descriptor, err error) {
	descriptor.PieceID = readPieceID(reader)
	if descriptor.Runs, err = readRuns(reader); err == nil && len(descriptor.Runs) > 0 {
		copy(descriptor.Digest[:], reader.ReadBytes(suite.DigestBytes))
		descriptor.Signature = append([]byte(nil), reader.ReadBytes(suite.SignatureBytes)...)
	}
	return descriptor, errors.Join(err, reader.GetError())
}
