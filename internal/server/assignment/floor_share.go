package assignment

import (
	"math"

	"example.com/meshrelay/internal/base/clock"
)

// The fallback region's share of a region's floor is its share of the attendees, within these bounds. They leave each side enough for
// one copy of the media, which a single attendee needs as much as a tree does.
const minGuestFloorShare, maxGuestFloorShare = 0.3, 0.7

// minKeptFloorShare pays for probes and first handshakes, whatever the other region uses.
const minKeptFloorShare = 0.1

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

// SetFloorUse takes the share of the region's floor that this server needs.
func (keeper *Keeper) SetFloorUse(share float64) {
	keeper.servers[keeper.config.ServerIndex].floorUsePercent = uint8(math.Round(100 * min(share, 1)))
}

func (keeper *Keeper) sumFloorUse() (percent uint8) {
	for _, server := range keeper.servers {
		percent = uint8(min(int(percent)+int(server.floorUsePercent), 100))
	}
	return percent
}

// cedeFloor returns the other region's share, or what that region really uses if that is more. Windows count the floor in advance, so
// it can exceed its share for seconds after a change.
func (keeper *Keeper) cedeFloor(now clock.Instant, share float64) float64 {
	if now >= keeper.planner.partnerExpiry {
		return 0
	}
	return max(share, min(keeper.planner.partnerFloorUse, 1-minKeptFloorShare))
}

// GetCededFloorShare returns the share of the region's floor that its fallback region uses.
func (keeper *Keeper) GetCededFloorShare(now clock.Instant) float64 {
	return keeper.cedeFloor(now, computeGuestFloorShare(keeper.planner.partnerAttendeeCount, keeper.countAttendees()))
}

// GetCededFloorShare returns the share of the guest region's floor that its own servers use. It is 0 if they are not heard.
// Without guests it is only what they need, so that a failover starts with the rest.
func (guest *GuestKeeper) GetCededFloorShare(now clock.Instant) float64 {
	if guestCount := guest.countAttendees(); guestCount > 0 {
		return guest.cedeFloor(now, 1-computeGuestFloorShare(guestCount, guest.planner.partnerAttendeeCount))
	}
	return guest.cedeFloor(now, 0)
}
