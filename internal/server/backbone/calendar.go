package backbone

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/clocksync"
)

const (
	// calendarWindow is the time over which the least reading of a calendar's origin counts.
	calendarWindow = time.Second
	// calendarTolerance is the difference up to which the calendars agree with a measured offset.
	calendarTolerance = 15 * time.Millisecond
)

// calendarOrigin is the calendar time at which the local clock read 0, in milliseconds. The calendar is read after the
// clock, so the least reading is the best.
type calendarOrigin struct {
	minReadings [2]int64
	windowEnd   clock.Instant
}

func (origin *calendarOrigin) addReading(now clock.Instant, wallTime time.Time) {
	reading := wallTime.Add(-time.Duration(now)).UnixMilli()
	if origin.windowEnd == 0 {
		origin.minReadings[0] = reading
	}
	if now >= origin.windowEnd {
		origin.minReadings, origin.windowEnd = [2]int64{reading, origin.minReadings[0]}, now.Add(calendarWindow)
	}
	origin.minReadings[0] = min(origin.minReadings[0], reading)
}

// getMilliseconds returns the origin modulo 2^32.
func (origin *calendarOrigin) getMilliseconds() uint32 {
	return uint32(min(origin.minReadings[0], origin.minReadings[1]))
}

// getCalendarOffset returns peer's clock minus the local one, if both calendars are right.
func (links *Links) getCalendarOffset(peer *Peer) time.Duration {
	return time.Duration(int32(links.calendar.getMilliseconds()-peer.calendarOriginMs)) * time.Millisecond
}

// IsPathAsymmetric reports whether the calendars give an offset that peer's round trips allow, but that is not their midpoint.
func (links *Links) IsPathAsymmetric(now clock.Instant, peer *Peer) bool {
	midpoint, _ := peer.Clock.GetOffset(now)
	difference := (links.getCalendarOffset(peer) - midpoint).Abs()
	return difference > calendarTolerance && difference <= peer.Clock.GetErrorBound(now)+calendarTolerance
}

// getCalendarMargin returns by how much the calendars show the times of peer, of another region, as too late. An asymmetric
// link affects all pairs of servers alike and a wrong calendar does not, so the pair that shows the least decides.
func (links *Links) getCalendarMargin(now clock.Instant, peer *Peer) time.Duration {
	getLateness := func(other *Peer) (lateness time.Duration, isKnown bool) {
		midpoint, hasSample := other.Clock.GetOffset(now)
		return links.getCalendarOffset(other) - midpoint, hasSample && (other == peer || other.IsReachable(now))
	}
	minLateness, ownError := time.Duration(math.MaxInt64), time.Duration(0)
	for _, other := range links.regions[peer.ID.Region] {
		if lateness, isKnown := getLateness(other); isKnown {
			minLateness = min(minLateness, lateness)
		}
	}
	for _, sibling := range links.GetSiblings() {
		if lateness, isKnown := getLateness(sibling); isKnown {
			ownError = max(ownError, lateness)
		}
	}
	return clocksync.GetCalendarMargin(minLateness-ownError, peer.Clock.GetErrorBound(now))
}
