package rewindstore

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// maxAnnouncedDateCount dates fit a datagram.
const maxAnnouncedDateCount = 22

var datesFormat = record.Format{Magic: "MRRD", Version: 1}

// instant is a position on timeline. With calendarOffset it is a calendar time, which relates it to other timelines. A time that only
// a calendar gives has the zero timeline and no offset.
type instant struct {
	timeline                 timeline
	position, calendarOffset time.Duration
}

func getCalendarInstant(wallTime time.Time) instant {
	return instant{position: time.Duration(wallTime.UnixNano())}
}

func (original instant) addDuration(duration time.Duration) instant {
	original.position += duration
	return original
}

// getPosition returns the instant as a position of the timeline of reference.
func (original instant) getPosition(reference instant) time.Duration {
	if original.timeline == reference.timeline {
		return original.position
	}
	return original.position + original.calendarOffset - reference.calendarOffset
}

// date is when a command was accepted, within errorBound.
type date struct {
	instant
	errorBound time.Duration
}

// commandDates keeps the first date of each command. The issuer's clock ends with its process, so the dates are stored and exchanged
// with the siblings.
type commandDates struct {
	byID map[control.EntryID]date
	// isChanged is true until the dates are stored.
	isChanged bool
	// nextIndex is that of the next date to announce.
	nextIndex int
}

func (dates *commandDates) addDate(id control.EntryID, added date) {
	if _, isKnown := dates.byID[id]; !isKnown {
		dates.byID[id], dates.isChanged = added, true
	}
}

// encodeDates returns up to count dates from the one at firstIndex on, in a cycle.
func (dates *commandDates) encodeDates(firstIndex, count int) (encoded []byte) {
	ids := slices.Sorted(maps.Keys(dates.byID))
	for offset := range min(count, len(ids)) {
		id := ids[(firstIndex+offset)%len(ids)]
		next := dates.byID[id]
		encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(encoded, uint64(id)), next.timeline.clockID)
		for _, value := range [...]int64{int64(next.timeline.origin), int64(next.position), int64(next.calendarOffset), int64(next.errorBound)} {
			encoded = binary.AppendVarint(encoded, value)
		}
	}
	return encoded
}

func (dates *commandDates) takeAnnouncedDates() []byte {
	dates.nextIndex += maxAnnouncedDateCount
	return dates.encodeDates(dates.nextIndex, maxAnnouncedDateCount)
}

// addEncodedDates takes the whole dates of a result of encodeDates.
func (dates *commandDates) addEncodedDates(encoded []byte) {
	for reader := binenc.NewReader(encoded); reader.GetRemainingBytes() > 0; {
		id, own := control.EntryID(reader.ReadUint64()), timeline{clockID: reader.ReadUint16(), origin: rewindwire.Slot(reader.ReadVarint())}
		added := date{instant{own, time.Duration(reader.ReadVarint()), time.Duration(reader.ReadVarint())}, time.Duration(reader.ReadVarint())}
		if reader.GetError() != nil {
			return
		}
		dates.addDate(id, added)
	}
}
