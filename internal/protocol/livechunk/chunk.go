// Package livechunk holds the form in which a chunk travels between speakers and servers, the gate that
// marks it as off air, and the cache that removes duplicates, finds gaps and answers requests.
package livechunk

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxAudioAge is the largest playout delay. Audio is never played late.
	maxAudioAge = 500 * time.Millisecond
	// maxVideoAge adds the 300 ms for which late video still keeps later frames decodable.
	maxVideoAge = 800 * time.Millisecond
	// markBits leaves the rest of its byte to the index of a server.
	markBits = 3
)

// GetMaxAge returns the time after capture from which a chunk of kind is useless to a player.
func GetMaxAge(kind media.Kind) time.Duration {
	if kind == media.Audio {
		return maxAudioAge
	}
	return maxVideoAge
}

// Route names the servers that send a chunk to the other regions. The speaker fixes it when it first
// sends the chunk, so that no failure makes two servers send a first copy.
type Route struct {
	// Region is the speaker's region, or its fallback region.
	Region uint8
	// Forwarder sends the first copy and Backup the audio parity. Both are indexes in Region.
	Forwarder, Backup uint8
}

// NoForwarder is a Route.Forwarder that names no server.
const NoForwarder = 0xff

// Chunk is a chunk on the live path.
type Chunk struct {
	media.Chunk
	// Header is the decoded header of Body.
	Header media.Header
	// CaptureTime is on the clock of the node that holds the value. Each protocol defines the clock of
	// the encoded field.
	CaptureTime clock.Instant
	Route       Route
	// Mark is at least Header.Mark. A server raises it if its control log takes the chunk off air.
	Mark media.Mark
}

// IsExpired reports whether the chunk is too old to play at now.
func (chunk *Chunk) IsExpired(now clock.Instant) bool {
	return chunk.CaptureTime < now.Add(-GetMaxAge(chunk.Stream.Kind))
}

// GetFrameStart returns the counter of the first chunk of the chunk's frame.
func (chunk *Chunk) GetFrameStart() uint32 { return chunk.Counter - uint32(chunk.Header.Index) }

// HasServerMark reports whether Body alone, as parity restores it, would have a lower mark.
func (chunk *Chunk) HasServerMark() bool { return chunk.Mark != chunk.Header.Mark }

// GetPayload returns the part of Body after the header.
func (chunk *Chunk) GetPayload() []byte {
	_, payload, _ := media.ParseBody(chunk.Body) // DecodeHeader has accepted Body.
	return payload
}

// DecodeHeader sets Header and Mark from Body, and checks that the chunk is valid for its stream.
func (chunk *Chunk) DecodeHeader() error {
	header, payload, err := media.ParseBody(chunk.Body)
	switch {
	case err != nil:
		return err
	case uint32(header.Index) > chunk.Counter || chunk.Counter > math.MaxUint32-2*media.MaxFrameChunkCount:
		return fmt.Errorf("check chunk: counter is %d, expected at least the index %d and no overflow in its frame", chunk.Counter, header.Index)
	case chunk.Stream.Kind == media.Audio && (header.Count != 1 || len(payload) > media.MaxAudioPayloadBytes):
		return fmt.Errorf("check chunk: audio frame has %d chunks and %d bytes, expected 1 and at most %d", header.Count, len(payload), media.MaxAudioPayloadBytes)
	}
	chunk.Header, chunk.Mark = header, max(chunk.Mark, header.Mark)
	return nil
}

// AppendChunk appends the encoding of chunk, with clockOffset added to its capture time.
func AppendChunk(buffer []byte, chunk *Chunk, clockOffset time.Duration) []byte {
	buffer = binary.BigEndian.AppendUint32(media.AppendStreamID(buffer, chunk.Stream), chunk.Counter)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(chunk.CaptureTime.Add(clockOffset)))
	buffer = append(buffer, chunk.Route.Region, chunk.Route.Forwarder, chunk.Route.Backup<<markBits|byte(chunk.Mark))
	return append(buffer, chunk.Body...)
}

// ParseChunk decodes a result of AppendChunk. The body aliases data.
func ParseChunk(data []byte) (Chunk, error) {
	reader := binenc.NewReader(data)
	stream, err := media.ReadStreamID(&reader)
	if err != nil {
		return Chunk{}, fmt.Errorf("parse live chunk: %w", err)
	}
	chunk := Chunk{Chunk: media.Chunk{Stream: stream, Counter: reader.ReadUint32()}, CaptureTime: clock.Instant(reader.ReadUint64())}
	region, forwarder, backupAndMark := reader.ReadUint8(), reader.ReadUint8(), reader.ReadUint8()
	chunk.Mark = min(media.Mark(backupAndMark%(1<<markBits)), media.MarkCount-1)
	chunk.Route, chunk.Body = Route{Region: region, Forwarder: forwarder, Backup: backupAndMark >> markBits}, reader.ReadRest()
	if err := chunk.DecodeHeader(); err != nil { // A truncated message leaves Body empty.
		return Chunk{}, fmt.Errorf("parse live chunk: %w", err)
	}
	return chunk, nil
}

// Range is Count consecutive chunks of Stream.
type Range struct {
	Stream       media.StreamID
	FirstCounter uint32
	Count        uint16
}

// AppendRange appends the encoding of chunks.
func AppendRange(buffer []byte, chunks Range) []byte {
	buffer = binary.BigEndian.AppendUint32(media.AppendStreamID(buffer, chunks.Stream), chunks.FirstCounter)
	return binary.BigEndian.AppendUint16(buffer, chunks.Count)
}

// ReadRange reads a field that AppendRange wrote.
func ReadRange(reader *binenc.Reader) (Range, error) {
	stream, err := media.ReadStreamID(reader)
	if err != nil {
		return Range{}, fmt.Errorf("read chunk range: %w", err)
	}
	chunks := Range{Stream: stream, FirstCounter: reader.ReadUint32(), Count: reader.ReadUint16()}
	if chunks.Count == 0 || chunks.Count > maxSlotCount || chunks.FirstCounter > math.MaxUint32-maxSlotCount {
		return Range{}, fmt.Errorf("read chunk range: count is %d from counter %d, expected 1 to %d without overflow", chunks.Count, chunks.FirstCounter, maxSlotCount)
	}
	return chunks, nil
}
