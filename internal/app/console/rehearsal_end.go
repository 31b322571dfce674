package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// minMissingDuration is the least time by which an early end precedes the planned one. It exceeds the age of a LiveState.
const minMissingDuration = 3 * time.Second

// earlyEndDetector notices that the servers have left a rehearsal before its duration has passed.
type earlyEndDetector struct {
	rehearsalID string
	startTime   time.Time
	duration    time.Duration
	// endTime is the time since which no server has run the rehearsal, or zero.
	endTime time.Time
}

// addState reports whether no server has run the rehearsal for longer than the servers can take to enter it.
func (detector *earlyEndDetector) addState(now time.Time, state LiveState) (hasEnded bool) {
	isRunning := state.Rehearsal == detector.rehearsalID || slices.ContainsFunc(state.Regions, func(region RegionState) bool {
		return slices.ContainsFunc(region.Servers, func(server ServerState) bool { return server.State == "rehearsing" })
	})
	if isRunning {
		detector.endTime = time.Time{}
		return false
	}
	detector.endTime = cmp.Or(detector.endTime, now)
	return now.Sub(detector.endTime) > startLeaseDuration
}

// getError returns nil unless the rehearsal has ended early.
func (detector *earlyEndDetector) getError() error {
	elapsed := detector.endTime.Sub(detector.startTime)
	if detector.endTime.IsZero() || detector.duration-elapsed < minMissingDuration {
		return nil
	}
	return fmt.Errorf("the rehearsal ended early on all servers that answer, after %v of %v, as it does for a stop request, a changed configuration "+
		"or a command for the meeting; the servers' logs have the cause", elapsed.Round(time.Second), detector.duration)
}
