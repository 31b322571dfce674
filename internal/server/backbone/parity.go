package backbone

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// maxParityRangeCount lets a parity message with the largest chunk fit one datagram.
const maxParityRangeCount = 3

// parityGroup is the parity of some chunks of one speaker.
type parityGroup struct {
	ranges []livechunk.Range
	media.Parity
}

func (group *parityGroup) getChunkCount() (count int) {
	for _, chunks := range group.ranges {
		count += int(chunks.Count)
	}
	return count
}

func (group *parityGroup) hasKind(kind media.Kind) bool {
	return slices.ContainsFunc(group.ranges, func(chunks livechunk.Range) bool { return chunks.Stream.Kind == kind })
}

func (group *parityGroup) reset() {
	*group = parityGroup{ranges: group.ranges[:0], Parity: media.Parity{Data: group.Data[:0]}}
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
	group.AddBody(chunk.Body)
	return true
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
			group.AddBody(chunk.Body)
		}
	}
	var err error
	if missing.Body, err = group.GetBody(); err != nil {
		return livechunk.Chunk{}, err
	}
	chunk := livechunk.Chunk{Chunk: missing, Route: livechunk.Route{Region: source.Region}}
	err = chunk.DecodeHeader()
	chunk.CaptureTime = source.estimateCaptureTime(chunk.Header.GetLiveTimestamp())
	return chunk, err
}

func appendParity(buffer []byte, group *parityGroup) []byte {
	buffer = append(buffer, parityType, byte(len(group.ranges)))
	for _, chunks := range group.ranges {
		buffer = livechunk.AppendRange(buffer, chunks)
	}
	return append(binary.BigEndian.AppendUint16(buffer, group.Length), group.Data...)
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
	group.Length, group.Data = reader.ReadUint16(), reader.ReadRest()
	if err := reader.GetError(); err != nil {
		return parityGroup{}, fmt.Errorf("parse parity: %w", err)
	}
	return group, nil
}
