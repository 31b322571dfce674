package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// A backlog, or audio that was dated by a late arrival, makes later audio seem ahead of the clock. The pacer removes that delay with
// a skip, unless the publisher has declared a file (journal/decisions/live-or-file.md).
const (
	// standingWindow is for how long a delay must be unnecessary before it is removed.
	standingWindow = 2 * time.Second
	// maxInitialQueueDelay is how long before its arrival on this machine a publisher's first packet can have been captured.
	maxInitialQueueDelay = 2 * time.Second
)

// standingDelay measures which part of the pacer's delay can be skipped.
type standingDelay struct {
	// gapDuration is the time without audio, before and between this publisher's packets, into which the export can expand a skip.
	// A longer skip would shift the media of earlier publishers.
	gapDuration time.Duration
	// spareGap is the rest of the time before the first packet. It counts as far as the publisher has shown an initial queue.
	spareGap time.Duration
	// previousEnd is the end of the earlier publishers' media.
	previousEnd clock.Instant
	hasAudio    bool
	// minExcess is the least delay that no burst has needed since windowStart.
	minExcess   time.Duration
	windowStart clock.Instant
}

// delaySkip is a reduction of the delay by duration. The frames before endTime are compressed by media.SkipCompression.
type delaySkip struct {
	endTime  clock.Instant
	duration time.Duration
}

// noteAudioTime takes the delayed captureTime of the next packet, which has waited up to processDelay for this process.
func (pacer *pacer) noteAudioTime(captureTime clock.Instant, processDelay time.Duration) {
	standing := &pacer.standing
	if standing.hasAudio {
		standing.gapDuration += captureTime.Sub(pacer.lastTimes[media.Audio]) - pacer.lastAudioDuration
	} else {
		standing.gapDuration = min(captureTime.Sub(standing.previousEnd), maxInitialQueueDelay+processDelay)
		standing.spareGap = captureTime.Sub(standing.previousEnd) - standing.gapDuration
	}
	standing.gapDuration, standing.hasAudio = max(standing.gapDuration, 0), true
}

// noteInitialQueue takes a further fall of the least delay.
func (standing *standingDelay) noteInitialQueue(fall time.Duration) {
	usable := min(fall, standing.spareGap)
	standing.gapDuration, standing.spareGap = standing.gapDuration+usable, standing.spareGap-usable
}

// noteSteadyAudio records that the publisher sends in real time.
func (pacer *pacer) noteSteadyAudio() { pacer.isRealTime, pacer.burstRun = true, burstRun{} }

// getNeededDelay returns the delay that the publisher's next burst can need.
func (pacer *pacer) getNeededDelay(now clock.Instant) time.Duration {
	if !pacer.isRealTime && !pacer.isTranscoded { // The delay has none of a dated publisher's bursts.
		return pacer.delay
	}
	needed := pacer.getBurstDuration(now)
	if last := pacer.bursts[burstCount-1]; now.Sub(last.arrivalTime) < slideDelayTimeout {
		if needed = max(needed, pacer.slideDelay); pacer.burstRun.count > 0 {
			needed = max(needed, last.duration)
		}
	}
	return needed
}

// removeStandingDelay runs after each audio packet, and skips the delay that a whole standingWindow has not needed.
func (pacer *pacer) removeStandingDelay(now clock.Instant) {
	standing := &pacer.standing
	excess := pacer.delay - pacer.getNeededDelay(now)
	standing.minExcess = min(standing.minExcess, excess)
	if !pacer.isFile && now.Sub(standing.windowStart) >= standingWindow {
		previousDelay := pacer.delay
		pacer.skipDelay(now, standing.minExcess)
		if pacer.delay == previousDelay {
			pacer.padDelay(standing.minExcess)
		}
		standing.windowStart, standing.minExcess = now, excess-(previousDelay-pacer.delay)
	}
}

// padDelay extends an excess delay that is too short for a skip, which needs two packets, by a gap in the audio. The next window skips both.
func (pacer *pacer) padDelay(excess time.Duration) {
	padding := pacer.lastAudioDuration + maxSlewDelay - excess
	if excess > maxSlewDelay && padding > 0 && pacer.lastAudioDuration > maxSlewDelay && excess <= pacer.standing.gapDuration+maxPacketizationDelay {
		pacer.delay, pacer.lastTimes[media.Audio] = pacer.delay+padding, pacer.lastTimes[media.Audio].Add(padding)
		pacer.standing.gapDuration += padding
	}
}

// skipDelay reduces the delay of all held and later frames by up to maxDuration.
func (pacer *pacer) skipDelay(now clock.Instant, maxDuration time.Duration) {
	duration := min(maxDuration, pacer.standing.gapDuration)
	if duration <= max(maxSlewDelay, pacer.lastAudioDuration) || now < pacer.skip.endTime || pacer.firstBurst.isHeld() || pacer.mayQueueBeOffAir(now, now) {
		return
	}
	pacer.publishDueFrames(now)
	// The export recognizes a skip by the distance of two packets within it, so a short one starts at a packet.
	startTime := now
	if queue := pacer.queues[media.Audio]; duration <= 2*pacer.lastAudioDuration {
		if len(queue) < 2 {
			return
		}
		startTime = queue[0].CaptureTime
	}
	pacer.skip = delaySkip{endTime: startTime.Add(duration / (media.SkipCompression - 1)), duration: duration}
	pacer.delay -= duration
	pacer.standing.gapDuration -= duration
	pacer.skipEnd = max(pacer.skipEnd, pacer.skip.endTime.Add(pacer.lastAudioDuration))
	for kind, queue := range pacer.queues {
		pacer.lastTimes[kind] = pacer.lastTimes[kind].Add(-duration)
		for index := range queue {
			queue[index].CaptureTime = queue[index].CaptureTime.Add(-duration)
		}
	}
}

// compressTime returns the time under which a frame at captureTime is published. Frames from before the skip keep their delay.
func (skip delaySkip) compressTime(captureTime clock.Instant) clock.Instant {
	distance := max(skip.endTime.Sub(captureTime), 0)
	return captureTime.Add(min(distance-distance/media.SkipCompression, skip.duration))
}

// compressFrame applies compressTime. The live path omits compressed audio, and compressed video of over maxLiveLateness.
func (skip delaySkip) compressFrame(frame *media.Frame) {
	shift := skip.compressTime(frame.CaptureTime).Sub(frame.CaptureTime)
	frame.CaptureTime = frame.CaptureTime.Add(shift)
	frame.IsRecordingOnly = shift > 0 && shift < skip.duration && (frame.Kind == media.Audio || skip.duration > maxLiveLateness)
}
