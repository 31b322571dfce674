package checker

import (
	"slices"
	"time"
)

// minOwnStall is the shortest stall that explains missed audio. The playout delay ends 40 ms before the deadline, so a shorter one cannot.
const minOwnStall = 30 * time.Millisecond

// ownStalls holds the stalls of one attendee's process and link that unsettled slots can overlap. They exempt nothing: they only
// separate collateral_audio_loss from the rest.
type ownStalls struct {
	periods []Period
	// processStallStart is valid while isProcessStalled.
	processStallStart time.Duration
	isProcessStalled  bool
}

// SetProcessStalled reports that the attendee's program stops running or runs again.
func (attendee *Attendee) SetProcessStalled(isStalled bool) {
	stalls, now := &attendee.ownStalls, attendee.shard.getTime()
	if isStalled == stalls.isProcessStalled {
		return
	}
	if stalls.isProcessStalled = isStalled; isStalled {
		stalls.processStallStart = now
	} else {
		stalls.addStalls(Period{stalls.processStallStart, now})
	}
}

func (stalls *ownStalls) addStalls(periods ...Period) {
	for _, period := range periods {
		if period.End-period.Start >= minOwnStall {
			stalls.periods = append(stalls.periods, period)
		}
	}
}

func (stalls *ownStalls) overlapsPeriod(period Period, now time.Duration) bool {
	if stalls.isProcessStalled && stalls.processStallStart < period.End && now-stalls.processStallStart >= minOwnStall {
		return true
	}
	return slices.ContainsFunc(stalls.periods, func(stall Period) bool { return stall.Start < period.End && period.Start < stall.End })
}

func (stalls *ownStalls) discardBefore(instant time.Duration) {
	stalls.periods = slices.DeleteFunc(stalls.periods, func(stall Period) bool { return stall.End <= instant })
}
