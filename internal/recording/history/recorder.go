// Package history records what a server put on air, and rebuilds the programme's timeline from it.
//
// Each start of a server writes one stream of notes under speaker 0. The notes are stored and
// replicated like chunks. They hold ranges of media timestamps with their state, and anchors that tie a
// speaker's timestamps to the server's clock.
package history

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// noteVersion is the first byte of every note.
	noteVersion = 1
	// maxContinuousGap is the longest gap between two frames, in timestamp units, that counts as observed.
	maxContinuousGap = uint32(time.Second / media.TimestampUnit)
	// maxAnchorBytes is the largest encoded anchor.
	maxAnchorBytes = media.StreamIDBytes + 4 + binary.MaxVarintLen64
)

// noteType is the second byte of a note. Every type but anchorNote holds a set of timestamps.
type noteType uint8

const (
	offAirNote noteType = iota
	onAirNote
	// mainPictureNote lists frames that were the active speaker's picture, in either quality.
	mainPictureNote
	// unobservedNote lists gaps in a stream that was on air before and after them.
	unobservedNote
	anchorNote
)

// LiveChunk describes how a server treated a chunk on the live path.
type LiveChunk struct {
	Stream media.StreamID
	// Timestamp is the chunk's media.Header.Timestamp.
	Timestamp uint32
	// CaptureTime is on this server's local clock.
	CaptureTime clock.Instant
	// IsOnAir is false if attendees must not get the chunk: backstage, muted, or before or after the show.
	IsOnAir bool
	// Channels are the video channels that carried the chunk.
	Channels media.ChannelSet
}

func (chunk LiveChunk) isMainPicture() bool {
	return chunk.IsOnAir && chunk.Channels&(media.MainChannel|media.FallbackChannel) != 0
}

// IsHistoryStream reports whether stream holds notes and not media.
func IsHistoryStream(stream media.StreamID) bool { return stream.Speaker == 0 }

// Recorder summarizes live chunks as notes.
type Recorder struct {
	stream      media.StreamID
	region      uint8
	nextCounter uint32
	// latest has the newest chunk of each stream.
	latest map[media.StreamID]*LiveChunk
	// sets is indexed by noteType, and covers the time since the last FlushNotes.
	sets [anchorNote]ranges.Set
}

// NewRecorder returns the recorder of one start of a server in region. epoch must be unique.
func NewRecorder(region uint8, epoch media.Epoch) *Recorder {
	return &Recorder{stream: media.StreamID{Epoch: epoch}, region: region, latest: make(map[media.StreamID]*LiveChunk)}
}

// NoteLiveChunk adds chunk to the next notes.
func (recorder *Recorder) NoteLiveChunk(chunk LiveChunk) {
	previous := recorder.latest[chunk.Stream]
	if previous == nil {
		previous = new(LiveChunk)
		*previous, recorder.latest[chunk.Stream] = chunk, previous
	}
	frame := ranges.Range{Stream: chunk.Stream, First: chunk.Timestamp, End: chunk.Timestamp + 1}
	sincePrevious := frame
	sincePrevious.First = min(previous.Timestamp, chunk.Timestamp)
	isContinuous := sincePrevious.End-sincePrevious.First <= maxContinuousGap
	addFrame := func(note noteType, isUnchanged bool) {
		if isUnchanged && isContinuous {
			recorder.sets[note].AddRange(sincePrevious)
		} else {
			recorder.sets[note].AddRange(frame)
		}
	}
	if chunk.IsOnAir {
		addFrame(onAirNote, previous.IsOnAir)
	} else {
		addFrame(offAirNote, !previous.IsOnAir)
	}
	if chunk.isMainPicture() {
		addFrame(mainPictureNote, previous.isMainPicture())
	}
	if chunk.IsOnAir && previous.IsOnAir && !isContinuous {
		recorder.sets[unobservedNote].AddRange(sincePrevious)
	}
	if chunk.Timestamp >= previous.Timestamp {
		*previous = chunk
	}
}

// FlushNotes passes the notes since the last call to addChunk, which must not retain a body.
func (recorder *Recorder) FlushNotes(now clock.Instant, wallTime time.Time, addChunk func(chunk media.Chunk)) {
	var body []byte
	addNote := func() {
		addChunk(media.Chunk{Stream: recorder.stream, Counter: recorder.nextCounter, Body: body})
		recorder.nextCounter++
	}
	for anchors := recorder.selectAnchors(); len(anchors) > 0; addNote() {
		body = append(body[:0], noteVersion, byte(anchorNote), recorder.region)
		body = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(body, uint64(now)), uint64(wallTime.UnixNano()))
		for ; len(anchors) > 0 && len(body)+maxAnchorBytes <= media.MaxBodyBytes; anchors = anchors[1:] {
			body = binary.BigEndian.AppendUint32(media.AppendStreamID(body, anchors[0].Stream), anchors[0].Timestamp)
			body = binary.AppendVarint(body, int64(now.Sub(anchors[0].CaptureTime)))
		}
	}
	for note, rest := range recorder.sets {
		for ; len(rest) > 0; addNote() {
			body, rest = ranges.AppendSet(append(body[:0], noteVersion, byte(note)), rest, media.MaxPayloadBytes)
		}
		recorder.sets[note] = recorder.sets[note][:0]
	}
}

// selectAnchors returns one recent chunk of each epoch seen since the last FlushNotes. The streams of an
// epoch share their timestamps' origin, so one anchor serves all three.
func (recorder *Recorder) selectAnchors() []*LiveChunk {
	var anchors []*LiveChunk
	isSelected := make(map[Source]bool)
	for _, set := range recorder.sets[:onAirNote+1] {
		for _, part := range set {
			if source := GetSource(part.Stream); !isSelected[source] {
				isSelected[source] = true
				anchors = append(anchors, recorder.latest[part.Stream])
			}
		}
	}
	return anchors
}

// Source is one start of a speaker program: the streams whose timestamps share an origin.
type Source struct {
	Speaker media.SpeakerID
	Epoch   media.Epoch
}

// GetSource returns the source of stream.
func GetSource(stream media.StreamID) Source {
	return Source{Speaker: stream.Speaker, Epoch: stream.Epoch}
}
