package console

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// scheduleActor is the actor of the commands that servers give by themselves.
	scheduleActor = "schedule"
	// OpeningLead is how long before its scheduled start a meeting is started, so that people can join and speakers prepare.
	OpeningLead = 30 * time.Minute
	// maxOpeningDelay is how long after its scheduled start a meeting is still started.
	maxOpeningDelay = 12 * time.Hour
	// resendDuration is how long after an end the speakers can at least resend their spools, before the schedule switches.
	resendDuration = 30 * time.Second
	// minEmptyDuration is how long a waiting meeting must be empty before the schedule replaces it. After a fault, an agent
	// can need 24 s to dial a server that runs.
	minEmptyDuration = 25 * time.Second
	// scheduleInterval is the mean time between two checks by any of the servers. Two at once only repeat a command.
	scheduleInterval = 500 * time.Millisecond
	// scheduleRetryDelay follows a failure, which can mean that all servers were asked.
	scheduleRetryDelay = 15 * time.Second
)

// emptyPeriod is a series of checks in which a meeting was due, and nobody was in the current one.
type emptyPeriod struct {
	hasBegun bool
	// duration adds up the delays between the checks, so a pause of this server does not count.
	duration time.Duration
}

// RunSchedule records the end of the current meeting, starts meetings that are due and deletes expired ones, until ctx ends.
func (console *Console) RunSchedule(ctx context.Context) {
	meanDelay, lastFailure := scheduleInterval*time.Duration(len(console.peers)), ""
	var empty emptyPeriod
	var delayedMeeting string
	for console.Rehearsal == nil {
		delay := meanDelay/2 + rand.N(meanDelay)
		if !timeutil.SleepUnlessDone(ctx, delay) {
			return
		}
		empty.duration += delay
		status := console.Server.GetIngestStatus()
		if !status.IsReady || status.IsDraining {
			empty = emptyPeriod{}
			continue
		}
		// This is no failure, whose scheduleRetryDelay would postpone the record of the end.
		now := time.Now()
		if opening, isFound := findOpeningMeeting(status.Control, now); isFound && opening.Name != delayedMeeting {
			if _, isDue := FindDueMeeting(status.Control, now); !isDue {
				delayedMeeting = opening.Name
				console.Logger.Warn("the schedule is delayed", "due_meeting", opening.Name, "current_meeting", status.Control.Meeting, "phase", status.Control.Phase)
			}
		}
		err := errors.Join(console.endDeletedMeeting(status.Control), console.endObstructingRebroadcast(status.Control), console.recordEnd(status.Control),
			console.startDueMeeting(ctx, status.Control, &empty), console.deleteExpiredMeeting(ctx, status.Control))
		if err == nil || ctx.Err() != nil {
			lastFailure = ""
			continue
		}
		if err.Error() != lastFailure {
			lastFailure = err.Error()
			console.Logger.Warn("the schedule is delayed", "error", err)
		}
		timeutil.SleepUnlessDone(ctx, scheduleRetryDelay)
	}
}

// endDeletedMeeting ends the current meeting if it has a final tombstone, since it would not be recorded. That needs a control log
// that has lost the end which the deletion recorded.
func (console *Console) endDeletedMeeting(snapshot *control.Snapshot) error {
	if snapshot.Phase == control.Ended || !console.IsMeetingDeleted(snapshot.Meeting) {
		return nil
	}
	console.Logger.Warn("the meeting ends, since it was deleted", "meeting", snapshot.Meeting)
	_, err := console.Server.SubmitAction(scheduleActor, control.Action{Kind: control.EndMeeting})
	return err
}

// FindDueMeeting returns the meeting that the schedule would start at now, if nobody is in the current one.
func FindDueMeeting(snapshot *control.Snapshot, now time.Time) (due control.MeetingState, isFound bool) {
	current, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting)
	isNear := func(moment time.Time) bool { return now.Sub(moment).Abs() <= OpeningLead }
	switch {
	case snapshot.Phase == control.Ended && (!current.HasEnded() || now.Sub(current.EndTime) < resendDuration),
		snapshot.Phase == control.Waiting && isNear(current.StartTime),
		snapshot.Phase == control.Live:
		return due, false
	}
	// A meeting that was just opened may still be empty. It yields at the other's start.
	due, isFound = findOpeningMeeting(snapshot, now)
	if snapshot.Phase == control.Waiting && isNear(current.SwitchTime) && now.Before(due.StartTime) {
		return control.MeetingState{}, false
	}
	return due, isFound
}

// findOpeningMeeting is FindDueMeeting regardless of the current meeting's state.
func findOpeningMeeting(snapshot *control.Snapshot, now time.Time) (due control.MeetingState, isFound bool) {
	for _, meeting := range snapshot.Schedule.Meetings {
		// A switch since the opening time was this start, or an operator's decision against it.
		openingTime := meeting.StartTime.Add(-OpeningLead)
		isDue := !now.Before(openingTime) && now.Sub(meeting.StartTime) < maxOpeningDelay && (meeting.SwitchTime.Before(openingTime) || meeting.IsRescheduled)
		isOpen := !meeting.IsDeleted && !meeting.Rebroadcast.IsWithdrawn && !meeting.HasEnded() && meeting.Name != snapshot.Meeting
		if isDue && isOpen && (!isFound || hasPrecedence(meeting, due)) {
			due, isFound = meeting, true
		}
	}
	return due, isFound
}

// hasPrecedence reports whether meeting opens before other if both are due. A rebroadcast follows every ordinary meeting.
func hasPrecedence(meeting, other control.MeetingState) bool {
	if meeting.IsRebroadcast() != other.IsRebroadcast() {
		return other.IsRebroadcast()
	}
	return meeting.StartTime.Before(other.StartTime)
}

func (console *Console) startDueMeeting(ctx context.Context, snapshot *control.Snapshot, empty *emptyPeriod) error {
	meeting, isFound := FindDueMeeting(snapshot, time.Now())
	if !isFound {
		*empty = emptyPeriod{}
		return nil
	}
	if snapshot.Phase == control.Waiting {
		if err := console.checkStart(occupancyProcedure.callAll(ctx, console, console.peers, struct{}{}), snapshot, meeting, false); err != nil {
			*empty = emptyPeriod{}
			return err
		}
		if !empty.hasBegun {
			*empty = emptyPeriod{hasBegun: true}
			console.Logger.Info("the schedule waits for participants to reconnect", "due_meeting", meeting.Name, "duration", minEmptyDuration)
		}
		if empty.duration < minEmptyDuration {
			return nil
		}
	}
	action, err := console.prepareStart(ctx, snapshot, meeting, false)
	if err == nil && !console.runUnlessRehearsing(func() { _, err = console.Server.SubmitAction(scheduleActor, action) }) {
		return errRehearsing
	}
	return err
}

// deleteExpiredMeeting deletes at most one meeting. Each server checks the expiry again, by its own log and calendar.
func (console *Console) deleteExpiredMeeting(ctx context.Context, snapshot *control.Snapshot) error {
	getHoldings := sync.OnceValue(console.Server.GetHoldings)
	isRestored := func(name string) bool {
		held := getHoldings()[segment.GetMeetingID(name)]
		return len(held.Durable) > 0 && !held.IsDeleted
	}
	for _, meeting := range snapshot.Schedule.Meetings {
		if !snapshot.Schedule.IsDueForDeletion(time.Now(), meeting, console.IsMeetingDeleted) || meeting.IsDeleted && !isRestored(meeting.Name) {
			continue
		}
		token, err := archive.IssueRetentionToken(console.SigningKey, console.self.Name)
		if err == nil {
			err = console.deleteRecording(ctx, meeting.Name, token)
		}
		if err == nil && !meeting.IsDeleted {
			_, err = console.Server.SubmitAction(scheduleActor, control.Action{Kind: control.DeleteMeeting, Meeting: meeting.Name, Text: control.RecordingDeleted})
		}
		if err != nil && !snapshot.Schedule.IsExpired(time.Now(), meeting.EndTime) {
			return fmt.Errorf("delete the rebroadcast %q of the deleted meeting %q: %w", meeting.Name, meeting.Rebroadcast.Source, err)
		}
		if err != nil {
			return fmt.Errorf("apply the retention of %d days: %w", snapshot.Schedule.RetentionDays, err)
		}
		return nil
	}
	return nil
}

// isRehearsalExpired reports whether the retention has passed for the rehearsal with id.
func (console *Console) isRehearsalExpired(id string) bool {
	startTime, _ := time.Parse(rehearsalIDLayout, id) // The zero time never expires.
	snapshot := console.getMeetingControl()
	return snapshot != nil && snapshot.Schedule.IsExpired(time.Now(), startTime)
}
