package attendee

import (
	"cmp"
	"math/bits"
	"time"

	"example.com/meshrelay/internal/attendee/mesh"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/pathrate"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
)

const (
	// A level above the picture that takes over tightPercent of the downlink does not fit if overloads follow each other.
	tightPercent = 90
	// Audio starves on a link with under starvedPercent of its rate.
	starvedPercent = 80
	// The picture's key frames are on time if they are paced at keyFrameRateFactor times its rate.
	keyFrameRateFactor = 2
	// A second is bad if less than goodVideoShare of the level's lowest class was played. A late chunk
	// counts as lateCredit, so that a late key frame is tolerated and constant lateness is not.
	goodVideoShare = 0.75
	lateCredit     = 0.7
	// The level falls after badSecondLimit bad seconds among the last 16, which is more than one lost
	// chunk costs, if chunks were late in lateSecondLimit of them. Video that was already lost or late at
	// the server gives no late chunks, and lowers no level.
	badSecondLimit  = 4
	lateSecondLimit = 3
	// For keyFrameWaitSeconds after a change of the level, a gap at the source or a stall of the process, video may be waiting for a key frame.
	keyFrameWaitSeconds = 3
	// After maxRefusedCount tests in a row for which no supplier had padding, the level rises untested.
	maxRefusedCount = 8
	// A fall that padding does not explain delays the next rise by minBackoff. That triples, up to maxBackoff, with each
	// such fall within relapseDuration of a rise.
	minBackoff, maxBackoff = 4 * time.Second, 2 * time.Minute
	relapseDuration        = 30 * time.Second
	// A policer drops media beside the padding. While it costs no level, its tests are delayed by half its age, up to maxPolicedProbeDelay.
	maxPolicedProbeDelay = 30 * time.Second
)

// qualityGovernor is the only owner of the highest level that this attendee accepts. The level falls when the downlink
// is overloaded, or when video keeps being lost or late. It rises when padding at a higher level's rate has passed.
type qualityGovernor struct {
	mesh *mesh.Mesh
	// fittingLevel is the highest level that fits the downlink. maxLevel is at most that.
	maxLevel, fittingLevel stripe.Level
	// level last changed levelSeconds ago.
	level        stripe.Level
	levelSeconds int
	// Bit n of each set of seconds describes the second n seconds ago.
	badSeconds, lateSeconds uint16
	totals                  mesh.Counters
	overloadCount           int
	overloadTime            clock.Instant
	// isStarved is true after an overload that left no room for audio.
	isStarved bool
	// probeLevel is tested from probeTime on.
	probeLevel   stripe.Level
	probeTime    clock.Instant
	refusedCount int
	// No rise above the picture comes within backoff after fallTime. It is 0 unless the video itself may cause the falls, as when it overloads the processor.
	fallTime, riseTime clock.Instant
	backoff            time.Duration
	// hasFailedProbe is true if padding has met a narrow link since the fall. The end of that ends the backoff.
	hasFailedProbe bool
	// isProcessorBusy is true if the processor has stayed overloaded without the video. The end of that ends the backoff too.
	isProcessorBusy bool
	// isLimitInDoubt is true if the last overload was on TCP to the fallback region, and no relapse. After a loss, that long path is
	// slower than the downlink, so the level rises at the first refusal of padding.
	isLimitInDoubt bool
}

func newQualityGovernor(owner *mesh.Mesh) qualityGovernor {
	return qualityGovernor{mesh: owner, maxLevel: stripe.FullLevel, fittingLevel: stripe.FullLevel}
}

// resetLevel forgets everything about the previous link.
func (governor *qualityGovernor) resetLevel() {
	downlink := governor.mesh.GetDownlink()
	*governor = newQualityGovernor(governor.mesh)
	governor.overloadCount, governor.totals = downlink.GetOverloadCount(), governor.mesh.GetCounters()
	governor.setCapacity(0)
}

func (governor *qualityGovernor) setCapacity(capacity int) {
	governor.mesh.GetDownlink().SetCapacity(capacity)
	governor.mesh.LimitDownlink(governor.fittingLevel, capacity)
}

// takeStarvation reports whether an overload since the last call has left no room for audio.
func (governor *qualityGovernor) takeStarvation() (isStarved bool) {
	isStarved, governor.isStarved = governor.isStarved, false
	return isStarved
}

// handleTick applies the measurements of the downlink, and tests a limited one.
func (governor *qualityGovernor) handleTick(now clock.Instant, isOnFallbackStream bool) {
	if governor.mesh.GetCounters().PolicerVerdicts != governor.totals.PolicerVerdicts {
		governor.resetLevel()
	}
	if governor.mesh.IsProcessorOverloaded() {
		governor.isProcessorBusy = governor.isProcessorBusy || governor.isLevelSettled(now)
	} else if governor.isProcessorBusy {
		governor.isProcessorBusy, governor.backoff, governor.probeTime = false, 0, now
	}
	downlink := governor.mesh.GetDownlink()
	switch {
	case downlink.GetOverloadCount() != governor.overloadCount:
		governor.overloadCount = downlink.GetOverloadCount()
		governor.isLimitInDoubt = isOnFallbackStream && (governor.riseTime == 0 || now.Sub(governor.riseTime) >= relapseDuration)
		capacity := downlink.GetCapacity()
		if pictureRate := keyFrameRateFactor * governor.getRequiredRate(stripe.PictureLevel); isOnFallbackStream && governor.maxLevel > stripe.PictureLevel && capacity < pictureRate {
			// After a loss, that long path can deliver less than audio needs, so its rate is only a lower bound of the downlink's.
			// A downlink that is too narrow for the picture shows that by another overload.
			governor.fittingLevel, capacity = stripe.PictureLevel, pictureRate
		}
		governor.fitLevel(now, capacity)
	case governor.mesh.HasRequestedProbe():
		governor.mesh.RunRequestedProbe()
	case (governor.maxLevel < stripe.FullLevel || downlink.GetCapacity() > 0) && now >= governor.probeTime:
		governor.probeDownlink(now)
	}
}

// isLevelSettled reports whether the level has been low for so long that the dropped video can cause no overload.
func (governor *qualityGovernor) isLevelSettled(now clock.Instant) bool {
	return governor.maxLevel < stripe.FullLevel && now.Sub(max(governor.fallTime, governor.riseTime)) > 2*minBackoff
}

// findNextLevel returns the nearest useful level above level if step is 1, and below it if step is -1. Without one, the result
// exceeds stripe.FullLevel.
func (governor *qualityGovernor) findNextLevel(level stripe.Level, step int) stripe.Level {
	for {
		if level = stripe.Level(int(level) + step); level > stripe.FullLevel || governor.mesh.IsLevelUseful(level) {
			return level
		}
	}
}

func (governor *qualityGovernor) getRequiredRate(level stripe.Level) int {
	return pathrate.AddHeadroom(governor.mesh.GetLevelCost(level))
}

// probeDownlink tests for a link that needs no limit, which a narrow one fails within a few packets. If those packets have
// arrived fast enough for the next level, it tests that level.
func (governor *qualityGovernor) probeDownlink(now clock.Instant) {
	downlink, level := governor.mesh.GetDownlink(), governor.probeLevel
	if level <= governor.maxLevel && !governor.mesh.IsLevelUseful(stripe.FullLevel) {
		if level = governor.findNextLevel(governor.maxLevel, 1); level > stripe.FullLevel {
			return
		}
	}
	targetRate := governor.getRequiredRate(level)
	limit := max(targetRate, downlink.GetCapacity())
	if level <= governor.maxLevel {
		level, targetRate, limit = stripe.FullLevel, max(governor.getRequiredRate(stripe.FullLevel), 2*downlink.GetCapacity()), 0
	}
	verdict := governor.mesh.ProbeDownlink(targetRate)
	if verdict == pathrate.NoVerdict {
		return
	}
	governor.probeLevel, governor.probeTime = stripe.AudioLevel, now.Add(pathrate.RampInterval)
	if governor.refusedCount++; verdict != pathrate.Refused {
		governor.refusedCount = 0
	}
	switch measuredRate := downlink.Queue.TakeRate(); {
	case verdict == pathrate.TooNarrow && downlink.GetCapacity() > 0:
		governor.hasFailedProbe = true
		if governor.maxLevel == stripe.FullLevel && governor.mesh.IsLANPathPoliced() {
			governor.probeTime = governor.probeTime.Add(min(now.Sub(governor.overloadTime)/2, maxPolicedProbeDelay))
		}
		isWidening := 2*measuredRate > 3*downlink.GetCapacity()
		if measuredRate > 0 {
			governor.setCapacity(max((downlink.GetCapacity()+min(measuredRate, 2*downlink.GetCapacity()))/2, min(downlink.GetCapacity(), governor.getRequiredRate(governor.maxLevel))))
		}
		if next := governor.findNextLevel(governor.maxLevel, 1); isWidening {
			governor.probeTime = now
		} else if limit == 0 && next <= stripe.FullLevel && cmp.Or(measuredRate, downlink.GetCapacity()) >= governor.getRequiredRate(next) {
			governor.probeLevel, governor.probeTime = next, now.Add(pathrate.RampInterval/4)
		}
	case verdict == pathrate.TooNarrow:
		governor.setCapacity(max(measuredRate, governor.getRequiredRate(governor.maxLevel)))
	case verdict == pathrate.Refused && governor.refusedCount < maxRefusedCount && !governor.isLimitInDoubt:
		governor.probeTime = now.Add(pathrate.RampInterval / 2)
	case now.Sub(governor.fallTime) < governor.backoff && !governor.hasFailedProbe && governor.maxLevel == stripe.AudioLevel:
		governor.maxLevel, governor.fittingLevel = stripe.PictureLevel, stripe.PictureLevel // The backoff withholds no picture.
		governor.setCapacity(max(downlink.GetCapacity(), targetRate/2))
	case now.Sub(governor.fallTime) < governor.backoff && !governor.hasFailedProbe:
		governor.probeTime = governor.fallTime.Add(governor.backoff)
	case now.Sub(governor.fallTime) < governor.backoff && limit > 0 && level > stripe.PictureLevel:
	default:
		if governor.hasFailedProbe && limit == 0 {
			governor.backoff = 0
		}
		governor.maxLevel, governor.fittingLevel = level, max(governor.fittingLevel, level)
		governor.riseTime, governor.badSeconds, governor.lateSeconds = now, 0, 0
		governor.setCapacity(limit)
	}
}

// fitLevel lowers the level to one that fits capacity, in bytes per second.
func (governor *qualityGovernor) fitLevel(now clock.Instant, capacity int) {
	level := governor.fittingLevel
	switch {
	case level > stripe.AudioLevel && governor.mesh.IsLevelCostStale():
		level = min(level-1, stripe.PictureLevel)
	case level > stripe.PictureLevel && now.Sub(governor.overloadTime) < time.Second && 100*governor.mesh.GetLevelCost(level) > tightPercent*capacity:
		level = governor.findNextLevel(level, -1)
	}
	for level > stripe.AudioLevel && governor.mesh.GetLevelCost(level) > capacity {
		level = governor.findNextLevel(level, -1)
	}
	governor.overloadTime, governor.isStarved = now, 100*capacity < starvedPercent*governor.mesh.GetLevelCost(stripe.AudioLevel)
	governor.fittingLevel, governor.probeLevel, governor.probeTime = level, stripe.AudioLevel, max(governor.probeTime, now.Add(pathrate.RampInterval))
	governor.mesh.LimitDownlink(level, capacity)
	if governor.isLevelSettled(now) {
		governor.backoff, governor.probeTime = 0, now.Add(pathrate.RampInterval) // The overloads continue without the video.
	}
	if level < governor.maxLevel {
		governor.lowerLevel(now, level)
	}
}

func (governor *qualityGovernor) lowerLevel(now clock.Instant, level stripe.Level) {
	switch {
	case governor.riseTime <= governor.fallTime: // The first fall, or one in several steps.
	case now.Sub(governor.riseTime) < relapseDuration:
		governor.backoff = min(max(3*governor.backoff, minBackoff), maxBackoff)
	default:
		governor.backoff = 0
	}
	governor.maxLevel, governor.fallTime, governor.badSeconds, governor.lateSeconds = level, now, 0, 0
	queue := &governor.mesh.GetDownlink().Queue
	governor.hasFailedProbe, governor.probeTime = false, now.Add(queue.GetDelay()+pathrate.RampInterval)
	queue.TakeRate() // It is that of the link before the fall.
}

// addSecond takes one second of playout at level.
func (governor *qualityGovernor) addSecond(now clock.Instant, level stripe.Level, counts playout.Counts) {
	dueCount, onTimeCount, lateCount := counts.VideoDueCount, counts.VideoOnTimeCount, counts.VideoLateCount
	if level == stripe.FullLevel {
		dueCount, onTimeCount, lateCount = counts.MainDueCount, counts.MainOnTimeCount, counts.MainLateCount
	}
	governor.levelSeconds++
	totals := governor.mesh.GetCounters()
	hasSourceGap := totals.SourceWaits != governor.totals.SourceWaits && !governor.mesh.IsProcessorOverloaded()
	if level != governor.level || hasSourceGap || totals.IsolatedStalls != governor.totals.IsolatedStalls {
		governor.level, governor.levelSeconds = level, 0
	}
	isBad := float64(onTimeCount)+lateCredit*float64(lateCount) < goodVideoShare*float64(dueCount) && governor.levelSeconds >= keyFrameWaitSeconds
	governor.badSeconds = shiftSeconds(governor.badSeconds, isBad)
	governor.lateSeconds = shiftSeconds(governor.lateSeconds, totals.LateChunks != governor.totals.LateChunks)
	governor.totals = totals
	isFailing := bits.OnesCount16(governor.badSeconds) >= badSecondLimit && bits.OnesCount16(governor.lateSeconds) >= lateSecondLimit
	if isBad && isFailing && level > stripe.PictureLevel && level <= governor.maxLevel {
		governor.lowerLevel(now, governor.findNextLevel(level, -1))
		governor.backoff = max(governor.backoff, minBackoff)
	}
}

func shiftSeconds(seconds uint16, isSet bool) uint16 {
	if isSet {
		return seconds<<1 | 1
	}
	return seconds << 1
}
