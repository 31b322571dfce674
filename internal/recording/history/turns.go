package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// MaxStillDuration is the longest pause of a still picture. A stream that pauses for longer was interrupted.
const MaxStillDuration = media.KeepAliveInterval + 400*time.Millisecond

// turnRecorder is the part of a Recorder that follows the main picture. A turn lasts until the next one starts, also
// between the frames of a still picture.
type turnRecorder struct {
	// current has the newest frame of the running turn of each video kind, or the zero value.
	current [media.RecordedKindCount]LiveChunk
	// shown has the timestamps of the turns since the last note. minAttendeeCount is the least attendeeCount during them.
	shown                           ranges.Set
	attendeeCount, minAttendeeCount int
	// guestCounts has, by the index of another region, the part of attendeeCount that uses this server as a fallback.
	// minGuestCounts has the least values during shown.
	guestCounts, minGuestCounts []int
}

// SetAttendeeCount records how many attendees get this server's picture from now on.
func (recorder *Recorder) SetAttendeeCount(count int) { recorder.turns.attendeeCount = count }

// SetGuestCount records how many of those attendees are of region, which is not the server's.
func (recorder *Recorder) SetGuestCount(region uint8, count int) {
	turns := &recorder.turns
	for len(turns.guestCounts) <= int(region) {
		turns.guestCounts, turns.minGuestCounts = append(turns.guestCounts, 0), append(turns.minGuestCounts, 0)
	}
	turns.guestCounts[region] = count
}

// InterruptTurn ends the turn, because the server shows nobody or can have missed a switch.
func (recorder *Recorder) InterruptTurn() { clear(recorder.turns.current[:]) }

func (turns *turnRecorder) addChunk(chunk LiveChunk) {
	if chunk.Stream.Kind != media.MainVideo && chunk.Channels&media.MainChannel != 0 {
		// A lower layer replaces main video that was shed on the live path only, so the turn is also that stream's.
		replaced := chunk
		replaced.Stream.Kind = media.MainVideo
		turns.addChunk(replaced)
	}
	if !chunk.Stream.Kind.IsRecorded() {
		return
	}
	current := &turns.current[chunk.Stream.Kind]
	if !chunk.IsOnAir && chunk.Stream == current.Stream {
		*current = LiveChunk{}
	}
	for _, latest := range turns.current {
		if latest.IsOnAir && (chunk.isMainPicture() || GetSource(chunk.Stream) == GetSource(latest.Stream)) {
			turns.extendTurn(latest, chunk.CaptureTime)
		}
	}
	if !chunk.isMainPicture() || turns.overlapsCurrentTurn(chunk) {
		return
	}
	first := chunk.Timestamp
	if chunk.Stream == current.Stream && chunk.CaptureTime.Sub(current.CaptureTime) <= MaxStillDuration {
		if chunk.Timestamp < current.Timestamp {
			turns.addRange(ranges.Range{Stream: chunk.Stream, First: first, End: current.Timestamp})
			return
		}
		first = current.Timestamp
	}
	turns.addRange(ranges.Range{Stream: chunk.Stream, First: first, End: chunk.Timestamp + 1})
	*current = chunk
}

// overlapsCurrentTurn reports whether chunk is backdated to a time at which attendees saw another source.
func (turns *turnRecorder) overlapsCurrentTurn(chunk LiveChunk) bool {
	return chunk.IsBackdated && slices.ContainsFunc(turns.current[:], func(latest LiveChunk) bool {
		return latest.IsOnAir && GetSource(latest.Stream) != GetSource(chunk.Stream) && chunk.CaptureTime < latest.CaptureTime
	})
}

// extendTurn records that latest was still the picture at captureTime.
func (turns *turnRecorder) extendTurn(latest LiveChunk, captureTime clock.Instant) {
	if pause := captureTime.Sub(latest.CaptureTime); pause >= media.TimestampUnit && pause <= MaxStillDuration {
		turns.addRange(ranges.Range{Stream: latest.Stream, First: latest.Timestamp, End: latest.Timestamp + uint32(pause/media.TimestampUnit)})
	}
}

func (turns *turnRecorder) addRange(shown ranges.Range) {
	if len(turns.shown) == 0 || turns.attendeeCount < turns.minAttendeeCount {
		turns.minAttendeeCount = turns.attendeeCount
	}
	for region, count := range turns.guestCounts {
		if len(turns.shown) == 0 || count < turns.minGuestCounts[region] {
			turns.minGuestCounts[region] = count
		}
	}
	turns.shown.AddRange(shown)
}

func (turns *turnRecorder) encodeHeader() []byte {
	var guests []byte
	for region, count := range turns.minGuestCounts {
		if count > 0 {
			guests = append(binary.AppendUvarint(guests, uint64(count)), byte(region))
		}
	}
	header := []byte{noteVersion, byte(turnNote)}
	if len(guests) > 0 {
		header = slices.Concat([]byte{noteVersion, byte(guestTurnNote)}, guests, []byte{0})
	}
	return binary.AppendUvarint(header, uint64(turns.minAttendeeCount))
}

// readGuestCounts reads the pairs of a count and a region that start a guestTurnNote, up to the count 0.
func readGuestCounts(reader *binenc.Reader) map[int]int {
	counts := map[int]int{}
	for count := reader.ReadUvarint(); count != 0; count = reader.ReadUvarint() {
		counts[int(reader.ReadUint8())] = int(min(count, math.MaxInt32))
	}
	return counts
}

// audienceSample says that attendeeCount attendees got an observer's picture from timestamp of stream on.
type audienceSample struct {
	stream        media.StreamID
	timestamp     uint32
	attendeeCount int
	// guestCounts has, by region, those of another region than the observer's.
	guestCounts map[int]int
}

// readTurnNote reads the part of a turnNote that follows its type.
func (author *observer) readTurnNote(reader *binenc.Reader, guestCounts map[int]int) error {
	attendeeCount := int(min(reader.ReadUvarint(), math.MaxInt32))
	shown, err := ranges.ReadSet(reader)
	if err != nil {
		return fmt.Errorf("read history turns: %w", err)
	}
	author.turns.AddSet(shown)
	for _, part := range shown {
		author.audience = append(author.audience, audienceSample{stream: part.Stream, timestamp: part.First, attendeeCount: attendeeCount, guestCounts: guestCounts})
	}
	return nil
}
