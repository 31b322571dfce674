package rtpinput

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxSlewDelay is the largest delay that also shrinks during sound, as fast as a capture clock slews.
	maxSlewDelay = 40 * time.Millisecond
	// warningDelay exceeds what ffmpeg sends ahead of the clock when it starts: 0.5 s and the time of its handshake.
	warningDelay = 2 * time.Second
	// maxDelay exceeds the 16 s for which ffmpeg's decoder threads hold back a file of one frame a second.
	maxDelay = time.Minute
)

// pacer is the jitter buffer for encoders that do not send in real time. It holds each frame until its time has come,
// and delays all kinds alike, which keeps lip sync.
type pacer struct {
	publishFrame  func(frame media.Frame)
	getOnAirStart func() clock.Instant
	startTime     clock.Instant
	// onAirStart is the result of getOnAirStart at onAirReadTime.
	onAirStart, onAirReadTime clock.Instant
	initialQueue              InitialQueue
	reviser                   queueReviser
	// delay is part of the capture times. It is the least with which media that is ahead of the clock does not overlap.
	delay time.Duration
	// liveDelay is media.Frame.LiveDelay. It keeps bursts from being late, and can change without harm to the recording.
	liveDelay time.Duration
	// minLiveDelay is Dating.LiveDelay, or 0. delay counts towards it.
	minLiveDelay time.Duration
	// pictureDelay is Dating.PictureDelay, or 0. isSlideStart is true for sparse video within slideStartDuration.
	pictureDelay time.Duration
	isSlideStart bool
	// pendingSourceTime is Dating.PendingSourceTime, or 0.
	pendingSourceTime clock.Instant
	// lastLiveTimes has the live time of the last frame of each kind that was published for the live path.
	lastLiveTimes [media.RecordedKindCount]clock.Instant
	// hasDelayedFrames is true until the live time of every published frame has come.
	hasDelayedFrames bool
	// skipEnd is the capture time up to which frames overlap those from before the last reduction of a delay.
	skipEnd    clock.Instant
	firstBurst firstBurst
	skew       trackSkew
	queues     [media.RecordedKindCount][]media.Frame
	// lastTimes has the capture time of the last frame of each kind, with its delay.
	lastTimes         [media.RecordedKindCount]clock.Instant
	lastAudioDuration time.Duration
	// bursts has the latest bursts, oldest first.
	bursts   [burstCount]burst
	burstRun burstRun
	// burstDelayEnd is when liveDelay is reduced unless another burst needs it.
	burstDelayEnd clock.Instant
	// slideDelay is the longest total delay that bursts with a low video frame rate have needed, or 0.
	slideDelay time.Duration
	// isFile, hasAudio and isTranscoded are those of the Publisher.
	isFile, hasAudio, isTranscoded bool
	// isRealTime is true once the publisher's audio has arrived steadily.
	isRealTime bool
	standing   standingDelay
	// skip is the last reduction of delay. It applies to the times in queues and lastTimes on publication.
	skip delaySkip
	// publishedTimes has the capture time of the last published frame of each kind.
	publishedTimes [media.RecordedKindCount]clock.Instant
	// startsEpoch is media.Frame.StartsEpoch of the next frame.
	startsEpoch bool
}

func (pacer *pacer) getTotalDelay() time.Duration {
	return max(pacer.delay, pacer.minLiveDelay) + pacer.liveDelay
}

// getPresentTime returns the capture time of a picture that is generated at now, and that later pictures of the publisher follow.
func (pacer *pacer) getPresentTime(now clock.Instant) clock.Instant {
	return now.Add(-max(max(pacer.minLiveDelay, pacer.pictureDelay)-pacer.delay, 0))
}

// addAudio adapts the delay to frame, which lasts duration and has waited up to processDelay for this process, and adds it.
func (pacer *pacer) addAudio(now clock.Instant, frame media.Frame, duration, processDelay time.Duration) error {
	spacing := pacer.lastAudioDuration
	if frame.Level >= media.PauseLevel {
		spacing /= 2
	} else if pacer.delay <= maxSlewDelay {
		spacing -= spacing / slewDivisor
	}
	pacer.firstBurst.noteAudio(now, pacer.isFile)
	pacer.expireBurstDelay(now, frame.Level >= media.PauseLevel)
	previousDelay := pacer.delay
	burstDelay := min(pacer.getBurstDuration(now), pacer.delay)
	pacer.delay = max(pacer.lastTimes[media.Audio].Add(spacing).Sub(frame.CaptureTime), burstDelay)
	if pacer.delay > maxDelay {
		pacer.refusePublisher(now)
		return errAheadOfClock
	}
	if pacer.firstBurst.isHeld() && pacer.delay >= previousDelay+minBurstLead {
		pacer.firstBurst.extendHold(now)
	}
	pacer.noteAudioTime(frame.CaptureTime.Add(pacer.delay), processDelay)
	pacer.lastAudioDuration = duration
	pacer.addFrame(now, frame)
	pacer.removeStandingDelay(now)
	return nil
}

// addFrame publishes frame when its delayed capture time has come.
func (pacer *pacer) addFrame(now clock.Instant, frame media.Frame) {
	// The CaptureTime of a first burst excludes the delay, so it can precede the session.
	if frame.SourceTime == 0 || frame.Repeat != media.Original {
		frame.SourceTime = frame.GetSourceTime()
	}
	frame.CaptureTime = max(frame.CaptureTime.Add(pacer.delay), pacer.lastTimes[frame.Kind].Add(media.TimestampUnit))
	pacer.lastTimes[frame.Kind] = frame.CaptureTime
	pacer.queues[frame.Kind] = append(pacer.queues[frame.Kind], frame)
	pacer.publishDueFrames(now)
}

func (pacer *pacer) publishDueFrames(now clock.Instant) {
	if pacer.updateFirstBurst(now); pacer.firstBurst.isHeld() {
		return
	}
	pacer.publishFramesUntil(now, now, false)
	pacer.hasDelayedFrames = slices.Max(pacer.lastLiveTimes[:]) > now
}

func (pacer *pacer) publishFramesUntil(now, endTime clock.Instant, isRecordingOnly bool) {
	for kind, queue := range pacer.queues {
		dueCount := 0
		for ; dueCount < len(queue) && pacer.skip.compressTime(queue[dueCount].CaptureTime) <= endTime && pacer.publishedTimes[kind] < endTime; dueCount++ {
			frame := &queue[dueCount]
			if pacer.holdForInitialQueue(now, frame) {
				break
			}
			if frame.CaptureTime > pacer.standing.previousEnd && frame.Repeat == media.Original {
				pacer.reviser.notePublishedFrame(frame.SourceTime)
			}
			pacer.skip.compressFrame(frame)
			frame.CaptureTime = min(max(frame.CaptureTime, pacer.publishedTimes[kind].Add(media.TimestampUnit)), endTime)
			pacer.publishedTimes[kind] = frame.CaptureTime
			frame.IsRecordingOnly = frame.IsRecordingOnly || isRecordingOnly
			frame.StartsEpoch, pacer.startsEpoch = pacer.startsEpoch, false
			frame.PendingSourceTime, frame.Revision = pacer.pendingSourceTime, pacer.reviser.revision
			pacer.applyLiveDelay(now, frame)
			pacer.publishFrame(*frame)
		}
		pacer.queues[kind] = slices.Delete(queue, 0, dueCount)
	}
}

func (pacer *pacer) hasKeyFrame(kind media.Kind) bool {
	return slices.ContainsFunc(pacer.queues[kind], func(frame media.Frame) bool { return frame.IsKey })
}

// GetOldestHeldTime returns the earliest true capture time of the original frames that wait for a capture time or in the pacer, or clock.Never.
func (receiver *Receiver) GetOldestHeldTime() clock.Instant {
	oldestTime := clock.Never
	for _, queue := range receiver.pacer.queues {
		if index := slices.IndexFunc(queue, func(frame media.Frame) bool { return frame.Repeat == media.Original }); index >= 0 {
			oldestTime = min(oldestTime, queue[index].SourceTime)
		}
	}
	if track := receiver.audio; track != nil && len(track.held) > 0 {
		oldestTime = min(oldestTime, track.held[0].getLatestCaptureTime().Add(-track.getLateness(&track.held[0])))
	}
	for _, layer := range receiver.layers {
		if len(layer.held) > 0 {
			oldestTime = min(oldestTime, layer.held[0].getLatestCaptureTime().Add(-layer.getLateness(&layer.held[0])))
		}
	}
	return oldestTime
}

func (pacer *pacer) isEmpty() bool {
	return !slices.ContainsFunc(pacer.queues[:], func(queue []media.Frame) bool { return len(queue) > 0 })
}
