package gateway

import (
	"sync"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

const (
	// Audio loss is measured over at least minLossSampleCount packets that were sent levelSettlingDuration after a
	// reduction. That covers the wait for a thumbnail's key frame, and the downlink's queue.
	minLossSampleCount    = 100
	levelSettlingDuration = 3 * time.Second
	// The level falls if the loss exceeds the base loss by maxExcessLossShare, plus up to maxLossVariation for its sampling error.
	maxExcessLossShare, maxLossVariation = 0.06, 0.15
	// baseLossLifetime bounds the effect of a base loss that was measured during a temporary fault.
	baseLossLifetime = 5 * time.Minute
	// The level rises by one after minLevelHold. The hold triples with each reduction within maxLevelHold of a rise.
	minLevelHold, maxLevelHold = 15 * time.Second, time.Minute
)

// levelLimiter removes the thumbnails, and then the picture, of a congested viewer that still loses audio.
// Loss that remains without video is the base loss, which removes no video.
type levelLimiter struct {
	// setMaxLevel may be nil.
	setMaxLevel func(stripe.Level)

	mutex       sync.Mutex
	isCongested bool
	maxLevel    stripe.Level
	// sentCount and lostCount are audio packets, from reports whose interval began after sampleStartTime.
	sentCount, lostCount int
	sampleStartTime      time.Time
	// initialLossShare caused the first reduction since riseTime.
	initialLossShare, baseLossShare float64
	baseLossTime                    time.Time
	hold                            time.Duration
	// riseTime is zero if a reduction has followed the last rise.
	holdEndTime, riseTime time.Time
}

func newLevelLimiter(setMaxLevel func(stripe.Level)) *levelLimiter {
	return &levelLimiter{setMaxLevel: setMaxLevel, maxLevel: stripe.FullLevel}
}

// setCongested takes the state of the congestionDetector, which limits the viewer to stripe.ThumbnailLevel.
func (limiter *levelLimiter) setCongested(isCongested bool) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.isCongested = isCongested; limiter.maxLevel == stripe.FullLevel {
		limiter.restartSample(levelSettlingDuration)
	}
}

func (limiter *levelLimiter) restartSample(delay time.Duration) {
	limiter.sentCount, limiter.lostCount, limiter.sampleStartTime = 0, 0, time.Now().Add(delay)
}

// addAudioReport takes the packets of one audio track since its previous report, which arrived at startTime.
func (limiter *levelLimiter) addAudioReport(startTime time.Time, sentCount, lostCount int) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	isLimited := limiter.isCongested || limiter.maxLevel < stripe.FullLevel
	if limiter.setMaxLevel == nil || !isLimited || startTime.Before(limiter.sampleStartTime) {
		return
	}
	limiter.sentCount, limiter.lostCount = limiter.sentCount+sentCount, limiter.lostCount+lostCount
	if limiter.sentCount >= minLossSampleCount {
		limiter.evaluateLoss(float64(limiter.lostCount) / float64(limiter.sentCount))
	}
}

func (limiter *levelLimiter) evaluateLoss(lossShare float64) {
	if time.Since(limiter.baseLossTime) > baseLossLifetime {
		limiter.baseLossShare = 0
	}
	if limiter.maxLevel == stripe.AudioLevel {
		// The sample grows for as long as this level lasts.
		limiter.baseLossShare, limiter.baseLossTime = lossShare, time.Now()
		if lossShare >= limiter.initialLossShare/2 {
			limiter.baseLossShare = max(lossShare, (lossShare+limiter.initialLossShare)/2)
			limiter.raiseLevel(stripe.ThumbnailLevel)
		}
		return
	}
	limiter.sentCount, limiter.lostCount = 0, 0
	if lossShare > limiter.baseLossShare+min(limiter.baseLossShare, maxLossVariation)+maxExcessLossShare {
		limiter.lowerLevel(lossShare)
	} else if limiter.maxLevel == stripe.PictureLevel {
		limiter.baseLossShare, limiter.baseLossTime = (limiter.baseLossShare+lossShare)/2, time.Now()
	}
}

func (limiter *levelLimiter) lowerLevel(lossShare float64) {
	if time.Since(limiter.riseTime) < maxLevelHold {
		limiter.hold, limiter.initialLossShare = min(3*limiter.hold, maxLevelHold), lossShare
	} else if limiter.maxLevel == stripe.FullLevel {
		limiter.hold, limiter.initialLossShare = minLevelHold, lossShare
	}
	limiter.maxLevel = min(limiter.maxLevel, stripe.ThumbnailLevel) - 1
	limiter.holdEndTime, limiter.riseTime = time.Now().Add(limiter.hold), time.Time{}
	limiter.restartSample(levelSettlingDuration)
	limiter.setMaxLevel(limiter.maxLevel)
}

func (limiter *levelLimiter) raiseLevel(level stripe.Level) {
	limiter.maxLevel, limiter.sentCount, limiter.lostCount = level, 0, 0
	limiter.holdEndTime, limiter.riseTime = time.Now().Add(minLevelHold), time.Now()
	limiter.setMaxLevel(level)
}

// getNextLevel returns the level above level for a viewer, which has no middle levels.
func getNextLevel(level stripe.Level) stripe.Level {
	if level >= stripe.ThumbnailLevel {
		return stripe.FullLevel
	}
	return level + 1
}

// handleTick raises the level when its hold has ended. It needs no report, since a viewer without media sends none.
func (limiter *levelLimiter) handleTick() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.maxLevel < stripe.FullLevel && time.Now().After(limiter.holdEndTime) {
		limiter.raiseLevel(getNextLevel(limiter.maxLevel))
	}
}

// getLevel returns the highest level that the viewer may have.
func (limiter *levelLimiter) getLevel() stripe.Level {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.isCongested {
		return min(limiter.maxLevel, stripe.ThumbnailLevel)
	}
	return limiter.maxLevel
}

// getBaseLossPercent returns the loss that does not count against level. The congestionDetector tolerates none at stripe.FullLevel.
func (limiter *levelLimiter) getBaseLossPercent(level stripe.Level) int {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if level == stripe.FullLevel {
		return 0
	}
	return int(100 * limiter.baseLossShare)
}

// acceptLevel ends the hold of a level whose rate the downlink has carried.
func (limiter *levelLimiter) acceptLevel(level stripe.Level) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if level > limiter.maxLevel {
		limiter.raiseLevel(level)
	}
}

// delayTrial extends the hold, because the next level does not fit.
func (limiter *levelLimiter) delayTrial() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.holdEndTime = time.Now().Add(minLevelHold)
}
