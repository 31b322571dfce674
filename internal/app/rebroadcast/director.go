// Package rebroadcast plays a published replay into the current meeting, as an ordinary speaker on a server.
//
// No state is handed over. Each server derives the next step from the control log, the clock and the presence of that speaker,
// and takes it once the servers that precede it have had their time. The position is the time since the first GoLive. All publishers
// share one speaker ID, so the epoch of a later one supersedes an earlier one. See journal/decisions/rebroadcast.md.
package rebroadcast

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/server/ingest"
)

const (
	// LeadIn is the time from the GoLive to the replay's first frame. In it the command spreads and a publisher starts.
	LeadIn = 3 * time.Second
	// leadOut lets attendees play the last frame and read the last caption before the end.
	leadOut = 2 * time.Second
	// actor is that of the commands that a director issues.
	actor = "rebroadcast"
	// tickInterval is how long a publisher can outlast the retention or the deletion of its source.
	tickInterval = 100 * time.Millisecond
	// rankDelay is the time in which a server's step becomes visible to the next one: a durable command, or a speaker's handshake and
	// its first presence message.
	rankDelay = 1500 * time.Millisecond
)

// Speaker is a running speaker program.
type Speaker interface {
	// PublishFrame takes a CaptureTime on the clock of native.ReadClock.
	PublishFrame(frame media.Frame) error
	// WaitForEnd returns nil when ctx ends, or an error when the speaker is refused or superseded.
	WaitForEnd(ctx context.Context) error
	Stop()
}

// Config is the input of Run. Its functions are safe for concurrent use.
type Config struct {
	Deployment *deployment.Deployment
	ID         deployment.ServerID
	Settings   settings.Speaker
	// GetControl returns nil while the server starts or drains. It must be cheap.
	GetControl func() *control.Snapshot
	GetStatus  func() ingest.Status
	// IsResuming is true while the server waits for the commands that it missed in a pause.
	IsResuming       func() bool
	SubmitAction     func(actor string, action control.Action) (control.EntryID, error)
	IsMeetingDeleted func(meeting string) bool
	FindFiles        func(state control.ReplayState) (files replay.Files, isStored bool)
	// StartSpeaker signs claims, and starts a speaker in this server's region.
	StartSpeaker func(claims auth.Claims) (Speaker, error)
	// RemoveSpools follows the Stop of all speakers.
	RemoveSpools func()
	SaveCaption  func(ctx context.Context, caption board.Caption) error
	Logger       *slog.Logger
}

// step is what a rebroadcast needs next.
type step uint8

const (
	noStep step = iota
	moveOnStage
	goLive
	publishMedia
	endMeeting
)

// getOrigin returns when the replay's first frame is captured, or the zero time before the GoLive.
func getOrigin(snapshot *control.Snapshot) time.Time {
	if snapshot.GoLiveTime.IsZero() {
		return time.Time{}
	}
	return snapshot.GoLiveTime.Add(LeadIn)
}

// listUnstagedSubjects returns the subjects of files that no command names. So a director never reverts a producer's command.
func listUnstagedSubjects(snapshot *control.Snapshot, files replay.Files) (subjects []string) {
	for _, source := range listSources(files) {
		if !snapshot.HasSpeakerCommand(source.claims.Subject) {
			subjects = append(subjects, source.claims.Subject)
		}
	}
	return subjects
}

// selectStep returns the step at now of a rebroadcast of files that is scheduled for startTime.
func selectStep(now time.Time, snapshot *control.Snapshot, startTime time.Time, files replay.Files) step {
	origin, duration := getOrigin(snapshot), files.Duration
	switch {
	case snapshot.Phase == control.Ended:
		return noStep
	case !origin.IsZero() && now.Sub(origin) >= duration+leadOut:
		return endMeeting
	case snapshot.IsRevoked(Subject):
		return noStep
	case len(listUnstagedSubjects(snapshot, files)) > 0:
		return moveOnStage
	case !origin.IsZero() && now.Sub(origin) < duration:
		return publishMedia
	case origin.IsZero() && !startTime.IsZero() && !now.Before(startTime.Add(-LeadIn)):
		return goLive
	}
	return noStep
}

// listCandidates returns the servers that may publish, in order: those of the chosen regions, and then of their fallback regions.
func listCandidates(servers *deployment.Deployment, rebroadcast control.Rebroadcast) (ids []deployment.ServerID) {
	var chosen, fallbacks []int
	for index, region := range servers.Regions {
		if rebroadcast.HasRegion(region.Name) {
			chosen = append(chosen, index)
		}
	}
	for _, index := range chosen {
		if fallback, isFound := servers.FindFallbackRegion(index); isFound && !slices.Contains(chosen, fallback) && !slices.Contains(fallbacks, fallback) {
			fallbacks = append(fallbacks, fallback)
		}
	}
	for _, region := range append(chosen, fallbacks...) {
		for index := range servers.Regions[region].IterateServers() {
			ids = append(ids, deployment.ServerID{Region: uint8(region), Index: uint8(index)})
		}
	}
	return ids
}

// director takes one server's steps.
type director struct {
	Config
	// pendingStep has been due for pendingDuration. That adds up ticks, so a pause of this server does not count.
	pendingStep     step
	pendingDuration time.Duration
	// publisher is nil unless this server publishes.
	publisher *publisher
	// retryTime follows a failed publisher, so that the other servers get their turn.
	retryTime time.Time
}

// Run plays the current meeting's replay while that is a rebroadcast, until ctx ends.
func Run(ctx context.Context, config Config) {
	director := &director{Config: config}
	defer director.stopPublisher()
	for timeutil.SleepUnlessDone(ctx, tickInterval) {
		if snapshot := config.GetControl(); snapshot == nil || !snapshot.IsRebroadcast() {
			director.stopPublisher()
		} else if !config.IsResuming() {
			director.handleTick(ctx, config.GetStatus())
		}
	}
}

func (director *director) handleTick(ctx context.Context, status ingest.Status) {
	snapshot, now := status.Control, time.Now()
	if snapshot == nil {
		return
	}
	meeting, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting)
	source, isPlayable := snapshot.Schedule.FindSource(now, meeting, director.IsMeetingDeleted)
	if !isPlayable && (snapshot.Phase != control.Ended || snapshot.LacksEndEntry()) {
		director.submitAction(control.Action{Kind: control.EndMeeting}) // No server waits for another to take something off air.
	}
	files, isStored := director.FindFiles(source.Replay)
	next := noStep
	if isPlayable && isStored {
		next = selectStep(now, snapshot, meeting.StartTime, files)
	}
	candidates := listCandidates(director.Deployment, snapshot.Rebroadcast)
	if running := director.publisher; running != nil {
		// A GoLive from the other side of a partition can move the origin.
		if next == publishMedia && running.origin.Equal(getOrigin(snapshot)) && !running.isDone.Load() {
			return
		}
		if director.stopPublisher(); running.err != nil {
			director.Logger.Warn("this server no longer publishes the rebroadcast", "error", running.err)
			director.retryTime = time.Now().Add(time.Duration(len(candidates)) * rankDelay)
		}
	}
	isPresent := slices.ContainsFunc(status.Speakers, func(speaker ingest.SpeakerStatus) bool {
		return speaker.ID == speakerID && speaker.IsPresent && !speaker.HasLeft
	})
	if next == publishMedia && (isPresent || now.Before(director.retryTime)) {
		next = noStep
	}
	if !director.isTurn(next, status.Peers, candidates) {
		return
	}
	switch next {
	case moveOnStage:
		for _, subject := range listUnstagedSubjects(snapshot, files) {
			director.submitAction(control.Action{Kind: control.MoveOnStage, Subject: subject})
		}
	case goLive:
		director.submitAction(control.Action{Kind: control.GoLive})
	case endMeeting:
		director.submitAction(control.Action{Kind: control.EndMeeting})
	case publishMedia:
		director.publisher = startPublisher(ctx, &director.Config, meeting, files, getOrigin(snapshot))
	}
}

// isTurn reports whether next has been due for so long that each reachable candidate before this server has had rankDelay for it.
func (director *director) isTurn(next step, peers []ingest.PeerStatus, candidates []deployment.ServerID) bool {
	if director.pendingDuration += tickInterval; next != director.pendingStep {
		director.pendingStep, director.pendingDuration = next, 0
	}
	index := slices.Index(candidates, director.ID)
	if next == noStep || index < 0 && next != endMeeting {
		return false
	}
	if index >= 0 {
		candidates = candidates[:index]
	}
	var delay time.Duration
	for _, peer := range peers {
		if peer.IsReachable && slices.Contains(candidates, peer.ID) {
			delay += rankDelay
		}
	}
	if director.pendingDuration < delay {
		return false
	}
	director.pendingDuration = delay - rankDelay // An on-air command takes effect only once it is durable.
	return true
}

// submitAction leaves a refused action to a later tick.
func (director *director) submitAction(action control.Action) {
	if _, err := director.SubmitAction(actor, action); err != nil {
		director.Logger.Warn("the rebroadcast is delayed", "action", action.Kind, "error", err)
	}
}

func (director *director) stopPublisher() {
	if director.publisher != nil {
		director.publisher.stopAndWait()
		director.publisher = nil
	}
}
