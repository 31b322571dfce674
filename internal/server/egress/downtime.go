package egress

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// DowntimeSource is one kind of evidence that a server sent nothing before its start.
type DowntimeSource uint8

// Each source can be wrong: a disk may be old or its wall clock may have stepped, and attendees may lie. So both must agree.
const (
	DiskSource DowntimeSource = iota
	AttendeeSource
	downtimeSourceCount
)

// NoteSilence records that according to source, the previous process sent nothing in the last silence. A new process lacks the floor that
// open windows count in advance, since its predecessor may have spent that. It gets the part that all sources show to be unspent.
// Only the first call for each source counts.
func (pool *Pool) NoteSilence(now clock.Instant, source DowntimeSource, silence time.Duration) {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	if pool.silenceStarts[source] != 0 {
		return
	}
	pool.silenceStarts[source] = now.Add(-min(silence, time.Duration(windowSlotCount+floorLeadSlotCount)*SlotDuration))
	if pool.silenceStarts[DiskSource] == 0 || pool.silenceStarts[AttendeeSource] == 0 {
		return
	}
	silenceStart := max(pool.silenceStarts[DiskSource], pool.silenceStarts[AttendeeSource])
	pool.wasSilent = now.Sub(silenceStart) > time.Duration(windowSlotCount+creditLeadSlotCount+1)*SlotDuration
	if pool.division.getCededShare() > 0 {
		return // The fallback region has had the floor of that time.
	}
	ownFloor := floorUsage * floorBytesPerSecond * SlotDuration.Seconds() / float64(len(pool.siblings))
	for age := int(now.Sub(pool.startTime)/SlotDuration) + 2; age < int(now.Sub(silenceStart)/SlotDuration); age++ {
		slot := pool.history.getSlot(age)
		slot.advancedFloor, slot.floor = slot.advancedFloor+advancedFloorShare*ownFloor, slot.floor+(1-advancedFloorShare)*ownFloor
	}
	pool.updateRoom()
}

// wasRegionSilent reports whether every server has started after such a silence, and all their credit since is known. The slots
// before the siblings were first heard then had no credit.
func (pool *Pool) wasRegionSilent(now clock.Instant) bool {
	for index := range pool.siblings {
		if other := &pool.siblings[index]; index != pool.config.ServerIndex && (!other.isCurrent(now) || !other.accepted.wasSilent || other.hasUnknownCredit) {
			return false
		}
	}
	return pool.wasSilent
}

// GetRegionAttendeeCount returns the attendees that the region's servers have counted in the last second.
func (pool *Pool) GetRegionAttendeeCount(now clock.Instant) (count int) {
	pool.lockAt(now)
	defer pool.mutex.Unlock()
	for age := range reportSlotCount {
		count = max(count, pool.history.getSlot(age).attendeeCount)
	}
	return count
}
