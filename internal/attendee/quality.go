package attendee

import (
	"math/bits"
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
)

const (
	// A level above the picture that takes over tightPercent of the downlink does not fit if overloads follow each other.
	tightPercent = 90
	// Audio starves on a link with under starvedPercent of its rate.
	starvedPercent = 80
	// A second is bad if less than goodVideoShare of the level's lowest class was played. A late chunk
	// counts as lateCredit, so that a late key frame is tolerated and constant lateness is not.
	goodVideoShare = 0.75
	lateCredit     = 0.7
	// The level falls after badSecondLimit bad seconds among the last 16, which is more than one lost
	// chunk costs, if chunks were late in lateSecondLimit of them. Video that was already lost or late at
	// the server gives no late chunks, and lowers no level.
	badSecondLimit  = 4
	lateSecondLimit = 3
	// For keyFrameWaitSeconds after a change of the level or a gap at the source, video may be waiting for a key frame.
	keyFrameWaitSeconds = 3
	// The next level is tried after linkHold, and after linkHoldFactor times as long each time it fails again within
	// qualityMemory. supplierHold applies instead, and doubles, if the attendee's own link was not the cause.
	linkHold       = 8 * time.Second
	linkHoldFactor = 8
	supplierHold   = 4 * time.Second
	maxHold        = 2 * time.Minute
	qualityMemory  = time.Minute
	// For processorMemory after an overload of the processor, linkHold only doubles too. The stalls of other local processes,
	// such as a browser's network process, delay packets as a narrow link does, and make no timer of this attendee late.
	processorMemory = 15 * time.Second
	// stepInterval separates the later steps of one rise.
	stepInterval = 3 * time.Second
	// A link that has lost packets has recovered after cleanSecondLimit seconds without.
	cleanSecondLimit = 3
	// trialDuration is how long after a rise a fall shows that the evidence for the rise was wrong.
	trialDuration = 10 * time.Second
)

// qualityGovernor is the only owner of the highest level that this attendee accepts. The level falls when the downlink
// is overloaded, or when video keeps being lost or late. It rises as soon as the link or the processor is seen to have recovered, and
// otherwise after a hold.
type qualityGovernor struct {
	mesh *mesh.Mesh
	// fittingLevel is the highest level that fits the downlink. maxLevel is at most that.
	maxLevel, fittingLevel stripe.Level
	// level last changed levelSeconds ago.
	level        stripe.Level
	levelSeconds int
	// Bit n of each set of seconds describes the second n seconds ago.
	badSeconds, lateSeconds, lossySeconds uint16
	totals                                mesh.Counters
	overloadCount                         int
	overloadTime                          clock.Instant
	// hold is the wait before retryTime, at which the next level is tried. The last rise was at riseTime.
	hold                time.Duration
	retryTime, riseTime clock.Instant
	// isLinkFault is true if the last fall was due to the attendee's own link.
	isLinkFault bool
	// isStarved is true after an overload that left no room for audio.
	isStarved bool
	// isLossy is true if packets were still being lost after the last fall.
	isLossy bool
	// isEarlyRise is true if the last rise came before its retryTime. Evidence of a recovery is ignored until evidenceTime
	// after such a rise has failed.
	isEarlyRise  bool
	evidenceTime clock.Instant
	evidenceHold time.Duration
	// isProcessorFault is true if the processor was overloaded at the last fall. The end of that overload raises the level,
	// but not before processorRetryTime, which is processorHold after the fall. isProcessorRise is true after such a rise.
	isProcessorFault, isProcessorRise bool
	processorRetryTime                clock.Instant
	processorHold                     time.Duration
	// processorMemoryEnd is processorMemory after the processor was last overloaded.
	processorMemoryEnd clock.Instant
}

func newQualityGovernor(owner *mesh.Mesh) qualityGovernor {
	return qualityGovernor{mesh: owner, maxLevel: stripe.FullLevel, fittingLevel: stripe.FullLevel}
}

// resetLevel forgets everything about the previous link.
func (governor *qualityGovernor) resetLevel() {
	downlink := governor.mesh.GetDownlink()
	*governor = newQualityGovernor(governor.mesh)
	governor.overloadCount, governor.totals = downlink.GetOverloadCount(), governor.mesh.GetCounters()
	downlink.ForgetCapacity()
	governor.mesh.LimitDownlink(stripe.FullLevel, 0)
}

// takeStarvation reports whether an overload since the last call has left no room for audio.
func (governor *qualityGovernor) takeStarvation() (isStarved bool) {
	isStarved, governor.isStarved = governor.isStarved, false
	return isStarved
}

// handleTick applies the measurements of the downlink and the holds.
func (governor *qualityGovernor) handleTick(now clock.Instant) {
	if governor.mesh.IsProcessorOverloaded() {
		governor.processorMemoryEnd = now.Add(processorMemory)
	}
	downlink := governor.mesh.GetDownlink()
	hasRecovered := downlink.IsWider() || governor.isLossy && governor.lossySeconds&(1<<cleanSecondLimit-1) == 0
	switch {
	case downlink.GetOverloadCount() != governor.overloadCount:
		governor.overloadCount = downlink.GetOverloadCount()
		governor.fitLevel(now, downlink.GetCapacity())
	case governor.maxLevel == stripe.FullLevel:
		if downlink.GetCapacity() > 0 && (downlink.IsWider() || now >= governor.retryTime) {
			downlink.ForgetCapacity()
			governor.mesh.LimitDownlink(stripe.FullLevel, 0)
		}
	case governor.isProcessorFault && !governor.mesh.IsProcessorOverloaded() && now >= governor.processorRetryTime:
		governor.isProcessorRise = true
		governor.raiseLevel(now, stripe.FullLevel)
	case hasRecovered && now >= governor.evidenceTime:
		governor.raiseLevel(now, stripe.FullLevel)
	case now >= governor.retryTime && !governor.isTrialFutile(now):
		governor.raiseLevel(now, governor.maxLevel+1)
	}
}

// isTrialFutile reports whether the downlink has just shown that it is still too narrow for the next level.
func (governor *qualityGovernor) isTrialFutile(now clock.Instant) bool {
	downlink := governor.mesh.GetDownlink()
	return now.Sub(downlink.GetConfirmationTime()) < stepInterval && now.Sub(governor.retryTime) < maxHold &&
		100*governor.mesh.GetLevelCost(governor.maxLevel+1) > tightPercent*downlink.GetCapacity()
}

// fitLevel lowers the level to one that fits capacity, in bytes per second.
func (governor *qualityGovernor) fitLevel(now clock.Instant, capacity int) {
	level := governor.fittingLevel
	switch {
	case level > stripe.AudioLevel && governor.mesh.IsLevelCostStale():
		level = min(level-1, stripe.PictureLevel)
	case level > stripe.PictureLevel && now.Sub(governor.overloadTime) < time.Second && 100*governor.mesh.GetLevelCost(level) > tightPercent*capacity:
		level--
	}
	for level > stripe.AudioLevel && governor.mesh.GetLevelCost(level) > capacity {
		level--
	}
	governor.overloadTime, governor.isStarved = now, 100*capacity < starvedPercent*governor.mesh.GetLevelCost(stripe.AudioLevel)
	governor.fittingLevel = level
	governor.mesh.LimitDownlink(level, capacity)
	switch {
	case level < governor.maxLevel:
		governor.lowerLevel(now, level, true)
	case governor.maxLevel == stripe.FullLevel:
		governor.retryTime = now.Add(qualityMemory) // Until then, suppliers pace their bursts.
	default:
		governor.retryTime = max(governor.retryTime, now.Add(stepInterval))
	}
}

func (governor *qualityGovernor) lowerLevel(now clock.Instant, level stripe.Level, isLinkFault bool) {
	sinceRise := now.Sub(governor.riseTime)
	isRepeated := governor.riseTime != 0 && sinceRise < qualityMemory && isLinkFault == governor.isLinkFault
	switch {
	case governor.maxLevel < stripe.FullLevel && governor.riseTime == 0: // One fall in several steps.
	case governor.isEarlyRise && sinceRise > trialDuration || !isRepeated:
		governor.hold, governor.evidenceHold = 0, 0
	case governor.isEarlyRise:
		governor.evidenceHold = min(max(linkHoldFactor*governor.evidenceHold, stepInterval), maxHold)
		governor.evidenceTime = now.Add(governor.evidenceHold)
	case isLinkFault && now >= governor.processorMemoryEnd:
		governor.hold *= linkHoldFactor
	default:
		governor.hold *= 2
	}
	leastHold := supplierHold
	if isLinkFault {
		leastHold = linkHold
	}
	governor.updateProcessorHold(now)
	governor.hold = min(max(governor.hold, leastHold, governor.processorHold), maxHold)
	governor.maxLevel, governor.retryTime, governor.riseTime = level, now.Add(governor.hold), 0
	governor.badSeconds, governor.lateSeconds, governor.isLossy, governor.isLinkFault = 0, 0, false, isLinkFault
}

// updateProcessorHold starts the processorHold of a fall. If the video itself overloads the processor, each fall ends
// the overload, so the hold must grow.
func (governor *qualityGovernor) updateProcessorHold(now clock.Instant) {
	if governor.riseTime != 0 && now.Sub(governor.riseTime) >= qualityMemory {
		governor.processorHold = 0
	} else if governor.isProcessorRise {
		governor.processorHold = min(max(2*governor.processorHold, supplierHold), maxHold)
	}
	governor.isProcessorFault, governor.isProcessorRise = governor.mesh.IsProcessorOverloaded(), false
	governor.processorRetryTime = now.Add(governor.processorHold)
}

func (governor *qualityGovernor) raiseLevel(now clock.Instant, level stripe.Level) {
	governor.isEarlyRise = now < governor.retryTime
	governor.maxLevel, governor.fittingLevel, governor.isLossy = level, max(governor.fittingLevel, level), false
	governor.retryTime, governor.riseTime, governor.badSeconds, governor.lateSeconds = now.Add(stepInterval), now, 0, 0
	// A level that fits the known capacity stays paced, since its key frames would overflow the link.
	limit := governor.mesh.GetDownlink().GetCapacity()
	if level == stripe.FullLevel || 100*governor.mesh.GetLevelCost(level) > tightPercent*limit {
		limit = 0
	}
	governor.mesh.LimitDownlink(governor.fittingLevel, limit)
	if level == stripe.FullLevel {
		governor.mesh.GetDownlink().ForgetCapacity() // Below that, the traffic of the new level can show a wider link.
	}
}

// addSecond takes one second of playout at level.
func (governor *qualityGovernor) addSecond(now clock.Instant, level stripe.Level, counts playout.Counts) {
	dueCount, onTimeCount, lateCount := counts.VideoDueCount, counts.VideoOnTimeCount, counts.VideoLateCount
	if level == stripe.FullLevel {
		dueCount, onTimeCount, lateCount = counts.MainDueCount, counts.MainOnTimeCount, counts.MainLateCount
	}
	governor.levelSeconds++
	totals, downlink := governor.mesh.GetCounters(), governor.mesh.GetDownlink()
	if level != governor.level || totals.SourceWaits != governor.totals.SourceWaits && !governor.mesh.IsProcessorOverloaded() {
		governor.level, governor.levelSeconds = level, 0
	}
	isBad := float64(onTimeCount)+lateCredit*float64(lateCount) < goodVideoShare*float64(dueCount) && governor.levelSeconds >= keyFrameWaitSeconds
	governor.badSeconds = shiftSeconds(governor.badSeconds, isBad)
	governor.lateSeconds = shiftSeconds(governor.lateSeconds, totals.LateChunks != governor.totals.LateChunks)
	governor.lossySeconds = shiftSeconds(governor.lossySeconds, totals.LossySeconds != governor.totals.LossySeconds)
	governor.totals = totals
	isLossy := governor.lossySeconds&1 != 0
	isFailing := bits.OnesCount16(governor.badSeconds) >= badSecondLimit && bits.OnesCount16(governor.lateSeconds) >= lateSecondLimit
	switch {
	case isBad && isFailing && level > stripe.PictureLevel && level <= governor.maxLevel:
		governor.lowerLevel(now, level-1, isLossy || downlink.GetCapacity() > 0)
	case isLossy && level == governor.maxLevel && level < stripe.FullLevel && downlink.GetCapacity() == 0:
		governor.isLossy = true
	}
}

func shiftSeconds(seconds uint16, isSet bool) uint16 {
	if isSet {
		return seconds<<1 | 1
	}
	return seconds << 1
}
