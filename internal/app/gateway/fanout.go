package gateway

import (
	"slices"
	"sync"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// maxFanoutViewerCount bounds the pages and players that one agent serves.
const maxFanoutViewerCount = 8

// Fanout is the media.Player of an agent. It copies the playout to the agent's viewers. The zero value
// is ready for use.
type Fanout struct {
	mutex     sync.Mutex
	viewers   []*Viewer
	isReduced bool
	// closeCount counts the calls of CloseViewers, which also ends the subscriptions that have not started.
	closeCount int
}

// AddViewer returns the subscription of viewer. When it starts at the limit, it closes the oldest viewer,
// which is usually a page that was reloaded without ending its session.
func (fanout *Fanout) AddViewer(viewer *Viewer) Subscription {
	fanout.mutex.Lock()
	defer fanout.mutex.Unlock()
	closeCount := fanout.closeCount
	return Subscription{
		Start: func() bool { return fanout.startViewer(viewer, closeCount) },
		Cancel: func() {
			fanout.mutex.Lock()
			defer fanout.mutex.Unlock()
			fanout.viewers = slices.DeleteFunc(fanout.viewers, func(other *Viewer) bool { return other == viewer })
		},
	}
}

func (fanout *Fanout) startViewer(viewer *Viewer, closeCount int) bool {
	fanout.mutex.Lock()
	defer fanout.mutex.Unlock()
	if closeCount != fanout.closeCount {
		return false
	}
	if len(fanout.viewers) == maxFanoutViewerCount {
		fanout.viewers[0].Close()
		fanout.viewers = slices.Delete(fanout.viewers, 0, 1)
	}
	viewer.isReduced.Store(fanout.isReduced)
	fanout.viewers = append(fanout.viewers, viewer)
	return true
}

// HasViewers reports whether a viewer is connected.
func (fanout *Fanout) HasViewers() bool {
	fanout.mutex.Lock()
	defer fanout.mutex.Unlock()
	return len(fanout.viewers) > 0
}

// CloseViewers ends the sessions of all viewers.
func (fanout *Fanout) CloseViewers() {
	fanout.mutex.Lock()
	defer fanout.mutex.Unlock()
	for _, viewer := range fanout.viewers {
		viewer.Close()
	}
	fanout.viewers, fanout.isReduced = nil, false
	fanout.closeCount++
}

// PlayFrame implements media.Player.
func (fanout *Fanout) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	fanout.mutex.Lock()
	defer fanout.mutex.Unlock()
	for _, viewer := range fanout.viewers {
		viewer.PlayFrame(now, frame)
	}
}

// NoteAudioArrival implements media.Player.
func (fanout *Fanout) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

// SetReducedQuality implements media.Player.
func (fanout *Fanout) SetReducedQuality(now clock.Instant, isReduced bool) {
	fanout.mutex.Lock()
	defer fanout.mutex.Unlock()
	fanout.isReduced = isReduced
	for _, viewer := range fanout.viewers {
		viewer.SetReducedQuality(now, isReduced)
	}
}
