package rewindstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

var fileFormat = record.Format{Magic: "MRRW", Version: 1}

// frame is a whole frame of a segment.
type frame struct {
	part         rewindwire.Part
	stream       media.StreamID
	firstCounter uint32
	// offset is the time from the start of the slot to the frame's capture.
	offset time.Duration
	// header is that of the first chunk.
	header media.Header
	bodies [][]byte
}

// timeline is the meaning of a server's positions.
type timeline struct {
	clockID uint16
	origin  rewindwire.Slot
}

// segmentFile is all that a server has aired in one slot.
type segmentFile struct {
	slot     rewindwire.Slot
	timeline timeline
	// calendarOffset is the writer's calendar minus its position.
	calendarOffset time.Duration
	// frames is ordered by part, stream and counter.
	frames []frame
}

func (file *segmentFile) encodeFile() []byte {
	byteCount := 64
	for index := range file.frames {
		byteCount += 32 + len(file.frames[index].bodies)*(len(file.frames[index].bodies[0])+4)
	}
	content := binary.BigEndian.AppendUint16(binary.AppendVarint(make([]byte, 0, byteCount), int64(file.slot)), file.timeline.clockID)
	content = binary.AppendVarint(binary.AppendVarint(content, int64(file.timeline.origin)), int64(file.calendarOffset))
	for index := range file.frames {
		next := &file.frames[index]
		content = binary.BigEndian.AppendUint32(media.AppendStreamID(append(content, byte(next.part)), next.stream), next.firstCounter)
		content = binary.AppendVarint(content, int64(next.offset))
		for _, body := range next.bodies {
			content = binenc.AppendPrefixedBytes(content, body)
		}
	}
	return fileFormat.AppendEnvelope(nil, content)
}

// parseFile decodes the file of slot. The bodies alias data.
func parseFile(slot rewindwire.Slot, data []byte) (*segmentFile, error) {
	content, err := fileFormat.ParseEnvelope(data)
	if err != nil {
		return nil, err
	}
	reader := binenc.NewReader(content)
	file := &segmentFile{slot: rewindwire.Slot(reader.ReadVarint())}
	file.timeline, file.calendarOffset = timeline{clockID: reader.ReadUint16(), origin: rewindwire.Slot(reader.ReadVarint())}, time.Duration(reader.ReadVarint())
	if file.slot != slot {
		return nil, fmt.Errorf("segment has slot %d, expected %d", file.slot, slot)
	}
	for reader.GetRemainingBytes() > 0 {
		next := frame{part: rewindwire.Part(reader.ReadUint8()), stream: media.ReadUncheckedStreamID(&reader), firstCounter: reader.ReadUint32()}
		next.offset, next.bodies = time.Duration(reader.ReadVarint()), [][]byte{reader.ReadPrefixedBytes()}
		if next.header, _, err = media.ParseBody(next.bodies[0]); err != nil {
			return nil, err
		}
		for range next.header.Count - 1 {
			next.bodies = append(next.bodies, reader.ReadPrefixedBytes())
		}
		file.frames = append(file.frames, next)
	}
	return file, reader.GetError()
}

// airedChunk is a chunk that a manifest has announced.
type airedChunk struct {
	media.Chunk
	part rewindwire.Part
	// index and count are those of the chunk's header.
	index, count uint16
	// captureTime is in region time.
	captureTime clock.Instant
}

// frameAssembler collects aired chunks, in any order, until their slot is sealed.
type frameAssembler struct{ chunks []airedChunk }

// takeFrames returns the whole frames that were captured in the slot from the region time start on, and forgets earlier chunks.
func (assembler *frameAssembler) takeFrames(start clock.Instant) (frames []frame) {
	slices.SortFunc(assembler.chunks, func(left, right airedChunk) int {
		return cmp.Or(cmp.Compare(left.part, right.part), media.CompareStreamIDs(left.Stream, right.Stream), cmp.Compare(left.Counter, right.Counter))
	})
	assembler.chunks = slices.CompactFunc(assembler.chunks, func(left, right airedChunk) bool {
		return left.part == right.part && left.Stream == right.Stream && left.Counter == right.Counter
	})
	var later []airedChunk
	for rest := assembler.chunks; len(rest) > 0; {
		first, count := rest[0], 1
		for count < len(rest) && rest[count].part == first.part && rest[count].Stream == first.Stream &&
			rest[count].Counter-uint32(rest[count].index) == first.Counter-uint32(first.index) {
			count++
		}
		switch offset := first.captureTime.Sub(start); {
		case offset >= rewindwire.SlotDuration:
			later = append(later, rest[:count]...)
		case offset >= 0 && count == int(first.count):
			next := frame{part: first.part, stream: first.Stream, firstCounter: first.Counter, offset: offset}
			for _, chunk := range rest[:count] {
				next.bodies = append(next.bodies, chunk.Body)
			}
			frames = append(frames, next)
		}
		rest = rest[count:]
	}
	assembler.chunks = later
	return frames
}
