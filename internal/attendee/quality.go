package attendee

import (
	"math/bits"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/mesh"
	"example.com/meshrelay/internal/playout"
	"example.com/meshrelay/internal/stripe"
)

const (
	// A second is bad if less than goodVideoShare of the level's lowest class was played. A late chunk
	// counts as lateCredit, so that a late key frame is tolerated and constant lateness is not.
	goodVideoShare = 0.75
	lateCredit     = 0.7
	// The level falls after badSecondLimit bad seconds among the last 16, which is more than one lost
	// chunk costs, if chunks were late in lateSecondLimit of them. Video that was already lost or late at
	// the server gives no late chunks, and lowers no level.
	badSecondLimit  = 4
	lateSecondLimit = 3
	// For trialDuration after a higher level is allowed again, one bad second on a congested link ends it.
	trialDuration = 12 * time.Second
	// For keyFrameWaitSeconds after a rise of the level, its video may be waiting for a key frame.
	keyFrameWaitSeconds = 3
	// The next level is tried after minQualityHold, and after three times as long each time it fails
	// again within qualityMemory.
	minQualityHold = 20 * time.Second
	// supplierFaultHold applies instead, and doubles, if the attendee's own link showed no congestion.
	supplierFaultHold = 4 * time.Second
	maxQualityHold    = 8 * time.Minute
	qualityMemory     = time.Minute
)

// qualityGovernor finds the highest level that this attendee's own link and suppliers sustain.
type qualityGovernor struct {
	maxLevel stripe.Level
	// level last rose levelSeconds ago.
	level        stripe.Level
	levelSeconds int
	// Bit n of each set of seconds describes the second n seconds ago.
	badSeconds, lateSeconds, congestedSeconds uint16
	totals                                    mesh.Counters
	hold                                      time.Duration
	retryTime                                 clock.Instant
}

func newQualityGovernor() qualityGovernor { return qualityGovernor{maxLevel: stripe.FullLevel} }

// addSecond takes one second of playout at level. totals are the mesh's.
func (governor *qualityGovernor) addSecond(now clock.Instant, level stripe.Level, counts playout.Counts, totals mesh.Counters) {
	dueCount, onTimeCount, lateCount := counts.VideoDueCount, counts.VideoOnTimeCount, counts.VideoLateCount
	if level == stripe.FullLevel {
		dueCount, onTimeCount, lateCount = counts.MainDueCount, counts.MainOnTimeCount, counts.MainLateCount
	}
	governor.badSeconds, governor.lateSeconds = governor.badSeconds<<1, governor.lateSeconds<<1
	isBad := float64(onTimeCount)+lateCredit*float64(lateCount) < goodVideoShare*float64(dueCount)
	if governor.levelSeconds++; level > governor.level {
		governor.levelSeconds = 0
	}
	if governor.level = level; isBad && governor.levelSeconds >= keyFrameWaitSeconds {
		governor.badSeconds |= 1
	}
	if totals.LateChunks != governor.totals.LateChunks {
		governor.lateSeconds |= 1
	}
	if governor.congestedSeconds <<= 1; totals.CongestedSeconds != governor.totals.CongestedSeconds {
		governor.congestedSeconds |= 1
	}
	governor.totals = totals
	isFailing := bits.OnesCount16(governor.badSeconds) >= badSecondLimit && bits.OnesCount16(governor.lateSeconds) >= lateSecondLimit
	sinceRetry := now.Sub(governor.retryTime)
	isInTrial := governor.retryTime != 0 && sinceRetry > 0 && sinceRetry < trialDuration
	switch {
	case isBad && level > stripe.PictureLevel && level <= governor.maxLevel && (isFailing || isInTrial && governor.lateSeconds&1 != 0 && governor.congestedSeconds&3 != 0):
		if governor.retryTime == 0 || sinceRetry > qualityMemory {
			governor.hold = 0
		}
		if governor.congestedSeconds != 0 {
			governor.hold = min(max(3*governor.hold, minQualityHold), maxQualityHold)
		} else {
			governor.hold = min(max(2*governor.hold, supplierFaultHold), maxQualityHold)
		}
		governor.maxLevel, governor.retryTime, governor.badSeconds, governor.lateSeconds = level-1, now.Add(governor.hold), 0, 0
	case governor.maxLevel < stripe.FullLevel && sinceRetry >= 0:
		if governor.maxLevel++; governor.maxLevel < stripe.FullLevel {
			governor.retryTime = now.Add(min(governor.hold, minQualityHold))
		}
	}
}
