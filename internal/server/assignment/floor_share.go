package assignment

import "example.com/meshrelay/internal/base/clock"

// The fallback region's share of a region's floor is its share of the attendees, within these bounds. They leave each side enough for
// one copy of the media, which a single attendee needs as much as a tree does.
const minGuestFloorShare, maxGuestFloorShare = 0.3, 0.7

// computeGuestFloorShare returns 0 if guestCount is 0.
func computeGuestFloorShare(guestCount, homeCount int) float64 {
	if guestCount == 0 {
		return 0
	}
	return min(max(float64(guestCount)/float64(guestCount+homeCount), minGuestFloorShare), maxGuestFloorShare)
}

// countAttendees returns those of all servers that this one hears.
func (keeper *Keeper) countAttendees() (count int) {
	for _, server := range keeper.servers {
		count += server.census.AttendeeCount
	}
	return count
}

// GetCededFloorShare returns the share of the region's floor that its fallback region uses.
func (keeper *Keeper) GetCededFloorShare(now clock.Instant) float64 {
	if now >= keeper.planner.partnerExpiry {
		return 0
	}
	return computeGuestFloorShare(keeper.planner.partnerAttendeeCount, keeper.countAttendees())
}

// GetCededFloorShare returns the share of the guest region's floor that its own servers use. It is 0 if they are not heard,
// and also without guests, so that a failover starts with the floor that windows count in advance.
func (guest *GuestKeeper) GetCededFloorShare(now clock.Instant) float64 {
	guestCount := guest.countAttendees()
	if now >= guest.planner.partnerExpiry || guestCount == 0 {
		return 0
	}
	return 1 - computeGuestFloorShare(guestCount, guest.planner.partnerAttendeeCount)
}
