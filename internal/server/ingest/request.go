package ingest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/backbone"
)

const (
	// minResumeDuration lets the HTTP server notice the clients that closed their connections during a pause.
	minResumeDuration = 50 * time.Millisecond
	// After a pause, a server waits for the logs of all servers that it reached before. From partialResumeTimeout on one
	// of them suffices, and from resumeTimeout on it goes on alone.
	partialResumeTimeout, resumeTimeout = 1500 * time.Millisecond, 3 * time.Second
	// queuedRequestWindow is the time after a pause in which a new request can have waited out the pause in a socket.
	queuedRequestWindow = time.Second
)

// The refusals of SubmitRequest that another server may not give.
var (
	ErrResuming = errors.New("the server does not have the latest commands yet")
	ErrCutOff   = errors.New("the server is cut off from the others, and the command cannot be undone; use another server")
)

// resumeState describes the last pause of the process.
type resumeState struct {
	isPending bool
	// pauseTime and wakeTime bound the pause, and windowEnd is the end of its queuedRequestWindow.
	pauseTime, wakeTime, windowEnd clock.Instant
	// peers were reachable when the pause began.
	peers []*backbone.Peer
	// entryCount and installationEntryCount are the lengths of the logs when the pause began, and missedEntries are those that they lacked.
	entryCount, installationEntryCount int
	missedEntries                      []control.Entry
}

// startResume handles a pause that began at machine.eventTime.
func (machine *Machine) startResume(now clock.Instant) {
	state := &machine.resume
	if !state.isPending {
		state.pauseTime = machine.eventTime
		state.entryCount, state.installationEntryCount = machine.gates.entryCount, machine.replica.GetInstallationEntryCount()
		state.peers = slices.DeleteFunc(slices.Clone(machine.links.GetPeers()), func(peer *backbone.Peer) bool { return !peer.IsReachable(machine.eventTime) })
	}
	state.isPending, state.wakeTime, state.windowEnd = machine.isReady(), now, now.Add(queuedRequestWindow)
}

func (machine *Machine) updateResume(now clock.Instant) {
	state := &machine.resume
	if !state.isPending {
		return
	}
	mergedCount := 0
	for _, peer := range state.peers {
		// A heartbeat that waited in the socket describes the log of the pause's start.
		if peer.GetEchoedTime() >= state.wakeTime && machine.replica.IsSynchronized(now, peer.ID) {
			mergedCount++
		}
	}
	elapsed := now.Sub(state.wakeTime)
	if mergedCount == len(state.peers) && elapsed >= minResumeDuration || mergedCount > 0 && elapsed >= partialResumeTimeout || elapsed >= resumeTimeout {
		state.isPending = false
		state.missedEntries = append(machine.replica.GetEntriesFrom(state.entryCount), machine.replica.GetInstallationEntriesFrom(state.installationEntryCount)...)
	}
}

// IsResuming reports whether the process was paused and may still lack the commands of that time, such as a removal.
func (machine *Machine) IsResuming(now clock.Instant) bool {
	return machine.resume.isPending || now.Sub(machine.eventTime) > pauseThreshold
}

// GetQueuedDuration returns the time since the start of the pause that a request, read age ago, can have waited out, or 0.
func (machine *Machine) GetQueuedDuration(now clock.Instant, age time.Duration) time.Duration {
	if now.Add(-age) >= machine.resume.windowEnd || machine.resume.windowEnd == 0 {
		return 0
	}
	return now.Sub(machine.resume.pauseTime)
}

// GetRecentPause returns the length of the pause that a request which arrives now can have waited out, or 0.
func (machine *Machine) GetRecentPause(now clock.Instant) time.Duration {
	if unnoticed := now.Sub(machine.eventTime); unnoticed > pauseThreshold {
		return unnoticed
	}
	if state := &machine.resume; state.isPending || now < state.windowEnd {
		return state.wakeTime.Sub(state.pauseTime)
	}
	return 0
}

// SubmitRequest is SubmitAction for a request that the process read age ago. It also refuses with ErrResuming, after which the
// caller may retry, ErrCutOff, control.ErrActorRevoked, control.ErrRateLimited and control.ErrConflict.
func (machine *Machine) SubmitRequest(now clock.Instant, actor string, request control.Request, age time.Duration) (control.EntryID, error) {
	action, isKnown := request.Normalize(), true
	var unseenEntries []control.Entry
	if request.SeenIDs != nil {
		unseenEntries, isKnown = machine.replica.GetEntriesAfter(request.SeenIDs)
	} else if machine.GetQueuedDuration(now, age) > 0 {
		unseenEntries = machine.resume.missedEntries
	}
	switch {
	case !isKnown || machine.IsResuming(now):
		return 0, ErrResuming
	case machine.snapshot.IsRevoked(actor):
		return 0, control.ErrActorRevoked
	case machine.availability.reason != "" && (action.Kind == control.EndMeeting || action.Kind == control.RevokeSubject):
		return 0, fmt.Errorf("%v: %w", action.Kind, ErrCutOff)
	case action.Kind == control.RevokeOperator && (strings.ContainsAny(action.Text, ",;<>") || strings.ContainsFunc(action.Text, unicode.IsSpace)):
		return 0, fmt.Errorf("%v: text is %q, expected one subject", action.Kind, action.Text)
	case action.Kind.IsSpeakerCommand() && action.Subject == "":
		action.Subject = machine.snapshot.GetSpeaker(action.Speaker).Subject
	}
	for _, entry := range slices.Backward(unseenEntries) {
		if entry.Kind == action.Kind && entry.Subject == action.Subject && entry.Text == action.Text &&
			entry.Meeting == action.Meeting && entry.StartTime == action.StartTime {
			break // The request repeats the latest command about its target.
		}
		if action.Overrides(entry.Action) {
			return 0, fmt.Errorf("%w: %s has given %v meanwhile, so %v was not applied", control.ErrConflict, entry.Actor, entry.Kind, action.Kind)
		}
	}
	if err := machine.replica.CheckRate(now, actor, action); err != nil {
		return 0, err
	}
	return machine.SubmitAction(now, actor, action)
}
