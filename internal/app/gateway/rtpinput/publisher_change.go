package rtpinput

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// These bound how much of a refused and of a replaced publisher's held media is still published. More stems from an encoder
// that ignores real time.
const maxRefusedBacklog, maxReplacedBacklog = time.Second, 2 * warningDelay

// startPublisher gives publisher an epoch of its own if the previous publisher's media would delay it, or leaves no gap for a
// skip of its lead. Only a file plays after the held media of a publisher that has ended.
func (pacer *pacer) startPublisher(now clock.Instant, publisher Publisher) {
	pacer.finishFirstBurst(now)
	previousEnd := slices.Max(pacer.lastTimes[:])
	maxLead := -maxInitialQueueDelay
	if publisher.IsFile && !publisher.IsReplacement {
		maxLead = warningDelay
	} else if publisher.IsFile || publisher.IsPage {
		maxLead = maxSlewDelay
	}
	if previousEnd != 0 && previousEnd.Sub(now) > maxLead {
		pacer.endEpoch(now)
	}
	pacer.resetTiming(now)
	pacer.isTranscoded, pacer.hasAudio = publisher.IsTranscoded, publisher.HasAudio
	pacer.isFile, pacer.standing.previousEnd = publisher.IsFile, max(slices.Max(pacer.lastTimes[:]), pacer.startTime)
}

// FlushHeldFrames passes the frames of an ended session that are ahead of the clock to the recording at once.
// It reports whether all were within maxReplacedBacklog.
func (receiver *Receiver) FlushHeldFrames(now clock.Instant) (isWhole bool) {
	receiver.PublishHeldFrames(now)
	receiver.pacer.finishFirstBurst(now)
	isWhole = slices.Max(receiver.pacer.lastTimes[:]).Sub(now) <= maxReplacedBacklog
	receiver.pacer.endEpoch(now)
	return isWhole
}

// endEpoch passes the held frames to the recording at once. Later frames may overlap them.
func (pacer *pacer) endEpoch(now clock.Instant) {
	if !pacer.isFile {
		pacer.skipDelay(now, min(pacer.delay, pacer.lastTimes[media.Audio].Add(pacer.lastAudioDuration).Sub(now)))
	}
	pacer.publishFramesUntil(now, now.Add(maxReplacedBacklog), true)
	clear(pacer.queues[:])
	clear(pacer.lastTimes[:])
	clear(pacer.publishedTimes[:])
	pacer.skip, pacer.startsEpoch = delaySkip{}, true
}

// refusePublisher discards the frames that are ahead of the clock beyond maxRefusedBacklog.
func (pacer *pacer) refusePublisher(now clock.Instant) {
	pacer.initialQueue.endTime = 0
	pacer.finishFirstBurst(now)
	if pacer.delay > maxRefusedBacklog {
		pacer.skipDelay(now, pacer.delay)
	}
	pacer.resetTiming(now)
	endTime := now.Add(maxRefusedBacklog)
	for kind, queue := range pacer.queues {
		pacer.queues[kind] = slices.DeleteFunc(queue, func(frame media.Frame) bool { return frame.CaptureTime > endTime })
		pacer.lastTimes[kind] = min(pacer.lastTimes[kind], endTime)
	}
}

// resetTiming discards the measurements of the publisher's timing.
func (pacer *pacer) resetTiming(now clock.Instant) {
	pacer.liveDelay, pacer.slideDelay, pacer.skipEnd, pacer.standing, pacer.skew = 0, 0, 0, standingDelay{}, trackSkew{}
	pacer.delay, pacer.bursts, pacer.burstRun, pacer.firstBurst, pacer.isRealTime = 0, [burstCount]burst{}, burstRun{}, firstBurst{}, false
	pacer.initialQueue, pacer.pictureDelay, pacer.isSlideStart = InitialQueue{}, 0, false
	pacer.reviser.startPublisher()
	for kind, liveTime := range pacer.lastLiveTimes {
		pacer.lastLiveTimes[kind] = min(liveTime, now) // The speaker skips the delayed frames of a replaced source.
	}
}
