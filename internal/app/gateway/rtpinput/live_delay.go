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
	// burstCount bursts in a row show a bursty encoder. Fewer are a stall, whose frames must not play late.
	burstCount = 3
	// minBurstWindow holds burstCount bursts of a source with one video frame a second.
	minBurstWindow = 3500 * time.Millisecond
	// minBurstRunDuration is for how long a publisher that has sent in real time must send only bursts to get a delay.
	minBurstRunDuration = 2 * time.Second
	// minBurstDelayDuration is the least time for which a live delay outlasts the last burst that needed it.
	minBurstDelayDuration = time.Second
	// slideDelayTimeout is for how much longer the delay of a source with slides shrinks only during silence.
	slideDelayTimeout = time.Minute
	// Within slideStartDuration, audio beside sparse video can be up to maxSlideDelay late before burstCount bursts have shown that.
	slideStartDuration, maxSlideDelay = 10 * time.Second, 5 * time.Second
)

// burst is a run of audio packets after a pause in their arrival that their timestamps do not explain.
type burst struct {
	arrivalTime clock.Instant
	// duration is the length of that pause.
	duration time.Duration
}

// burstRun sums up the bursts since the last steady audio or stall of this process.
type burstRun struct {
	count    int
	duration time.Duration
}

// getBurstDuration returns the length of the bursts in which the encoder sends most of its audio, or 0.
func (pacer *pacer) getBurstDuration(now clock.Instant) time.Duration {
	var durations [burstCount]time.Duration
	for index, burst := range pacer.bursts {
		durations[index] = burst.duration
	}
	slices.Sort(durations[:])
	median := min(durations[burstCount/2], maxDelay)
	if durations[0] == 0 || now.Sub(pacer.bursts[0].arrivalTime) > max(2*burstCount*median, minBurstWindow) {
		return 0
	}
	return median
}

// noteArrivalPause records that an audio packet arrived pause later than the previous one implied.
func (receiver *Receiver) noteArrivalPause(now, arrivalTime clock.Instant, pause time.Duration) {
	pacer, hasStalled := &receiver.pacer, receiver.hasProcessStalled(now, minBurstDuration)
	if pause < minBurstDuration || (hasStalled && !pacer.isRealTime) { // The backlog of a stall is no burst of the encoder.
		return
	}
	copy(pacer.bursts[:], pacer.bursts[1:])
	pacer.bursts[burstCount-1] = burst{arrivalTime: arrivalTime, duration: pause}
	if hasStalled {
		pacer.burstRun = burstRun{}
		return
	}
	pacer.burstRun = burstRun{count: pacer.burstRun.count + 1, duration: pacer.burstRun.duration + pause}
	// A muxer, which has one video layer, holds audio back until the next picture.
	isMuxerWaiting := len(receiver.layers) == 1 && pacer.burstRun.count >= burstCount && pacer.burstRun.duration >= minBurstRunDuration
	if !pacer.isRealTime || isMuxerWaiting {
		pacer.liveDelay = max(pacer.liveDelay, pacer.getBurstDuration(now)-pacer.delay)
		// A stall leaves the distance of the video's timestamps unchanged.
		if len(receiver.layers) == 1 && receiver.layers[0].frameInterval >= max(pause/2, minBurstDuration) {
			pacer.slideDelay = max(pacer.slideDelay, pacer.getBurstDuration(now))
		}
	}
	pacer.liveDelay = max(pacer.liveDelay, min(pause, pacer.slideDelay)-pacer.delay)
	if 2*(pause-pacer.delay) >= pacer.liveDelay {
		pacer.burstDelayEnd = now.Add(max(burstCount*pacer.getTotalDelay(), minBurstDelayDuration))
	}
}

// awaitsNextBurst reports whether a frame with lateness is in the backlog of a bursty encoder that has stalled. Only the next
// burst completes that backlog, and so proves its capture times.
func (pacer *pacer) awaitsNextBurst(lateness, holdDuration time.Duration) bool {
	delay := pacer.getTotalDelay()
	isBursty := pacer.liveDelay > 0 || (!pacer.isRealTime && delay >= minBurstDuration)
	return isBursty && lateness-delay >= stepThreshold && holdDuration < min(delay+backlogTimeout, maxShortRunHold)
}

// expireBurstDelay reduces the live delay once the bursts have ended or become much shorter.
func (pacer *pacer) expireBurstDelay(now clock.Instant, isSilent bool) {
	if pacer.liveDelay == 0 || now < pacer.burstDelayEnd {
		return
	}
	var needed time.Duration
	last := pacer.bursts[burstCount-1]
	neededEnd := last.arrivalTime.Add(burstCount * last.duration)
	if now < neededEnd && pacer.burstRun.count > 0 {
		needed = max(last.duration-pacer.delay, 0)
	}
	switch {
	case needed >= pacer.liveDelay:
		pacer.burstDelayEnd = neededEnd
	case pacer.slideDelay == 0 || now.Sub(pacer.burstDelayEnd) >= slideDelayTimeout:
		pacer.liveDelay, pacer.burstDelayEnd = needed, neededEnd
		pacer.skipEnd = slices.Max(pacer.lastLiveTimes[:]).Add(pacer.lastAudioDuration - needed)
	case isSilent:
		pacer.liveDelay = max(pacer.liveDelay-pacer.lastAudioDuration/4, needed)
	}
}

// setMinLiveDelay lets the live path skip the frames that overlap after a reduction of minLiveDelay.
func (pacer *pacer) setMinLiveDelay(delay time.Duration) {
	if delay < pacer.minLiveDelay {
		pacer.skipEnd = max(pacer.skipEnd, slices.Max(pacer.lastLiveTimes[:]).Add(pacer.lastAudioDuration-delay))
	}
	if pacer.isSlideStart { // liveDelay has stood in for it.
		pacer.liveDelay = max(pacer.liveDelay-max(delay-pacer.minLiveDelay, 0), 0)
	}
	pacer.minLiveDelay = delay
}

// applyLiveDelay keeps the live times of each kind increasing. After a reduction of the delay, the live path skips
// the audio that would overlap. It takes the video of that time at once, unless that exceeds maxLiveLateness.
func (pacer *pacer) applyLiveDelay(now clock.Instant, frame *media.Frame) {
	liveTime, lastTime := frame.CaptureTime.Add(pacer.getTotalDelay()-pacer.delay), pacer.lastLiveTimes[frame.Kind]
	if lateness := now.Sub(liveTime); frame.Kind != media.Audio {
		liveTime = max(liveTime, frame.CaptureTime.Add(pacer.pictureDelay-pacer.delay))
	} else if pacer.isSlideStart && !pacer.isRealTime && lateness >= minBurstDuration && pacer.liveDelay+lateness <= maxSlideDelay {
		pacer.liveDelay, liveTime = pacer.liveDelay+lateness, now
		pacer.slideDelay, pacer.burstDelayEnd = max(pacer.slideDelay, minBurstDuration), now.Add(slideStartDuration)
	}
	if end := pacer.firstBurst.catchUpEnd; end != 0 {
		liveTime = frame.CaptureTime.Add(max(end.Sub(frame.CaptureTime), 0) / (catchUpDivisor + 1))
	}
	minSpacing := -maxLiveLateness
	if frame.Kind == media.Audio {
		minSpacing = pacer.lastAudioDuration / 2
	}
	frame.IsRecordingOnly = frame.IsRecordingOnly || (frame.CaptureTime < pacer.skipEnd && liveTime.Sub(lastTime) < minSpacing)
	frame.LiveDelay = max(liveTime, lastTime.Add(media.TimestampUnit), frame.SourceTime).Sub(frame.CaptureTime)
	if !frame.IsRecordingOnly {
		pacer.lastLiveTimes[frame.Kind] = frame.GetLiveTime()
	}
}
