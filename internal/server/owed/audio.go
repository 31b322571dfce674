package owed

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/layout"
)

const (
	// repairTimeout is how long after its discovery a gap may still be filled in time.
	repairTimeout = 500 * time.Millisecond
	// defaultAudioInterval applies until two consecutive chunks were seen. The others bound an Opus frame.
	defaultAudioInterval               = 20 * time.Millisecond
	minAudioInterval, maxAudioInterval = 2500 * time.Microsecond, 120 * time.Millisecond
	// maxLossCount bounds the losses that wait for the attendees' next reports.
	maxLossCount = 2048
)

// voice is the newest published chunk of one speaker.
type voice struct {
	stream      media.StreamID
	counter     uint32
	captureTime clock.Instant
	isTalking   bool
}

// gap is the counters between two published chunks, of which missingCount have not been published since.
type gap struct {
	before, after voice
	missingCount  int
	expiry        clock.Instant
}

// loss is chunks of one second that were never published.
type loss struct {
	second int64
	count  int
}

type audioState struct {
	voices   map[media.SpeakerID]voice
	interval time.Duration
	// cutOffTime is the latest time in a cut-off slot.
	cutOffTime clock.Instant
	gaps       []gap
	// losses holds the latest of lossCount losses, for the attendees that had already reported their second.
	losses    []loss
	lossCount int
}

func (audio *audioState) getChunksPerSecond() float64 {
	return float64(time.Second) / float64(cmp.Or(audio.interval, defaultAudioInterval))
}

// applyControl forgets the speakers whose next gap may be a producer's wish.
func (audio *audioState) applyControl(previous, next *control.Snapshot) {
	maps.DeleteFunc(audio.voices, func(id media.SpeakerID, _ voice) bool { return !IsAudible(previous, id) || !IsAudible(next, id) })
}

// IsAudible reports whether snapshot, which may be nil, lets attendees hear the speaker with id.
func IsAudible(snapshot *control.Snapshot, id media.SpeakerID) bool {
	return isOnAir(snapshot, id) && !snapshot.GetSpeaker(id).IsMuted
}

func (meter *Meter) addAudio(run *manifest.Run) {
	audio, entry := &meter.audio, meter.getSecond(run.CaptureTime)
	header, _, err := media.ParseBody(run.Data)
	current := voice{run.Stream, run.FirstCounter, run.CaptureTime, err == nil && layout.IsVoice(header.Level)}
	entry.audioCount++
	if current.isTalking {
		meter.visitSlots(run.CaptureTime.Add(-audio.interval), run.CaptureTime, func(entry *second, slot slotSet) { entry.voiced |= slot })
	}
	previous, elapsed := audio.voices[run.Stream.Speaker], time.Duration(0)
	if previous.stream == run.Stream {
		elapsed = current.captureTime.Sub(previous.captureTime)
	}
	switch {
	case previous.stream != run.Stream:
	case current.counter <= previous.counter:
		audio.fillGap(current)
		return
	case current.counter == previous.counter+1:
		if elapsed >= minAudioInterval && elapsed <= maxAudioInterval {
			audio.interval += (elapsed - audio.interval) / 8
		}
	case previous.isTalking && (audio.cutOffTime == 0 || previous.captureTime > audio.cutOffTime):
		// The layout drops a stream for silence only after a chunk without voice. A cut-off is counted by its slots.
		missingCount := min(int(current.counter-previous.counter-1), int(elapsed/minAudioInterval))
		audio.gaps = append(audio.gaps, gap{previous, current, missingCount, meter.lastEnd.Add(repairTimeout)})
	}
	if audio.voices == nil {
		audio.voices, audio.interval = map[media.SpeakerID]voice{}, defaultAudioInterval
	}
	audio.voices[run.Stream.Speaker] = current
}

func (audio *audioState) fillGap(chunk voice) {
	for index := range audio.gaps {
		open := &audio.gaps[index]
		if open.before.stream == chunk.stream && open.before.counter < chunk.counter && chunk.counter < open.after.counter {
			open.missingCount--
		}
	}
}

// settleGaps spreads the chunks of each expired gap evenly over the time between its ends.
func (meter *Meter) settleGaps() {
	audio := &meter.audio
	for len(audio.gaps) > 0 && audio.gaps[0].expiry <= meter.lastEnd {
		expired := audio.gaps[0]
		audio.gaps = slices.Delete(audio.gaps, 0, 1)
		step := expired.after.captureTime.Sub(expired.before.captureTime) / time.Duration(max(expired.missingCount, 0)+1)
		var current loss
		for index := expired.missingCount; index > 0; index-- {
			captureTime := expired.before.captureTime.Add(time.Duration(index) * step)
			if meter.lastEnd.Sub(captureTime) > wire.MaxReceptionSeconds*time.Second {
				break
			}
			meter.getSecond(captureTime).audioCount++
			if captureTime.GetSecond() != current.second {
				audio.addLoss(current)
				current = loss{second: captureTime.GetSecond()}
			}
			current.count++
		}
		audio.addLoss(current)
	}
}

func (audio *audioState) addLoss(added loss) {
	if added.count == 0 {
		return
	}
	if len(audio.losses) == maxLossCount {
		audio.losses = slices.Delete(audio.losses, 0, maxLossCount/2)
	}
	audio.losses = append(audio.losses, added)
	audio.lossCount++
}
