package control

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// clockBoundsFlag is set in the encoded startMode of an entry that has ClockBounds.
	clockBoundsFlag = 0x80
	// maxClockBoundBytes is the largest encoded ClockBound.
	maxClockBoundBytes = 2 + 8 + binary.MaxVarintLen64
)

// ClockBound says that a clock had reached Time when an entry was issued. The clock is the timestamps of Speaker in
// Epoch or, if Speaker is 0, that of the server process whose incarnation is Epoch.
type ClockBound struct {
	Speaker media.SpeakerID
	Epoch   media.Epoch
	Time    clock.Instant
}

// addClockBounds gives an entry that takes speakers off air as many ClockBounds as fit, also after an erasure.
func (replica *Replica) addClockBounds(entry *Entry) {
	speaker := entry.Speaker
	switch entry.Kind {
	case MuteSpeaker, MoveBackstage, EndMeeting, ReturnToWaiting:
	case RevokeSubject:
		if speaker = replica.GetSnapshot().GetPerson(entry.Text).ID; speaker == 0 {
			return
		}
	default:
		return
	}
	if replica.config.GetClockBounds == nil {
		return
	}
	bounds := replica.config.GetClockBounds(entry.Stamp.Time, speaker)
	freeBytes := maxEntryBytes - len(appendEntry(nil, entry)) - len(GetPseudonym(entry.Text)) - 1
	if count := min(len(bounds), freeBytes/maxClockBoundBytes); count > 0 {
		entry.ClockBounds = bounds[:count]
	}
}

func appendClockBounds(buffer []byte, bounds []ClockBound) []byte {
	buffer = append(buffer, byte(len(bounds)))
	for _, bound := range bounds {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, uint16(bound.Speaker)), uint64(bound.Epoch))
		buffer = binary.AppendVarint(buffer, int64(bound.Time))
	}
	return buffer
}

func readClockBounds(reader *binenc.Reader) (bounds []ClockBound) {
	for range reader.ReadUint8() {
		bounds = append(bounds, ClockBound{Speaker: media.SpeakerID(reader.ReadUint16()), Epoch: media.Epoch(reader.ReadUint64()), Time: clock.Instant(reader.ReadVarint())})
	}
	return bounds
}
