package cell

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// Video outside the plan waits for at most maxVideoDeferral, after which its client would repeat the request. It is then refused.
	maxVideoDeferral = 80 * time.Millisecond
	// maxDeferredVideoCount holds two chunks for each member of the largest cell.
	maxDeferredVideoCount = 4096
	// backlogCheckInterval is the time between two checks of a backlog without other events.
	backlogCheckInterval = 2 * time.Millisecond
)

// deferredVideo is a chunk that is to be sent for cause, or the parity of group if that has keys.
type deferredVideo struct {
	client *client
	key    media.ChunkKey
	cause  wire.Cause
	group  wire.ParityRequest
}

// inputBacklog defers video outside the plan while a cell of the server has unread packets, which may be requests for audio.
type inputBacklog struct {
	// startTime is when the present backlog was first seen, or 0 without one.
	startTime clock.Instant
	// lastTime is when a backlog was last seen, and lastRefusal when isRefusingVideo was last true.
	lastTime, lastRefusal clock.Instant
	deferred              []deferredVideo
}

func (backlog *inputBacklog) updateState(now clock.Instant, isPresent bool) {
	if !isPresent {
		backlog.startTime = 0
	} else {
		backlog.startTime, backlog.lastTime = cmp.Or(backlog.startTime, now), now
	}
	if backlog.isRefusingVideo(now) {
		backlog.lastRefusal = now
	}
}

func (backlog *inputBacklog) hasRefusedSince(start clock.Instant) bool {
	return backlog.lastRefusal > max(start, 0)
}

func (backlog *inputBacklog) isPresent() bool { return backlog.startTime != 0 }

// isRefusingVideo reports whether the backlog has lasted for maxVideoDeferral, or has deferred maxDeferredVideoCount items.
func (backlog *inputBacklog) isRefusingVideo(now clock.Instant) bool {
	return backlog.isPresent() && (now.Sub(backlog.startTime) >= maxVideoDeferral || len(backlog.deferred) == maxDeferredVideoCount)
}

// deferVideo reports whether video now waits for takeDueVideo. Otherwise the caller decides on it at once.
func (backlog *inputBacklog) deferVideo(now clock.Instant, video deferredVideo) bool {
	if !backlog.isPresent() || backlog.isRefusingVideo(now) {
		return false
	}
	backlog.deferred = append(backlog.deferred, video)
	return true
}

// takeDueVideo returns all deferred video once the backlog has ended or has lasted for maxVideoDeferral.
func (backlog *inputBacklog) takeDueVideo(now clock.Instant) (due []deferredVideo) {
	if !backlog.isPresent() || now.Sub(backlog.startTime) >= maxVideoDeferral {
		due, backlog.deferred = backlog.deferred, nil
	}
	return due
}

// getNextDeadline returns when to call updateState again.
func (backlog *inputBacklog) getNextDeadline(now clock.Instant) clock.Instant {
	if !backlog.isPresent() {
		return clock.Never
	}
	return now.Add(backlogCheckInterval)
}

// isInputLate reports whether the present packet may have waited through a backlog or a freeze.
func (shared *cellState) isInputLate() bool {
	return shared.now.Sub(max(shared.backlog.lastTime, shared.resumeTime)) < maxVideoDeferral
}

// sendDeferredVideo decides on the result of takeDueVideo.
func (feeder *feeder) sendDeferredVideo() {
	for _, video := range feeder.backlog.takeDueVideo(feeder.now) {
		switch attendee := video.client; {
		case !feeder.isCurrentClient(attendee):
		case video.group.KeyCount > 0:
			feeder.rescuer.rescueGroup(attendee, video.group)
		case video.cause != wire.LeaseCause:
			feeder.rescuer.rescueChunk(attendee, video.key, video.cause)
		default:
			feeder.sendStoredChunk(attendee, video.key)
		}
	}
}
