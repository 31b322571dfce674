package layout

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// A stream is usable once its frames have been decodable without a gap for minUsableDuration.
	minUsableDuration = time.Second
	// Main video is shed after shedTimeout of usable thumbnail in which its run was blocked. That exceeds the wait for a key frame after one loss.
	shedTimeout = 3500 * time.Millisecond
	// maxThumbnailInterval is the most that one thumbnail frame counts toward shedTimeout, since both streams may have paused.
	maxThumbnailInterval = 2 * time.Second
	// Main video returns once it is usable. If it is shed again within relapseWindow, it needs relapseHold and relapseRunDuration without a gap.
	relapseWindow, relapseHold, relapseRunDuration = time.Minute, 20 * time.Second, 3 * time.Second
)

// decodableRun is the latest sequence of complete, consecutive frames of a video stream.
type decodableRun struct {
	// nextCounter follows the run's last frame, and is 0 before the first run.
	nextCounter uint32
	// endCounter follows the highest chunk that has arrived.
	endCounter uint32
	// startTime and endTime are the capture times of its first and last frame.
	startTime, endTime clock.Instant
}

func (run *decodableRun) getDuration() time.Duration { return run.endTime.Sub(run.startTime) }

// isBlocked reports whether a chunk has arrived that the run cannot include. A still picture has none.
func (run *decodableRun) isBlocked() bool { return run.endCounter > run.nextCounter }

// addFrames takes the new frames of cache, which may be nil, and returns the capture time that they add to a usable run.
// After a gap, the next run starts at a key frame, once it is too late to repair the gap.
func (run *decodableRun) addFrames(now clock.Instant, cache *livechunk.Cache) (usableDuration time.Duration) {
	if cache == nil {
		return 0
	}
	for chunk := range cache.GetChunks(run.nextCounter, math.MaxUint32) {
		run.endCounter = max(run.endCounter, chunk.Counter+1)
		isContinuation := run.nextCounter != 0 && chunk.Counter == run.nextCounter
		canStart := run.nextCounter == 0 || chunk.Header.IsKey && chunk.IsExpired(now)
		if chunk.Header.Index != 0 || !isContinuation && !canStart || !isFrameComplete(cache, chunk) {
			continue
		}
		if !isContinuation {
			run.startTime = chunk.CaptureTime
		} else if chunk.CaptureTime.Sub(run.startTime) >= minUsableDuration {
			usableDuration += chunk.CaptureTime.Sub(run.endTime)
		}
		run.nextCounter, run.endTime = chunk.Counter+uint32(chunk.Header.Count), chunk.CaptureTime
	}
	return usableDuration
}

func isFrameComplete(cache *livechunk.Cache, first *livechunk.Chunk) bool {
	for offset := range uint32(first.Header.Count) {
		if cache.GetChunk(first.Counter+offset) == nil {
			return false
		}
	}
	return true
}

// shedDetector detects that an uplink or the backbone delivers a speaker's thumbnail and not their main video.
type shedDetector struct {
	main, thumbnail decodableRun
	// missingDuration is the usable thumbnail since the last usable main frame, while main was blocked.
	missingDuration time.Duration
	isShed          bool
	// Shedding before relapseEnd is a relapse, which lasts at least until holdEnd. Otherwise holdEnd is 0.
	holdEnd, relapseEnd clock.Instant
}

// updateShedding follows the active speaker. It also follows one whose main video is shed, so that their next turn starts with a picture.
func (layout *Layout) updateShedding(now clock.Instant, speaker *speakerState) {
	detector, mainStream := &speaker.shedding, speaker.getStream(media.MainVideo)
	if !detector.isShed && speaker.ID != layout.GetActiveSpeaker() {
		*detector = shedDetector{relapseEnd: detector.relapseEnd}
		return
	}
	elapsed := min(detector.thumbnail.addFrames(now, layout.config.GetCache(speaker.getStream(media.ThumbnailVideo))), maxThumbnailInterval)
	isMainUsable := detector.main.addFrames(now, layout.config.GetCache(mainStream)) > 0
	if isMainUsable {
		detector.missingDuration = 0
	} else if detector.main.isBlocked() {
		detector.missingDuration += elapsed
	}
	switch {
	case !detector.isShed:
		detector.isShed, detector.holdEnd = detector.missingDuration > shedTimeout, 0
		if detector.isShed && now < detector.relapseEnd {
			detector.holdEnd = now.Add(relapseHold)
		}
	case !isMainUsable:
	case layout.channels[mainIndex].current.stream == mainStream:
		detector.isShed = false // The channel still awaited the thumbnail's key frame.
	case detector.holdEnd == 0 || detector.main.getDuration() >= relapseRunDuration && now >= detector.holdEnd:
		detector.isShed, detector.relapseEnd = false, now.Add(relapseWindow)
	}
}
