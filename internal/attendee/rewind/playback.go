package rewind

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// MaxRate is the highest speed of playback.
const MaxRate = 2

const (
	// minSeekLag is the least time behind live at which a jump lands, so that its first segments are sealed.
	minSeekLag = 4 * time.Second
	// An attendee gives up its live video from farLag behind live, and gets it back from nearLag. It then has it before it has caught up.
	farLag, nearLag = 12 * time.Second, 9 * time.Second
	// Playback starts or continues with minBuffered of playing time. It is expected to have main video startDelay after a jump or a stall.
	minBuffered, startDelay = 700 * time.Millisecond, 1600 * time.Millisecond
	// maxStep bounds the advance after a stall of the process, which then skips nothing.
	maxStep = 250 * time.Millisecond
	// maxLateness is how late a live frame can have entered the cache.
	maxLateness = 400 * time.Millisecond
)

// playback advances the position of a rewind, and hands the frames that are due to the output.
type playback struct {
	*sharedState
	cache   *cache
	lease   *lease
	fetcher *fetcher
	output  *output

	isActive, isPaused, isRunning, isFarBehind bool
	// needsKeyFrame is true from a jump until playback starts, at the first key frame of its slot.
	needsKeyFrame bool
	rate          float64
	// time was the position at updateTime. Nothing before startTime is played.
	time, startTime time.Duration
	updateTime      clock.Instant
	// waitTime is when playback last had to stop or start.
	waitTime clock.Instant
	// pictures has the last frame of main and of reduced video.
	pictures [2]frame
}

// getTime returns the position.
func (playback *playback) getTime() time.Duration {
	if playback.isActive {
		return playback.time
	}
	return playback.getLiveTime()
}

func (playback *playback) getDemand() demand {
	current := demand{time: playback.time, rate: playback.rate, isRunning: playback.isRunning}
	switch {
	case playback.isPaused:
		current.delay = rewindwire.LeaseDuration
	case !playback.isRunning:
		current.delay = startDelay - playback.now.Sub(playback.waitTime)
	}
	return current
}

// seekTo starts in the slot whose key frame is nearest to target on average.
func (playback *playback) seekTo(target time.Duration) {
	playback.jumpToSlot(rewindwire.GetSlot(min(target, playback.getLiveTime()-minSeekLag) - rewindwire.SlotDuration/2))
}

func (playback *playback) jumpToSlot(slot rewindwire.Slot) {
	playback.isActive, playback.isRunning, playback.needsKeyFrame, playback.pictures = true, false, true, [2]frame{}
	playback.time, playback.startTime, playback.waitTime = slot.GetStart(), slot.GetStart(), playback.now
	playback.fetcher.dropSegments(func(*segment) bool { return true })
	playback.output.startJump()
}

func (playback *playback) setPaused(isPaused bool) {
	switch {
	case playback.isActive:
		playback.advancePosition()
	case !isPaused:
		return
	default:
		playback.isActive, playback.needsKeyFrame, playback.pictures = true, false, [2]frame{}
		playback.time, playback.startTime = playback.getLiveTime(), playback.getLiveTime()-maxLateness
	}
	if playback.isPaused != isPaused {
		playback.isPaused, playback.isRunning, playback.waitTime = isPaused, false, playback.now
	}
}

func (playback *playback) stopRewind() {
	playback.isActive, playback.isPaused, playback.isRunning, playback.isFarBehind, playback.rate = false, false, false, false, 1
	playback.fetcher.dropSegments(func(*segment) bool { return true })
	playback.output.setReduced(playback.output.isLiveReduced)
	if playback.lease.isOfOtherClock() {
		playback.lease.forgetRange()
	}
}

// handleClockChange waits for the range of the new clock, which translates the position. Without an earlier range nothing can.
func (playback *playback) handleClockChange() {
	playback.fetcher.dropSegments(func(*segment) bool { return true })
	switch playback.isRunning = false; {
	case !playback.isActive:
		playback.lease.forgetRange()
	case playback.lease.known.ClockID == 0:
		playback.output.startJump()
		playback.stopRewind()
	}
}

// isInTail reports whether slot is so recent that it is played as it arrived live, unless its segment is there.
func (playback *playback) isInTail(slot rewindwire.Slot) bool {
	return rewindwire.GetSlot(playback.getLiveTime())-slot < tailSlotCount
}

func (playback *playback) isPlayable(slot rewindwire.Slot) bool {
	return playback.fetcher.findSegment(slot).isPlayable(playback.now, playback.language) || playback.isInTail(slot) && (!playback.needsKeyFrame || slot >= playback.lease.getEndSlot())
}

func (playback *playback) getFrames(slot rewindwire.Slot, part rewindwire.Part) []frame {
	if held := playback.fetcher.findSegment(slot).findPiece(part); held.isPlayable(playback.now) {
		return held.frames
	}
	if entry := playback.cache.entries[rewindwire.PieceID{Slot: slot, Part: part}]; entry != nil && playback.isInTail(slot) {
		return entry.frames
	}
	return nil
}

func (playback *playback) advancePosition() {
	if playback.lease.isOfOtherClock() {
		return
	}
	lag := playback.getLiveTime() - playback.time
	playback.isFarBehind = lag > farLag || playback.isFarBehind && lag > nearLag
	if playback.skipMissingSlots(); !playback.isActive {
		return
	}
	if playback.isPaused {
		playback.showFirstPicture()
	}
	if playback.isPaused || !playback.isRunning && !playback.startRunning() {
		return
	}
	slot, previousTime := rewindwire.GetSlot(playback.time), playback.time
	target := playback.time + time.Duration(playback.rate*float64(min(playback.now.Sub(playback.updateTime), maxStep)))
	limit := playback.time - 1
	for next := slot; next <= slot+1 && playback.isPlayable(next); next++ {
		limit = (next + 1).GetStart() - 1
	}
	playback.time, playback.updateTime = min(target, limit+1), playback.now
	audioLimit := min(limit, playback.time+time.Duration(playback.rate*float64(playback.output.getAudioLead())))
	for next := slot - 1; next <= slot+1 && limit >= previousTime; next++ {
		playback.playSlot(next, max(previousTime-maxLateness, playback.startTime), audioLimit, min(playback.time, limit))
	}
	if playback.time >= playback.getLiveTime() {
		playback.stopRewind()
	} else if target > limit {
		playback.isRunning, playback.waitTime = false, playback.now
	}
}

// showFirstPicture shows where a jump has landed during a pause.
func (playback *playback) showFirstPicture() {
	if playback.needsKeyFrame && playback.startRunning() {
		playback.isRunning = false
		playback.playSlot(rewindwire.GetSlot(playback.time), playback.time, playback.time-1, playback.time)
	}
}

// skipMissingSlots passes over what is older than the servers keep, what is cut, and what no server has.
func (playback *playback) skipMissingSlots() {
	slot := rewindwire.GetSlot(playback.time)
	next := slot
	if playback.lease.isValid() && !playback.isInTail(slot) {
		next = max(next, playback.lease.getFirstSlot())
	}
	if audio := playback.fetcher.findSegment(slot).findPiece(rewindwire.AudioPart); audio.isPlayable(playback.now) && !playback.isInTail(slot) {
		next = max(next, audio.nextSlot)
	}
	for _, cut := range playback.lease.known.Cuts {
		// A paused picture must not stay, and a running rewind need not play the rest of a slot in silence.
		if position := playback.lease.known.Origin.GetStart() + playback.time; position > cut.Start && position < cut.End {
			if next = max(next, rewindwire.GetSlot(cut.End)-playback.lease.known.Origin); !playback.needsKeyFrame {
				next = max(next, slot+1)
			}
		}
	}
	if next > rewindwire.GetSlot(playback.getLiveTime()) {
		playback.output.startJump()
		playback.stopRewind()
	} else if next > slot {
		playback.jumpToSlot(next)
	}
}

// startRunning reports whether enough is buffered.
func (playback *playback) startRunning() bool {
	slot, start := rewindwire.GetSlot(playback.time), playback.time
	if !playback.isPlayable(slot) {
		return false
	}
	for _, part := range [...]rewindwire.Part{rewindwire.ReducedPart, rewindwire.MainPart} {
		frames := playback.getFrames(slot, part)
		if index := slices.IndexFunc(frames, func(candidate frame) bool { return candidate.isKey }); index >= 0 && playback.needsKeyFrame {
			start = frames[index].time
		}
	}
	if playback.time = start; playback.needsKeyFrame {
		playback.time = slot.GetStart()
	}
	if end := start + time.Duration(playback.rate*float64(minBuffered)); end >= (slot+1).GetStart() && !playback.isPlayable(slot+1) {
		return false
	}
	if playback.needsKeyFrame {
		playback.startTime = start
	}
	playback.time, playback.isRunning, playback.needsKeyFrame, playback.updateTime = start, true, false, playback.now
	return true
}

// playSlot plays those frames of slot from the time floor on that are due and new.
func (playback *playback) playSlot(slot rewindwire.Slot, floor, audioLimit, videoLimit time.Duration) {
	if (slot+1).GetStart() <= floor || slot.GetStart() > max(audioLimit, videoLimit) {
		return
	}
	output := playback.output
	playFrames := func(part rewindwire.Part, limit time.Duration, admitFrame func(next *frame) bool) {
		frames := playback.getFrames(slot, part)
		for index := range frames {
			if next := &frames[index]; next.time >= floor && next.time <= limit && output.canPlay(next.stream, next.firstCounter, next.isKey) && admitFrame(next) {
				dueTime := playback.now.Add(time.Duration(float64(next.time-playback.time) / playback.rate))
				output.playRewoundFrame(next, part.GetChannel(), dueTime, playback.rate, playback.lease.known.Origin)
			}
		}
	}
	playFrames(rewindwire.AudioPart, audioLimit, func(*frame) bool { return true })
	if playback.language != media.OriginalLanguage {
		playFrames(rewindwire.GetLanguagePart(playback.language), audioLimit, func(*frame) bool { return true })
	}
	hasMain := len(playback.getFrames(slot, rewindwire.MainPart)) > 0
	for index, part := range [...]rewindwire.Part{rewindwire.MainPart, rewindwire.ReducedPart} {
		playFrames(part, videoLimit, func(next *frame) bool {
			// A channel changes its stream only at a key frame, and never goes back. The reduced picture runs until main video decodes.
			last, isReduced := &playback.pictures[index], part == rewindwire.ReducedPart
			isMainShown := hasMain && !output.isReduced && playback.pictures[0].time >= slot.GetStart()-maxLateness
			if isReduced && (isMainShown || next.time < playback.pictures[0].time) || last.bodies != nil && next.stream != last.stream && (!next.isKey || next.time < last.time) {
				return false
			}
			*last = *next
			output.setReduced(isReduced)
			return true
		})
	}
}
