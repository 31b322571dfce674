package rtpinput

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// maxVideoHoldDuration outlasts the hold of audio that resumes after the video.
	maxVideoHoldDuration = maxHoldDuration + backlogTimeout
	// maxLiveLateness is the age from which the speaker sends no frame live, so that a hold costs attendees nothing.
	maxLiveLateness = 600 * time.Millisecond
)

// heldPicture is a complete access unit that has no capture time yet. Video is irregular, so late video waits until the
// audio has told a backlog from a stopped media clock. Its own pace decides only where the audio does not.
type heldPicture struct {
	accessUnit
	completionTime clock.Instant
}

func (picture heldPicture) getArrival() frameArrival {
	return frameArrival{picture.timestamp, picture.getLatestCaptureTime(), picture.socketDelay, picture.isDamaged}
}

func (layer *videoLayer) getLateness(picture *heldPicture) time.Duration {
	return layer.clock.getLateness(picture.timestamp, picture.getLatestCaptureTime())
}

func (receiver *Receiver) finishAccessUnit(now clock.Instant, layer *videoLayer) error {
	picture := heldPicture{layer.unit, now}
	interval := layer.clock.convertTicks(int64(int32(picture.timestamp - layer.previous.timestamp)))
	if layer.previous.latestTime != 0 {
		layer.frameInterval = interval
	}
	pause := picture.arrivalTime.Sub(layer.previous.latestTime) - interval
	layer.arrivals.addArrival(picture.arrivalTime, pause, layer.getLateness(&picture))
	layer.held, layer.previous, layer.unit = append(layer.held, picture), frameArrival{timestamp: picture.timestamp, latestTime: picture.arrivalTime}, accessUnit{}
	layer.marker.finishPicture()
	err := receiver.releaseVideo(now, layer, false)
	if len(layer.held) > 0 {
		layer.recoveryEnd = max(layer.recoveryEnd, now) // The layer is not suspended.
	}
	return err
}

// releaseVideo processes the held pictures whose capture time is known, or all if hasSessionEnded.
func (receiver *Receiver) releaseVideo(now clock.Instant, layer *videoLayer, hasSessionEnded bool) (err error) {
	var latestTimes []clock.Instant
	var totalStep time.Duration
	count := 0
	for ; err == nil && count < len(layer.held); count++ {
		picture := &layer.held[count]
		if !hasSessionEnded && receiver.isPictureUndecided(now, layer, picture) {
			break
		}
		if count == 0 {
			latestTimes = getLatestTimes(&layer.clock, layer.held)
		}
		if step := receiver.takeVideoStep(layer, layer.clock.getLateness(picture.timestamp, latestTimes[count])); step >= stepThreshold {
			layer.clock.setOffset(layer.clock.offset + step)
			totalStep += step
		}
		var uncertainStep time.Duration
		if layer.getLateness(&layer.held[len(layer.held)-1]) >= stepThreshold {
			uncertainStep = totalStep // A picture between two pauses can also precede the first.
		}
		err = receiver.processPicture(now, layer, picture, uncertainStep, latestTimes[count])
	}
	layer.held = slices.Delete(layer.held, 0, count)
	return err
}

// isPictureUndecided reports whether later arrivals may still change the capture time of picture.
func (receiver *Receiver) isPictureUndecided(now clock.Instant, layer *videoLayer, picture *heldPicture) bool {
	lateness, holdDuration, newest := layer.getLateness(picture), now.Sub(picture.completionTime), &layer.held[len(layer.held)-1]
	if holdDuration < maxVideoHoldDuration && receiver.isInAudioBacklog(now, layer, newest) {
		return true
	}
	if lateness < stepThreshold {
		return receiver.followsFirstBurst(now, layer, picture) || (receiver.startsBesideHeldAudio(layer) && holdDuration < maxVideoHoldDuration)
	}
	if alignment := receiver.getAudioAlignment(layer); alignment != 0 && lateness-alignment-receiver.pacer.delay < stepThreshold {
		return false // Its sound is not due yet.
	}
	audio, idleDuration := receiver.audio, now.Sub(newest.completionTime)
	hasSteadyAudio := audio != nil && audio.clock.hasExplicitSteps
	switch {
	case hasSteadyAudio && holdDuration < maxVideoHoldDuration && audio.isStepUndecided(now, picture.arrivalTime):
		return true
	case hasCaughtUp(layer.getLateness(newest), idleDuration) || lateness-layer.queue.delay < stepThreshold:
		return false
	case audio != nil && now.Sub(audio.catchUpTime) < maxBriefHold:
		return true // The end of the video's backlog can be read after that of the audio's.
	case idleDuration < maxBacklogGap && holdDuration < maxBriefHold, audio != nil && receiver.pacer.awaitsNextBurst(lateness, holdDuration):
		return true
	case layer.hasClockStopped():
		return false
	case hasSteadyAudio && len(audio.held) > 0 && picture.arrivalTime.Sub(audio.held[0].arrivalTime).Abs() < backlogTimeout:
		return true // It belongs to a short run of audio.
	}
	return lateness-layer.queue.delay >= maxLiveLateness && holdDuration < maxVideoHoldDuration && newest.arrivalTime.Sub(layer.arrivals.lateSince) < stepTimeout
}

// isInAudioBacklog reports whether picture is part of a backlog whose audio is undecided or has just ended, although it can seem timely.
// The clock of layer follows an earlier backlog that drains slowly, and the audio's does not.
func (receiver *Receiver) isInAudioBacklog(now clock.Instant, layer *videoLayer, picture *heldPicture) bool {
	audio := receiver.audio
	if audio == nil || (len(audio.held) == 0 && now.Sub(audio.catchUpTime) >= maxBriefHold) {
		return false
	}
	followedDelay := layer.clock.floor.excess - audio.clock.floor.excess
	return followedDelay >= stepThreshold && layer.getLateness(picture)+followedDelay >= stepThreshold
}

// takeVideoStep returns for how long the media clock has stood still before the next picture, which is late by at most lateness.
func (receiver *Receiver) takeVideoStep(layer *videoLayer, lateness time.Duration) (step time.Duration) {
	if audio := receiver.audio; audio != nil && audio.clock.hasExplicitSteps {
		if layer.audioOffset != 0 {
			step = min(lateness, audio.clock.offset-layer.audioOffset)
		}
		layer.audioOffset = audio.clock.offset
	}
	if step < stepThreshold && lateness-layer.queue.delay >= maxLiveLateness && layer.hasClockStopped() {
		return lateness
	}
	return step
}

func (layer *videoLayer) hasClockStopped() bool {
	return layer.arrivals.lateSince != 0 && layer.arrivals.hasClockStopped(layer.previous.latestTime)
}

// isStepUndecided reports whether late audio is arriving, or whether paused audio may still follow the video that arrived at arrivalTime.
func (track *audioTrack) isStepUndecided(now, arrivalTime clock.Instant) bool {
	return (len(track.held) > 0 && now.Sub(track.previous.arrivalTime) <= maxVideoHoldDuration) ||
		(arrivalTime.Sub(track.previous.arrivalTime) >= stepThreshold && now.Sub(arrivalTime) < backlogTimeout)
}

func (receiver *Receiver) hasHeldVideo() bool {
	return slices.ContainsFunc(receiver.layers, func(layer *videoLayer) bool { return len(layer.held) > 0 })
}
