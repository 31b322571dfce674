package rtpinput

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// minBurstDuration is the shortest pause in the arrival of audio that starts a burst.
	minBurstDuration = 120 * time.Millisecond
	// burstCount bursts in a row show a bursty encoder. Fewer are a stall, whose frames keep their times.
	burstCount = 3
	// minBurstWindow holds burstCount bursts of a source with one video frame a second.
	minBurstWindow = 3500 * time.Millisecond
	// maxSlewDelay is the largest delay that also shrinks during sound, as fast as a capture clock slews.
	maxSlewDelay = 40 * time.Millisecond
	// warningDelay exceeds what ffmpeg sends ahead of the clock when it starts: 0.5 s and the time of its handshake.
	warningDelay = 2 * time.Second
	// maxDelay exceeds the 16 s for which ffmpeg's decoder threads hold back a file of one frame a second.
	maxDelay = time.Minute
	// maxBacklog is how much of a replaced or refused publisher's held media is still published.
	maxBacklog = time.Second
)

// burst is a run of audio packets after a pause in their arrival that their timestamps do not explain.
type burst struct {
	arrivalTime clock.Instant
	// duration is the length of that pause.
	duration time.Duration
}

// pacer is the jitter buffer for encoders that do not send in real time. It adds one delay to the capture
// times of all kinds, which keeps lip sync, and holds each frame until its time has come. The delay is the
// least with which no audio packet overlaps the one before, and with which regular bursts are not late.
// Bursts never raise the delay of a publisher that has sent in real time, since that would insert a gap in its recording.
type pacer struct {
	publishFrame func(frame media.Frame)
	delay        time.Duration
	queues       [media.KindCount][]media.Frame
	// lastTimes has the capture time of the last frame of each kind, with its delay.
	lastTimes         [media.KindCount]clock.Instant
	lastAudioDuration time.Duration
	// bursts has the latest bursts, oldest first.
	bursts [burstCount]burst
	// isRealTime is true once the publisher's audio has arrived steadily.
	isRealTime bool
}

// resetPublisher forgets the publisher's timing, and discards its frames beyond maxBacklog.
func (pacer *pacer) resetPublisher(now clock.Instant) {
	pacer.delay, pacer.bursts, pacer.isRealTime = 0, [burstCount]burst{}, false
	endTime := now.Add(maxBacklog)
	for kind, queue := range pacer.queues {
		pacer.queues[kind] = slices.DeleteFunc(queue, func(frame media.Frame) bool { return frame.CaptureTime > endTime })
		pacer.lastTimes[kind] = min(pacer.lastTimes[kind], endTime)
	}
}

// getBurstDuration returns the length of the bursts in which the encoder sends most of its audio, or 0.
func (pacer *pacer) getBurstDuration(now clock.Instant) time.Duration {
	duration := maxDelay
	for _, burst := range pacer.bursts {
		duration = min(duration, burst.duration)
	}
	if now.Sub(pacer.bursts[0].arrivalTime) > max(2*burstCount*duration, minBurstWindow) {
		return 0
	}
	return duration
}

// noteArrivalPause records that an audio packet arrived pause later than the previous one implied.
func (pacer *pacer) noteArrivalPause(arrivalTime clock.Instant, pause time.Duration) {
	if pause >= minBurstDuration {
		copy(pacer.bursts[:], pacer.bursts[1:])
		pacer.bursts[burstCount-1] = burst{arrivalTime: arrivalTime, duration: pause}
	}
}

// addAudio adapts the delay to frame, which lasts duration, and adds it.
func (pacer *pacer) addAudio(now clock.Instant, frame media.Frame, duration time.Duration) error {
	spacing := pacer.lastAudioDuration
	if frame.Level >= media.PauseLevel {
		spacing /= 2
	} else if pacer.delay <= maxSlewDelay {
		spacing -= spacing / slewDivisor
	}
	burstDelay := pacer.getBurstDuration(now)
	if pacer.isRealTime {
		burstDelay = min(burstDelay, pacer.delay)
	}
	pacer.delay = max(pacer.lastTimes[media.Audio].Add(spacing).Sub(frame.CaptureTime), burstDelay)
	if pacer.delay > maxDelay {
		pacer.resetPublisher(now)
		return errAheadOfClock
	}
	pacer.lastAudioDuration = duration
	pacer.addFrame(now, frame)
	return nil
}

// addFrame publishes frame when its delayed capture time has come.
func (pacer *pacer) addFrame(now clock.Instant, frame media.Frame) {
	frame.SourceTime = frame.GetSourceTime()
	frame.CaptureTime = max(frame.CaptureTime.Add(pacer.delay), pacer.lastTimes[frame.Kind].Add(media.TimestampUnit))
	pacer.lastTimes[frame.Kind] = frame.CaptureTime
	pacer.queues[frame.Kind] = append(pacer.queues[frame.Kind], frame)
	pacer.publishDueFrames(now)
}

func (pacer *pacer) publishDueFrames(now clock.Instant) {
	for kind, queue := range pacer.queues {
		dueCount := 0
		for ; dueCount < len(queue) && queue[dueCount].CaptureTime <= now; dueCount++ {
			pacer.publishFrame(queue[dueCount])
		}
		pacer.queues[kind] = slices.Delete(queue, 0, dueCount)
	}
}

func (pacer *pacer) hasKeyFrame(kind media.Kind) bool {
	return slices.ContainsFunc(pacer.queues[kind], func(frame media.Frame) bool { return frame.IsKey })
}

// GetOldestHeldTime returns the earliest true capture time of the original frames that wait in the pacer, or clock.Never.
func (receiver *Receiver) GetOldestHeldTime() clock.Instant {
	oldestTime := clock.Never
	for _, queue := range receiver.pacer.queues {
		if index := slices.IndexFunc(queue, func(frame media.Frame) bool { return frame.Repeat == media.Original }); index >= 0 {
			oldestTime = min(oldestTime, queue[index].SourceTime)
		}
	}
	return oldestTime
}

func (pacer *pacer) isEmpty() bool {
	return !slices.ContainsFunc(pacer.queues[:], func(queue []media.Frame) bool { return len(queue) > 0 })
}
