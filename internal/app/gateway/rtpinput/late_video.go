package rtpinput

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
)

// maxVideoHoldDuration outlasts the hold of audio that resumes after the video.
const maxVideoHoldDuration = maxHoldDuration + backlogTimeout

// heldPicture is a complete access unit that has no capture time yet. Video is too irregular to tell a backlog from
// a stopped media clock, so late video waits until the audio has decided that.
type heldPicture struct {
	accessUnit
	completionTime clock.Instant
}

func (receiver *Receiver) finishAccessUnit(now clock.Instant, layer *videoLayer) error {
	layer.held = append(layer.held, heldPicture{layer.unit, now})
	layer.unit = accessUnit{}
	layer.marker.finishPicture()
	err := receiver.releaseVideo(now, now.Add(-maxVideoHoldDuration), layer)
	if len(layer.held) > 0 {
		layer.recoveryEnd = max(layer.recoveryEnd, now) // The layer is not suspended.
	}
	return err
}

// releaseVideo processes the held pictures whose capture time is known, and all that were complete at lastCompletionTime.
func (receiver *Receiver) releaseVideo(now, lastCompletionTime clock.Instant, layer *videoLayer) (err error) {
	count := 0
	for ; err == nil && count < len(layer.held); count++ {
		picture := &layer.held[count]
		if audio := receiver.audio; audio != nil && audio.clock.hasExplicitSteps {
			lateness := layer.clock.getLateness(picture.timestamp, picture.arrivalTime)
			if lateness >= stepThreshold && picture.completionTime > lastCompletionTime && audio.isStepUndecided(now, picture.arrivalTime) {
				break
			}
			if step := min(lateness, audio.clock.offset-layer.audioOffset); layer.audioOffset != 0 && step >= stepThreshold {
				layer.clock.setOffset(layer.clock.offset + step)
			}
			layer.audioOffset = audio.clock.offset
		}
		err = receiver.processPicture(now, layer, picture)
	}
	layer.held = slices.Delete(layer.held, 0, count)
	return err
}

// isStepUndecided reports whether late audio is held, or whether paused audio may still follow the video that arrived at arrivalTime.
func (track *audioTrack) isStepUndecided(now, arrivalTime clock.Instant) bool {
	return len(track.held) > 0 || (arrivalTime.Sub(track.previous.arrivalTime) >= stepThreshold && now.Sub(arrivalTime) < backlogTimeout)
}

func (receiver *Receiver) hasHeldVideo() bool {
	return slices.ContainsFunc(receiver.layers, func(layer *videoLayer) bool { return len(layer.held) > 0 })
}
