package history

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// flushInterval is the time between two groups of notes while media flows.
	flushInterval = time.Second
	// maxAnchorBytes is the largest encoded anchor.
	maxAnchorBytes = media.StreamIDBytes + 4 + binary.MaxVarintLen64
	// maxUnconfirmedCount bounds the notes that wait for a failing disk, at about an hour's.
	maxUnconfirmedCount = 8192
)

// LiveChunk describes how a server treated a chunk on the live path.
type LiveChunk struct {
	Stream media.StreamID
	// Timestamp is the chunk's media.Header.Timestamp.
	Timestamp uint32
	// CaptureTime is on this server's local clock. It includes LiveDelay, and Timestamp does not.
	CaptureTime clock.Instant
	LiveDelay   time.Duration
	// IsBackdated is true for a frame of a first burst whose Timestamp precedes its source time.
	IsBackdated bool
	// IsOnAir is false if attendees must not get the chunk: backstage, muted, or before or after the show.
	IsOnAir bool
	// Channels are the video channels that carried the chunk, and had not switched to another stream yet.
	Channels media.ChannelSet
}

func (chunk LiveChunk) isMainPicture() bool {
	return chunk.IsOnAir && chunk.Channels&(media.MainChannel|media.FallbackChannel) != 0
}

// Recorder summarizes what one start of a server sees as notes.
type Recorder struct {
	stream      media.StreamID
	region      uint8
	nextCounter uint32
	flushTime   clock.Instant
	// latest has the newest chunk of each stream.
	latest map[media.StreamID]LiveChunk
	// anchors and marked cover the time since the last FlushNotes. The streams of an epoch share their
	// timestamps' origin, so one anchor serves all three.
	anchors map[Source]LiveChunk
	marked  []markedFrames
	turns   turnRecorder
	clocks  clockRecorder
	extent  extentRecorder
	// unconfirmed has the notes that are not known to be durable, oldest first.
	unconfirmed []media.Chunk
}

// NewRecorder returns the recorder of one start of a server in region. epoch must be unique.
func NewRecorder(region uint8, epoch media.Epoch) *Recorder {
	return &Recorder{
		stream: media.StreamID{Epoch: epoch}, region: region, flushTime: clock.Never,
		latest: make(map[media.StreamID]LiveChunk), anchors: make(map[Source]LiveChunk), clocks: newClockRecorder(),
	}
}

// GetNextDeadline returns when to call FlushNotes.
func (recorder *Recorder) GetNextDeadline() clock.Instant {
	return min(recorder.flushTime, recorder.clocks.getDeadline())
}

// NoteLiveChunk adds chunk to the next notes.
func (recorder *Recorder) NoteLiveChunk(chunk LiveChunk) {
	recorder.flushTime = min(recorder.flushTime, chunk.CaptureTime.Add(flushInterval))
	chunk.CaptureTime, chunk.LiveDelay = chunk.CaptureTime.Add(-chunk.LiveDelay), 0
	recorder.turns.addChunk(chunk)
	if chunk.Stream.Kind.IsRecorded() && chunk.Timestamp >= recorder.latest[chunk.Stream].Timestamp {
		recorder.latest[chunk.Stream], recorder.anchors[GetSource(chunk.Stream)] = chunk, chunk
	}
}

// FlushNotes passes addChunk the new notes, and again the earlier ones that are not in durable, the meeting's chunks
// on this server's disk. addChunk must ignore duplicates, and must not modify a body.
func (recorder *Recorder) FlushNotes(now clock.Instant, wallTime time.Time, durable ranges.Set, addChunk func(chunk media.Chunk)) {
	recorder.unconfirmed = slices.DeleteFunc(recorder.unconfirmed, func(note media.Chunk) bool {
		return durable.HasCounter(note.Stream, note.Counter)
	})
	recorder.clocks.notePredecessors(now, recorder.stream, durable)
	for _, body := range recorder.clocks.encodeNotes(now, wallTime) {
		recorder.addNote(body)
	}
	recorder.addAnchorNotes(now, wallTime)
	recorder.addSetNotes(recorder.turns.encodeHeader(), &recorder.turns.shown)
	recorder.addMarkedNotes()
	recorder.addEndNote(now)
	recorder.unconfirmed = recorder.unconfirmed[max(len(recorder.unconfirmed)-maxUnconfirmedCount, 0):]
	recorder.flushTime = clock.Never
	for _, note := range recorder.unconfirmed {
		addChunk(note)
		recorder.flushTime = now.Add(flushInterval)
	}
}

// DiscardNotes ends the wait for the notes so far to become durable.
func (recorder *Recorder) DiscardNotes() {
	recorder.unconfirmed, recorder.flushTime, recorder.extent = nil, clock.Never, extentRecorder{}
}

func (recorder *Recorder) addNote(body []byte) {
	recorder.unconfirmed = append(recorder.unconfirmed, media.Chunk{Stream: recorder.stream, Counter: recorder.nextCounter, Body: body})
	recorder.nextCounter++
}

func (recorder *Recorder) addSetNotes(header []byte, set *ranges.Set) {
	for rest := *set; len(rest) > 0; {
		var body []byte
		body, rest = ranges.AppendSet(slices.Clone(header), rest, media.MaxPayloadBytes)
		recorder.addNote(body)
	}
	*set = (*set)[:0]
}

func (recorder *Recorder) addAnchorNotes(now clock.Instant, wallTime time.Time) {
	for sources := slices.SortedFunc(maps.Keys(recorder.anchors), compareSources); len(sources) > 0; {
		body := binary.BigEndian.AppendUint64([]byte{noteVersion, byte(anchorNote), recorder.region}, uint64(now))
		body = binary.BigEndian.AppendUint64(body, uint64(wallTime.UnixNano()))
		for ; len(sources) > 0 && len(body)+maxAnchorBytes <= media.MaxBodyBytes; sources = sources[1:] {
			chunk := recorder.anchors[sources[0]]
			body = binary.BigEndian.AppendUint32(media.AppendStreamID(body, chunk.Stream), chunk.Timestamp)
			body = binary.AppendVarint(body, int64(now.Sub(chunk.CaptureTime)))
		}
		recorder.addNote(body)
	}
	clear(recorder.anchors)
}
