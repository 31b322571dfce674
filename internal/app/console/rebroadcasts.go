package console

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/rebroadcast"
	"example.com/meshrelay/internal/protocol/control"
)

// RebroadcastRequest is the body of POST replays/SOURCE/rebroadcasts/NAME.
type RebroadcastRequest struct {
	StartTime time.Time `json:"start_time"`
	// Regions has the regions whose attendees are admitted. None means all.
	Regions []string `json:"regions,omitempty"`
}

func (console *Console) prepareRebroadcast(command meetingCommand) (action control.Action, err error) {
	var body RebroadcastRequest
	if err := httpapi.ReadJSON(command.writer, command.request, &body); err != nil {
		return action, err
	}
	name, source := command.request.PathValue("rebroadcast"), command.meeting
	if err := console.checkNewName(command.snapshot, name); err != nil {
		return action, err
	}
	if err := checkStartTime(body.StartTime); err != nil {
		return action, err
	}
	regions, err := console.normalizeRegions(body.Regions)
	if err != nil {
		return action, err
	}
	if !source.Replay.IsPublished() || console.isRecordingGone(command.snapshot, source) {
		return action, httpapi.NewProblem(http.StatusConflict, "meeting %q has no published replay; publish it before you schedule a rebroadcast", source.Name)
	}
	files, isStored := console.FindReplayFiles(source.Replay)
	if !isStored {
		return action, httpapi.NewProblem(http.StatusServiceUnavailable, "the replay is still being copied to server %s; try again", console.self.Name)
	}
	if _, err := rebroadcast.FindTranscoder(command.request.Context()); err != nil {
		return action, httpapi.NewProblem(http.StatusConflict, "server %s cannot play it: %v", console.self.Name, err)
	}
	if err := checkRebroadcastPeriod(command.snapshot, source, body.StartTime, body.StartTime.Add(files.Duration)); err != nil {
		return action, err
	}
	return control.NewRebroadcast(name, source, body.StartTime, regions), console.recordEnd(command.snapshot)
}

// normalizeRegions returns the deployment's spelling of names, sorted and without repetitions. It refuses a parked region.
func (console *Console) normalizeRegions(names []string) (regions []string, err error) {
	for _, name := range names {
		index, err := console.Deployment.FindUnparkedRegion(strings.TrimSpace(name))
		if err != nil {
			return nil, httpapi.NewProblem(http.StatusBadRequest, "%v", err)
		}
		regions = append(regions, console.Deployment.Regions[index].Name)
	}
	slices.Sort(regions)
	return slices.Compact(regions), nil
}

// checkRebroadcastPeriod refuses a rebroadcast that a planned meeting or the retention of source would end early, or that would delay another.
func checkRebroadcastPeriod(snapshot *control.Snapshot, source control.MeetingState, startTime, endTime time.Time) error {
	if snapshot.Schedule.IsExpired(endTime, source.EndTime) {
		return httpapi.NewProblem(http.StatusConflict, "the rebroadcast would last until %s, after the retention of %d days has deleted meeting %q",
			httpapi.FormatTime(endTime), snapshot.Schedule.RetentionDays, source.Name)
	}
	for _, other := range snapshot.Schedule.Meetings {
		neededTime := other.StartTime
		if !other.IsRebroadcast() {
			neededTime = neededTime.Add(-OpeningLead)
		}
		if !other.IsDeleted && !other.HasEnded() && !other.StartTime.Before(startTime.Truncate(time.Second)) && neededTime.Before(endTime) {
			return httpapi.NewProblem(http.StatusConflict, "the rebroadcast would last until %s, and meeting %q needs the servers from %s; choose another time",
				httpapi.FormatTime(endTime), other.Name, httpapi.FormatTime(neededTime))
		}
	}
	return nil
}

// prepareRebroadcastCancellation removes a planned rebroadcast, or ends the current one.
func prepareRebroadcastCancellation(command meetingCommand) (control.Action, error) {
	meeting, _ := command.snapshot.Schedule.FindMeeting(command.request.PathValue("rebroadcast"))
	switch {
	case meeting.Rebroadcast.Source != command.meeting.Name || meeting.IsDeleted:
		return control.Action{}, httpapi.NewProblem(http.StatusNotFound, "meeting %q has no rebroadcast named %q", command.meeting.Name, meeting.Name)
	case meeting.Name == command.snapshot.Meeting:
		return control.Action{Kind: control.EndMeeting}, nil
	case meeting.HasRun(): // A deletion needs an operator.
		return control.Action{Kind: control.RecordEnd, Meeting: meeting.Name}, nil
	}
	return control.Action{Kind: control.DeleteMeeting, Meeting: meeting.Name}, nil
}

// endObstructingRebroadcast ends the current rebroadcast once an ordinary meeting is to open.
func (console *Console) endObstructingRebroadcast(snapshot *control.Snapshot) error {
	if !snapshot.IsRebroadcast() || snapshot.Phase == control.Ended {
		return nil
	}
	opening, isFound := findOpeningMeeting(snapshot, time.Now())
	if !isFound || opening.IsRebroadcast() {
		return nil
	}
	console.Logger.Warn("the rebroadcast ends, since a meeting opens", "meeting", snapshot.Meeting, "next_meeting", opening.Name)
	_, err := console.Server.SubmitAction(control.GetStartActor(opening.Name), control.Action{Kind: control.EndMeeting})
	return err
}

// ScheduleRebroadcast creates the meeting with name, which plays the replay of source.
func (client Client) ScheduleRebroadcast(ctx context.Context, source, name string, request RebroadcastRequest) (outcome CommandOutcome, err error) {
	err = client.Call(ctx, http.MethodPost, "console/replays/"+url.PathEscape(source)+"/rebroadcasts/"+url.PathEscape(name), request, &outcome)
	return outcome, err
}
