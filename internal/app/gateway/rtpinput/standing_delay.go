package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// Audio that was dated by a late arrival makes later audio seem ahead of the clock. The pacer removes that delay with a skip.
const (
	// standingWindow is for how long a delay must be unnecessary before it is removed.
	standingWindow = 2 * time.Second
	// maxInitialQueueDelay is how late the first packet of a publisher that starts without a lead can have arrived.
	maxInitialQueueDelay = 2 * time.Second
	// A publisher that starts at least minInitialLead ahead of the clock can be a file.
	minInitialLead = 2 * maxSlewDelay
	// maxLeadGrowth exceeds what a file's lead gains in a standingWindow while ffmpeg makes up for a stall at 1.05 times real time.
	maxLeadGrowth = 150 * time.Millisecond
)

// standingDelay tells which part of the pacer's delay is no lead of a file.
type standingDelay struct {
	// maxDatingError is how late the audio can have been dated: the wait of its first packet plus the gaps in its capture times.
	maxDatingError time.Duration
	// firstCaptureTime is that of the publisher's first packet, or 0. initialDelay is what this process and the previous publisher added to it.
	firstCaptureTime clock.Instant
	initialDelay     time.Duration
	// inheritedDelay is the previous publisher's part of initialDelay.
	inheritedDelay time.Duration
	// fileLead is the part of the delay that is kept. It is 0 unless hasInitialLead.
	fileLead       time.Duration
	hasInitialLead bool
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
	if standing.firstCaptureTime == 0 {
		*standing = standingDelay{maxDatingError: processDelay, firstCaptureTime: captureTime, initialDelay: processDelay + pacer.delay, inheritedDelay: pacer.delay}
		return
	}
	standing.maxDatingError = max(standing.maxDatingError+captureTime.Sub(pacer.lastTimes[media.Audio])-pacer.lastAudioDuration, 0)
}

// noteSteadyAudio records that the publisher sends in real time.
func (pacer *pacer) noteSteadyAudio() {
	if standing := &pacer.standing; !pacer.isRealTime {
		if lead := pacer.delay - standing.initialDelay; lead >= minInitialLead {
			standing.fileLead, standing.hasInitialLead = lead, true
		} else if standing.inheritedDelay <= maxSlewDelay { // An inherited delay follows no gap into which the export could expand a skip.
			standing.maxDatingError += min(maxInitialQueueDelay, standing.firstCaptureTime.Sub(pacer.startTime))
		}
	}
	pacer.isRealTime, pacer.burstRun = true, burstRun{}
}

// getNeededDelay returns the delay that the publisher's next burst can need.
func (pacer *pacer) getNeededDelay(now clock.Instant) time.Duration {
	if !pacer.isRealTime {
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

// updateFileLead keeps a delay that has grown slowly to excess. A slow handshake makes a file gain even its initial lead that way.
func (standing *standingDelay) updateFileLead(now clock.Instant, excess time.Duration) {
	if max(standing.minExcess-standing.fileLead, excess-standing.minExcess) > maxLeadGrowth {
		return
	}
	if now.Sub(standing.firstCaptureTime) < 2*standingWindow && excess-standing.minExcess > maxSlewDelay {
		standing.hasInitialLead = true
	}
	if standing.hasInitialLead {
		standing.fileLead = max(standing.fileLead, standing.minExcess)
	}
}

// removeStandingDelay runs after each audio packet, and skips the delay that a whole standingWindow has not needed.
func (pacer *pacer) removeStandingDelay(now clock.Instant) {
	standing := &pacer.standing
	excess := pacer.delay - pacer.getNeededDelay(now)
	standing.minExcess, standing.fileLead = min(standing.minExcess, excess), min(standing.fileLead, pacer.delay)
	if now.Sub(standing.windowStart) >= standingWindow {
		standing.updateFileLead(now, excess)
		previousDelay := pacer.delay
		pacer.skipDelay(now, standing.minExcess-standing.fileLead)
		standing.windowStart, standing.minExcess = now, excess-(previousDelay-pacer.delay)
	}
}

// skipDelay reduces the delay of all held and later frames by up to maxDuration.
func (pacer *pacer) skipDelay(now clock.Instant, maxDuration time.Duration) {
	duration := min(maxDuration, pacer.standing.maxDatingError)
	// The export recognizes a skip by the distance of two packets within it.
	if duration <= max(maxSlewDelay, 2*pacer.lastAudioDuration) || now < pacer.skip.endTime || pacer.firstBurst.isHeld() {
		return
	}
	pacer.publishDueFrames(now)
	pacer.skip = delaySkip{endTime: now.Add(duration / (media.SkipCompression - 1)), duration: duration}
	pacer.delay -= duration
	pacer.standing.maxDatingError -= duration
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
