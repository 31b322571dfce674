package assignment

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// A server's path to its attendees is lossy if at least half of those that it feeds prefer their backup. That verdict lasts
// minLossHold, and twice as long each time it is repeated within maxLossHold.
const minLossHold, maxLossHold = time.Minute, 16 * time.Minute

// lossHold is an expiring verdict on the path from this server to its attendees.
type lossHold struct {
	end      clock.Instant
	duration time.Duration
}

// updatePathLoss sets isLossy of this server's announcement from its census.
func (keeper *Keeper) updatePathLoss(now clock.Instant) {
	own, hold := &keeper.servers[keeper.config.ServerIndex], &keeper.lossHold
	census := own.census
	if now >= hold.end && census.LossyPathCount > 0 && 2*census.LossyPathCount >= census.MeasuredPathCount {
		if now.Sub(hold.end) > maxLossHold {
			hold.duration = 0
		}
		hold.duration = min(max(2*hold.duration, minLossHold), maxLossHold)
		hold.end = now.Add(hold.duration)
		keeper.config.Logger.Warn("path to the attendees loses packets; they move to a sibling",
			"lossy_path_count", census.LossyPathCount, "measured_path_count", census.MeasuredPathCount, "hold", hold.duration)
	}
	own.isLossy = now < hold.end
}

// isAvoided reports whether this server's path is lossy, and a sibling without that verdict takes attendees.
func (keeper *Keeper) isAvoided(now clock.Instant) bool {
	for index, server := range keeper.servers {
		if server.isAvailable && !server.isLossy && now.Sub(keeper.announceTimes[index]) <= silenceTimeout {
			return keeper.servers[keeper.config.ServerIndex].isLossy
		}
	}
	return false
}
