package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// maxRestrictionCount is the most command IDs in a markedNote. A note that needs more has none.
const maxRestrictionCount = 64

// markedFrames are frames that only a server marked as off air.
type markedFrames struct {
	// restrictionIDs are the commands that can have caused the marks. If it is empty, the marks hold whatever the log has.
	restrictionIDs []control.EntryID
	timestamps     ranges.Set
}

// NoteMarkedFrame records that the frame of stream at timestamp was captured off air, although its own mark allows it.
// It retains restrictionIDs, which are from control.Snapshot.GetRestrictionIDs.
func (recorder *Recorder) NoteMarkedFrame(now clock.Instant, stream media.StreamID, timestamp uint32, restrictionIDs []control.EntryID) {
	if len(restrictionIDs) > maxRestrictionCount {
		restrictionIDs = nil
	}
	index := slices.IndexFunc(recorder.marked, func(marked markedFrames) bool { return slices.Equal(marked.restrictionIDs, restrictionIDs) })
	if index < 0 {
		index, recorder.marked = len(recorder.marked), append(recorder.marked, markedFrames{restrictionIDs: restrictionIDs})
	}
	recorder.marked[index].timestamps.AddCounter(stream, timestamp)
	recorder.flushTime = min(recorder.flushTime, now.Add(promptFlushDelay))
}

func (recorder *Recorder) addMarkedNotes() {
	for _, marked := range recorder.marked {
		header := []byte{noteVersion, byte(markedNote), byte(len(marked.restrictionIDs))}
		for _, id := range marked.restrictionIDs {
			header = binary.BigEndian.AppendUint64(header, uint64(id))
		}
		recorder.addSetNotes(header, &marked.timestamps)
	}
	recorder.marked = nil
}

func (collector *Collector) readMarkedNote(reader *binenc.Reader) error {
	restrictionIDs := make([]control.EntryID, reader.ReadUint8())
	for index := range restrictionIDs {
		restrictionIDs[index] = control.EntryID(reader.ReadUint64())
	}
	timestamps, err := ranges.ReadSet(reader)
	if err != nil {
		return fmt.Errorf("read history marks: %w", err)
	}
	collector.marked = append(collector.marked, markedFrames{restrictionIDs: restrictionIDs, timestamps: timestamps})
	return nil
}

// addMarkedFrames adds marked to offAir. If commands has every restriction that the server had, the frames outside
// notOnAir stay on air: the server lacked a reversal that was issued before their capture.
func (applied *SourceRule) addMarkedFrames(marked markedFrames, commands []placedCommand) {
	var timestamps ranges.Set
	for kind := range media.Kind(media.RecordedKindCount) {
		for part := range marked.timestamps.IterateOverlaps(ranges.Range{Stream: applied.source.getStream(kind), End: math.MaxUint32}) {
			timestamps.AddRange(part)
		}
	}
	isMissing := func(id control.EntryID) bool {
		return !slices.ContainsFunc(commands, func(command placedCommand) bool { return command.id == id })
	}
	if len(timestamps) > 0 && len(marked.restrictionIDs) > 0 && !slices.ContainsFunc(marked.restrictionIDs, isMissing) {
		timestamps = timestamps.GetIntersection(applied.notOnAir)
	}
	applied.offAir.AddSet(timestamps)
}
