// Package history records what the servers knew during a meeting, and decides from that and from the control log
// what was on air and when.
//
// Each start of a server writes one stream of notes under speaker 0. The notes are stored and replicated like
// chunks. They hold:
//
//   - readings of other servers' and speakers' clocks with their error bounds, through which a Rule places each
//     command on each speaker's own timestamps;
//   - anchors that tie a speaker's timestamps to the server's clock, and the turns of the main picture, from
//     which a Timeline is built;
//   - the frames that only the server marked as off air;
//   - the speakers' closing records, by which a Rule finds the gaps of the recording.
package history

import "example.com/meshrelay/internal/protocol/media"

// noteVersion is the first byte of every note. Version 1 has no notes after anchorNote, and version 2 no closingNote.
const noteVersion = 3

// noteType is the second byte of a note. Up to turnNote, every type but anchorNote and clockNote holds a set of timestamps.
type noteType uint8

const (
	// The first four are written by version 1 only; see version1.go.
	offAirNote noteType = iota
	onAirNote
	// mainPictureNote lists frames that were the active speaker's picture, in either quality.
	mainPictureNote
	unobservedNote
	anchorNote
	// markedNote has the IDs of commands, and the frames that the speaker's server knew to be off air before the speaker did.
	markedNote
	clockNote
	// turnNote has the number of the server's attendees, and the turns of the active speaker's picture in either quality.
	turnNote
	// reportNote is written by version 2 only; see version2_reports.go.
	reportNote
	// endNote is empty. The later notes of its stream are from after the meeting's end.
	endNote
	// isolationNote is empty, and has a stream of its own. Only stored recordings have it.
	isolationNote
	// guestTurnNote has the number of the server's attendees from each other region, and then the fields of a turnNote.
	guestTurnNote
	// closingNote has a recording.ClosingRecord.
	closingNote
	noteTypeCount
)

// IsHistoryStream reports whether stream holds notes and not media.
func IsHistoryStream(stream media.StreamID) bool { return stream.Speaker == 0 }

// IsVersion1Note reports whether a server of version 1 wrote note, a chunk of a history stream.
func IsVersion1Note(note media.Chunk) bool { return len(note.Body) > 0 && note.Body[0] == 1 }

// Source is one start of a speaker program: the streams whose timestamps share an origin.
type Source struct {
	Speaker media.SpeakerID
	Epoch   media.Epoch
}

// GetSource returns the source of stream.
func GetSource(stream media.StreamID) Source {
	return Source{Speaker: stream.Speaker, Epoch: stream.Epoch}
}

func (source Source) getStream(kind media.Kind) media.StreamID {
	return media.StreamID{Speaker: source.Speaker, Epoch: source.Epoch, Kind: kind}
}

func compareSources(left, right Source) int {
	return media.CompareStreamIDs(left.getStream(0), right.getStream(0))
}
