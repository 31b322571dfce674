package owed

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
)

const (
	// Main video has stalled if the thumbnail has run without it for stallIntervalCount of its frame
	// intervals, and at least for minStallDuration.
	stallIntervalCount = 4
	minStallDuration   = 400 * time.Millisecond
	// mainTimeout applies without a thumbnail. It exceeds the interval at which a still picture is repeated.
	mainTimeout = 4 * time.Second
	// minStillDuration is less than the pause of both streams after which a gateway brings a thumbnail up to a still picture.
	minStillDuration = 600 * time.Millisecond
)

type pictureState struct {
	// hasKeyFrame is indexed by media.Kind. Frames before the first key frame are owed to nobody.
	hasKeyFrame [media.KindCount]bool
	// The newest main frame, the counter after it, and the time between the last two consecutive ones.
	stream      media.StreamID
	nextCounter uint32
	captureTime clock.Instant
	interval    time.Duration
	// thumbnailTime is the capture time of the first thumbnail frame after captureTime, or 0.
	thumbnailTime clock.Instant
	// waitTime is the last time at which a main frame was published or none was expected.
	waitTime clock.Instant
	// stalledTime is the time up to which slots are marked as stalled.
	stalledTime clock.Instant
	// isOnAir is true while the speaker of stream has stayed on air since captureTime.
	isOnAir bool
	// isStill is true while the main video may pause although the thumbnail runs, which is paced at a lower rate.
	isStill bool
	// The newest thumbnail frame.
	lastThumbnailTime  clock.Instant
	isLastThumbnailKey bool
	// losses has the latest of the times in which main video was lost before this server.
	losses []secondRange
}

// secondRange is the seconds from first up to end.
type secondRange struct{ first, end int64 }

func isOnAir(snapshot *control.Snapshot, id media.SpeakerID) bool {
	return snapshot != nil && snapshot.Phase == control.Live && snapshot.GetSpeaker(id).IsOnStage
}

// addPicture counts the frame that starts with run, whose first chunk has header.
func (meter *Meter) addPicture(run *manifest.Run, header media.Header) {
	picture, entry, kind := &meter.picture, meter.getSecond(run.CaptureTime), run.Stream.Kind
	picture.hasKeyFrame[kind] = picture.hasKeyFrame[kind] || header.IsKey
	if kind == media.MiddleVideo {
		if picture.hasKeyFrame[kind] {
			entry.middleCount++
		}
		return
	}
	if kind.IsThumbnail() {
		if picture.hasKeyFrame[kind] {
			entry.reducedCount++
		}
		meter.addThumbnail(run.CaptureTime, header)
		return
	}
	if picture.hasKeyFrame[kind] {
		entry.mainCount++
	}
	if run.Stream == picture.stream && run.FirstCounter > picture.nextCounter && picture.isOnAir {
		meter.markLost(run.CaptureTime, int(run.FirstCounter-picture.nextCounter))
	}
	entry.stalled &^= getSlot(run.CaptureTime)
	entry.lost &^= getSlot(run.CaptureTime)
	isThumbnailSparse := picture.isLastThumbnailKey || header.Repeat != media.Original
	entry.keepsThumbnail = isThumbnailSparse && run.CaptureTime.Sub(picture.lastThumbnailTime) < mainTimeout
	if run.CaptureTime < picture.captureTime {
		return
	}
	if run.Stream == picture.stream && run.FirstCounter == picture.nextCounter {
		picture.interval = run.CaptureTime.Sub(picture.captureTime)
	}
	picture.stream, picture.nextCounter, picture.captureTime = run.Stream, run.FirstCounter+uint32(header.Count), run.CaptureTime
	picture.thumbnailTime, picture.waitTime = 0, meter.lastEnd
	picture.isOnAir, picture.isStill = isOnAir(meter.control, run.Stream.Speaker), header.Repeat != media.Original
}

// markLost marks the time of the missingCount chunks before the main frame at end. Each is at most one frame, so a camera
// that was off for the rest of the gap adds nothing.
func (meter *Meter) markLost(end clock.Instant, missingCount int) {
	picture := &meter.picture
	duration := min(end.Sub(picture.captureTime)-picture.interval, time.Duration(missingCount)*picture.interval)
	if duration < minStallDuration {
		return
	}
	start := end.Add(-duration)
	meter.visitSlots(start, end, func(entry *second, slot slotSet) { entry.lost |= slot })
	picture.losses = append(picture.losses[max(len(picture.losses)-historySeconds, 0):], secondRange{start.GetSecond(), end.GetSecond()})
}

func (meter *Meter) addThumbnail(captureTime clock.Instant, header media.Header) {
	picture, isOriginal := &meter.picture, header.Repeat == media.Original
	if isOriginal && header.IsKey {
		picture.isStill = false
	} else if captureTime.Sub(max(picture.captureTime, picture.lastThumbnailTime)) >= minStillDuration {
		picture.isStill = true
	}
	if captureTime > picture.lastThumbnailTime {
		picture.lastThumbnailTime, picture.isLastThumbnailKey = captureTime, header.IsKey
	}
	if isOriginal && !picture.isStill {
		meter.checkMainAgainstThumbnail(captureTime)
	}
}

func (meter *Meter) checkMainAgainstThumbnail(captureTime clock.Instant) {
	picture := &meter.picture
	switch {
	case captureTime <= picture.captureTime:
	case picture.thumbnailTime == 0:
		picture.thumbnailTime = captureTime
	case captureTime.Sub(picture.thumbnailTime) > max(stallIntervalCount*picture.interval, minStallDuration):
		meter.markStalled(picture.thumbnailTime, captureTime)
	}
}

func (meter *Meter) checkMainTimeout() {
	picture := &meter.picture
	isExpected := (meter.sources.HasActiveSpeaker || meter.sources.IsDelayed) && meter.control != nil && meter.control.Phase == control.Live
	if !isExpected || picture.waitTime == 0 {
		picture.waitTime, picture.thumbnailTime = meter.lastEnd, 0
	} else if meter.sources.IsDelayed || meter.lastEnd.Sub(picture.waitTime) > mainTimeout {
		meter.markStalled(picture.waitTime, meter.lastEnd)
	}
}

func (meter *Meter) markStalled(start, end clock.Instant) {
	picture := &meter.picture
	if end > picture.stalledTime {
		meter.visitSlots(max(start, picture.stalledTime), end, func(entry *second, slot slotSet) { entry.stalled |= slot })
		picture.stalledTime = end
	}
}
