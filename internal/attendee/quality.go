package attendee

import (
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/playout"
	"example.com/meshrelay/internal/stripe"
)

const (
	// A second is bad if less than goodVideoShare of its video was on time. The level falls after
	// badSecondLimit bad seconds in a row, which is longer than one lost key frame interval.
	goodVideoShare = 0.75
	badSecondLimit = 3
	// The next level is tried after minQualityHold, and after twice as long each time it fails again
	// within qualityMemory.
	minQualityHold = 20 * time.Second
	maxQualityHold = 8 * time.Minute
	qualityMemory  = time.Minute
)

// qualityGovernor finds the highest level that this attendee's own link and suppliers sustain.
type qualityGovernor struct {
	maxLevel stripe.Level
	// badCount is the current run of bad seconds, and lateCount how many of them had late chunks.
	// Video that was already lost or late at the server gives no late chunks, and lowers no level.
	badCount, lateCount int
	lateChunks          int64
	hold                time.Duration
	retryTime           clock.Instant
}

func newQualityGovernor() qualityGovernor { return qualityGovernor{maxLevel: stripe.FullLevel} }

// addSecond takes one second of playout at level. lateChunks is the mesh's total.
func (governor *qualityGovernor) addSecond(now clock.Instant, level stripe.Level, counts playout.Counts, lateChunks int64) {
	hasLateChunks := lateChunks != governor.lateChunks
	governor.lateChunks = lateChunks
	if float64(counts.VideoOnTimeCount) >= goodVideoShare*float64(counts.VideoDueCount) {
		governor.badCount, governor.lateCount = 0, 0
	} else if governor.badCount++; hasLateChunks {
		governor.lateCount++
	}
	switch {
	case governor.badCount >= badSecondLimit && governor.lateCount >= badSecondLimit-1 && level > stripe.PictureLevel:
		if governor.hold = min(2*governor.hold, maxQualityHold); governor.retryTime == 0 || now.Sub(governor.retryTime) > qualityMemory {
			governor.hold = minQualityHold
		}
		governor.maxLevel, governor.retryTime, governor.badCount, governor.lateCount = level-1, now.Add(governor.hold), 0, 0
	case governor.maxLevel < stripe.FullLevel && now >= governor.retryTime:
		if governor.maxLevel++; governor.maxLevel < stripe.FullLevel {
			governor.retryTime = now.Add(minQualityHold)
		}
	}
}
