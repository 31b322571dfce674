package epochlog

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// maxCalendarError is by how much a calendar may differ from a monotonic clock, apart from drift, for IsClockContinuous.
const maxCalendarError = 100 * time.Millisecond

// IsClockContinuous reports whether a monotonic clock that advanced by elapsed has run throughout calendarElapsed. The clock
// of a suspended virtual machine stops. A step of the calendar looks the same, and also gives false.
func IsClockContinuous(elapsed, calendarElapsed time.Duration) bool {
	return elapsed >= 0 && (calendarElapsed-elapsed).Abs() <= maxCalendarError+elapsed/clock.DriftDivisor
}

// Link says that the epoch Earlier had reached EndTime before Later reached StartTime. Each counts from its epoch's timestamp 0.
type Link struct {
	Earlier, Later     media.Epoch
	EndTime, StartTime clock.Instant
	// Gap is the time between the two. Unless IsExact, it is from the speaker's calendar, and must not decide what was on air.
	Gap     time.Duration
	IsExact bool
}

// AppendLink appends the encoding of link.
func AppendLink(buffer []byte, link Link) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(link.Earlier)), uint64(link.Later))
	for _, field := range [...]int64{int64(link.EndTime), int64(link.StartTime), int64(link.Gap)} {
		buffer = binary.AppendVarint(buffer, field)
	}
	return binenc.AppendBool(buffer, link.IsExact)
}

// ReadLink decodes a result of AppendLink. The caller checks the reader's error.
func ReadLink(reader *binenc.Reader) Link {
	return Link{
		Earlier: media.Epoch(reader.ReadUint64()), Later: media.Epoch(reader.ReadUint64()),
		EndTime: clock.Instant(reader.ReadVarint()), StartTime: clock.Instant(reader.ReadVarint()),
		Gap: time.Duration(reader.ReadVarint()), IsExact: reader.ReadBool(),
	}
}
