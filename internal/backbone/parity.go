package backbone

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/livechunk"
	"example.com/meshrelay/internal/media"
)

// maxParityRangeCount lets a parity message with the largest chunk fit one datagram.
const maxParityRangeCount = 3

// parityGroup is the XOR of the bodies, and of the lengths, of some chunks of one speaker. It restores
// any one of them from the others.
type parityGroup struct {
	ranges     []livechunk.Range
	bodyLength uint16
	data       []byte
}

func (group *parityGroup) getChunkCount() (count int) {
	for _, chunks := range group.ranges {
		count += int(chunks.Count)
	}
	return count
}

func (group *parityGroup) reset() {
	*group = parityGroup{ranges: group.ranges[:0], data: group.data[:0]}
}

// addChunk returns false, and changes nothing, if chunk needs a range beyond maxParityRangeCount.
func (group *parityGroup) addChunk(chunk *livechunk.Chunk) bool {
	index := slices.IndexFunc(group.ranges, func(chunks livechunk.Range) bool {
		return chunks.Stream == chunk.Stream && chunks.FirstCounter+uint32(chunks.Count) == chunk.Counter
	})
	switch {
	case index >= 0:
		group.ranges[index].Count++
	case len(group.ranges) < maxParityRangeCount:
		group.ranges = append(group.ranges, livechunk.Range{Stream: chunk.Stream, FirstCounter: chunk.Counter, Count: 1})
	default:
		return false
	}
	group.combineBody(chunk.Body)
	return true
}

func (group *parityGroup) combineBody(body []byte) {
	group.data = append(group.data, make([]byte, max(len(body)-len(group.data), 0))...)
	subtle.XORBytes(group.data, group.data, body)
	group.bodyLength ^= uint16(len(body))
}

// findMissingChunks returns how many of the group's chunks source lacks, and one of them.
func (group *parityGroup) findMissingChunks(source *Source) (missing media.Chunk, count int) {
	for _, chunks := range group.ranges {
		for counter := chunks.FirstCounter; counter < chunks.FirstCounter+uint32(chunks.Count); counter++ {
			if source.Caches[chunks.Stream.Kind].GetChunk(counter) == nil {
				missing, count = media.Chunk{Stream: chunks.Stream, Counter: counter}, count+1
			}
		}
	}
	return missing, count
}

// restoreChunk computes the body of the one chunk that source lacks. It consumes the group.
func (group *parityGroup) restoreChunk(source *Source, missing media.Chunk) (livechunk.Chunk, error) {
	for _, chunks := range group.ranges {
		for chunk := range source.Caches[chunks.Stream.Kind].GetChunks(chunks.FirstCounter, chunks.FirstCounter+uint32(chunks.Count)) {
			group.combineBody(chunk.Body)
		}
	}
	if int(group.bodyLength) > len(group.data) {
		return livechunk.Chunk{}, fmt.Errorf("restore chunk: length is %d bytes, expected at most %d", group.bodyLength, len(group.data))
	}
	missing.Body = group.data[:group.bodyLength]
	chunk := livechunk.Chunk{Chunk: missing, Route: livechunk.Route{Region: source.Region}}
	err := chunk.DecodeHeader()
	chunk.CaptureTime = source.estimateCaptureTime(chunk.Header.Timestamp)
	return chunk, err
}

func appendParity(buffer []byte, group *parityGroup) []byte {
	buffer = append(buffer, parityType, byte(len(group.ranges)))
	for _, chunks := range group.ranges {
		buffer = livechunk.AppendRange(buffer, chunks)
	}
	return append(binary.BigEndian.AppendUint16(buffer, group.bodyLength), group.data...)
}

// parseParity decodes the body of a parityType message. The group's data aliases body.
func parseParity(body []byte) (parityGroup, error) {
	var group parityGroup
	reader := binenc.NewReader(body)
	rangeCount := reader.ReadUint8()
	if rangeCount == 0 || rangeCount > maxParityRangeCount {
		return parityGroup{}, fmt.Errorf("parse parity: range count is %d, expected 1 to %d", rangeCount, maxParityRangeCount)
	}
	for range rangeCount {
		chunks, err := livechunk.ReadRange(&reader)
		if err != nil {
			return parityGroup{}, fmt.Errorf("parse parity: %w", err)
		}
		group.ranges = append(group.ranges, chunks)
		if first := group.ranges[0].Stream; chunks.Stream.Speaker != first.Speaker || chunks.Stream.Epoch != first.Epoch {
			return parityGroup{}, fmt.Errorf("parse parity: stream is %v, expected the speaker and epoch of %v", chunks.Stream, first)
		}
	}
	group.bodyLength, group.data = reader.ReadUint16(), reader.ReadRest()
	if err := reader.GetError(); err != nil {
		return parityGroup{}, fmt.Errorf("parse parity: %w", err)
	}
	return group, nil
}
