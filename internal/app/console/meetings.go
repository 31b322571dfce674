package console

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// DeletedState is the MeetingEntry.State of a current meeting that has ended and was deleted.
const DeletedState = "deleted"

// maxScheduleYears catches a mistyped year.
const maxScheduleYears = 5

// MeetingList is the response of GET meetings.
type MeetingList struct {
	// Meetings has the current one first, then those to come by their start, then the ended ones from the latest.
	Meetings []MeetingEntry `json:"meetings"`
	// RetentionDays is 0 if recordings are kept.
	RetentionDays int `json:"retention_days"`
}

// PlannedState is the MeetingEntry.State of a meeting that is neither current nor ended.
const PlannedState = "planned"

// MeetingEntry is one meeting of a MeetingList.
type MeetingEntry struct {
	Name  string `json:"name"`
	Title string `json:"title"`
	// State is PlannedState, "ended", or for the current meeting its phase or "deleted".
	State     string    `json:"state"`
	IsCurrent bool      `json:"is_current"`
	StartTime time.Time `json:"start_time,omitzero"`
	EndTime   time.Time `json:"end_time,omitzero"`
	// Revision changes when the meeting opens, goes live, is set aside or ends. A planned meeting's is valid for one run of one server.
	Revision string `json:"revision"`
	// Source is the meeting whose replay a rebroadcast plays. Regions has its chosen regions, or none if all are chosen.
	Source  string   `json:"source,omitempty"`
	Regions []string `json:"regions,omitempty"`
}

// MeetingChange creates or changes a meeting. A nil field stays as it is, and a zero StartTime removes the start.
type MeetingChange struct {
	Title     *string    `json:"title"`
	StartTime *time.Time `json:"start_time"`
}

type retentionRequest struct {
	Days *int `json:"days"`
}

// meetingCommand is a request about the meeting that the path names.
type meetingCommand struct {
	writer   http.ResponseWriter
	request  *http.Request
	actor    string
	snapshot *control.Snapshot
	meeting  control.MeetingState
	// isListed is false for an unknown or a deleted meeting.
	isListed bool
}

func (command meetingCommand) isCurrent() bool {
	return command.meeting.Name == command.snapshot.Meeting
}

func (console *Console) mountMeetingRoutes(mux *http.ServeMux) {
	operators := []auth.Role{auth.Operator}
	console.mountEndpoint(mux, http.MethodGet, "meetings", operators, func(writer http.ResponseWriter, _ *http.Request, _ auth.Claims) error {
		list, err := console.listMeetings()
		if err == nil {
			httpapi.WriteJSON(writer, list)
		}
		return err
	})
	console.mountEndpoint(mux, http.MethodGet, "meetings/events", operators, console.streamState(controlInterval, console.listMeetings))
	console.mountEndpoint(mux, http.MethodPost, "meetings/{name}", operators, console.serveMeetingCommand(console.createMeeting))
	console.mountEndpoint(mux, http.MethodPatch, "meetings/{name}", operators, console.serveMeetingCommand(requireListed(console.changeMeeting)))
	console.mountEndpoint(mux, http.MethodDelete, "meetings/{name}", operators, console.serveMeetingCommand(requireListedOrDeleted(console.requireRevision(console.prepareDeletion))))
	console.mountEndpoint(mux, http.MethodPost, "meetings/{name}/start", operators, console.serveMeetingCommand(requireListed(console.prepareRequestedStart)))
	console.mountEndpoint(mux, http.MethodPost, "meetings/{name}/end", operators, console.serveMeetingCommand(requireListed(console.requireRevision(prepareEnd))))
	console.mountEndpoint(mux, http.MethodPost, "retention", operators, console.serveMeetingCommand(prepareRetention))
	occupancyProcedure.mountHandler(console, mux)
	startReservationProcedure.mountHandler(console, mux)
}

// GetTitle returns what the pages call meeting.
func (console *Console) GetTitle(meeting control.MeetingState) string {
	if meeting.Name == console.Deployment.Meeting {
		return cmp.Or(meeting.Title, console.Deployment.GetTitle())
	}
	return cmp.Or(meeting.Title, meeting.Name)
}

func (console *Console) listMeetings() (any, error) {
	snapshot := console.getMeetingControl()
	if snapshot == nil {
		return nil, httpapi.ErrUnavailable
	}
	return console.describeMeetings(snapshot), nil
}

func (console *Console) describeMeetings(snapshot *control.Snapshot) MeetingList {
	describeMeeting := func(meeting control.MeetingState, state string) MeetingEntry {
		return MeetingEntry{
			Name: meeting.Name, Title: console.GetTitle(meeting), State: state, StartTime: meeting.StartTime, EndTime: meeting.EndTime,
			Revision: console.getMeetingRevision(snapshot, meeting), Source: meeting.Rebroadcast.Source, Regions: meeting.Rebroadcast.ListRegions(),
		}
	}
	var planned, ended []MeetingEntry
	for _, meeting := range snapshot.Schedule.Meetings {
		switch {
		case meeting.IsDeleted || meeting.Name == snapshot.Meeting:
		case meeting.HasEnded():
			ended = append(ended, describeMeeting(meeting, control.Ended.String()))
		default:
			planned = append(planned, describeMeeting(meeting, PlannedState))
		}
	}
	never := time.Unix(1<<40, 0)
	slices.SortStableFunc(planned, func(left, right MeetingEntry) int {
		return cmp.Or(left.StartTime, never).Compare(cmp.Or(right.StartTime, never))
	})
	slices.SortStableFunc(ended, func(left, right MeetingEntry) int { return right.EndTime.Compare(left.EndTime) })
	meeting, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting)
	current := describeMeeting(meeting, snapshot.Phase.String())
	current.IsCurrent = true
	if meeting.IsDeleted && snapshot.Phase == control.Ended {
		current.State = DeletedState
	}
	return MeetingList{Meetings: slices.Concat([]MeetingEntry{current}, planned, ended), RetentionDays: snapshot.Schedule.RetentionDays}
}

// actionBuilder returns the action of a request, or its refusal.
type actionBuilder func(command meetingCommand) (control.Action, error)

func (console *Console) serveMeetingCommand(buildAction actionBuilder) endpoint {
	return func(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
		command := meetingCommand{writer: writer, request: request, actor: claims.Subject, snapshot: console.getMeetingControl()}
		switch {
		case console.Rehearsal != nil:
			return errRehearsing
		case command.snapshot == nil:
			return httpapi.ErrUnavailable
		}
		command.meeting, command.isListed = command.snapshot.Schedule.FindMeeting(request.PathValue("name"))
		command.isListed = (command.isListed || command.isCurrent()) && !command.meeting.IsDeleted
		action, err := buildAction(command)
		if err != nil {
			return err
		}
		outcome, err := console.runCommand(request.Context(), claims.Subject, action)
		if err == nil {
			writeOutcome(writer, outcome)
		}
		return err
	}
}

func requireListed(buildAction actionBuilder) actionBuilder {
	return func(command meetingCommand) (control.Action, error) {
		if !command.isListed {
			return control.Action{}, httpapi.NewProblem(http.StatusNotFound, "there is no meeting named %q", command.meeting.Name)
		}
		return buildAction(command)
	}
}

// requireListedOrDeleted permits a repeated deletion, which a region needs after it was restored from a backup.
func requireListedOrDeleted(buildAction actionBuilder) actionBuilder {
	return func(command meetingCommand) (control.Action, error) {
		if command.meeting.IsDeleted {
			return buildAction(command)
		}
		return requireListed(buildAction)(command)
	}
}

// checkNewName refuses a name that has been in use, since the old links and commands would apply to the new meeting.
func (console *Console) checkNewName(snapshot *control.Snapshot, name string) error {
	if err := config.CheckName("name", name); err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
	}
	isNamesake := func(other control.MeetingState) bool { return strings.EqualFold(other.Name, name) }
	if strings.EqualFold(name, snapshot.Meeting) || slices.ContainsFunc(snapshot.Schedule.Meetings, isNamesake) || console.HasControlLog(name) {
		return httpapi.NewProblem(http.StatusConflict, "the name %q is or has been in use, expected a new one", name)
	}
	return nil
}

func checkStartTime(startTime time.Time) error {
	if now := time.Now(); startTime.Before(now.Add(-time.Minute)) || startTime.After(now.AddDate(maxScheduleYears, 0, 0)) {
		return httpapi.NewProblem(http.StatusBadRequest, "the start is %s, expected a time within the next %d years", httpapi.FormatTime(startTime), maxScheduleYears)
	}
	return nil
}

func (console *Console) createMeeting(command meetingCommand) (control.Action, error) {
	if err := console.checkNewName(command.snapshot, command.meeting.Name); err != nil {
		return control.Action{}, err
	}
	command.meeting = control.MeetingState{Name: command.meeting.Name}
	return console.changeMeeting(command)
}

func (console *Console) changeMeeting(command meetingCommand) (control.Action, error) {
	var change MeetingChange
	if err := httpapi.ReadJSON(command.writer, command.request, &change); err != nil {
		return control.Action{}, err
	}
	meeting := command.meeting
	if change.Title != nil {
		meeting.Title = strings.Join(strings.Fields(*change.Title), " ")
	}
	if change.StartTime != nil {
		meeting.StartTime = *change.StartTime
	}
	isNewTime := change.StartTime != nil && !meeting.StartTime.IsZero() && !meeting.StartTime.Equal(command.meeting.StartTime)
	switch {
	case len(meeting.Title) > control.MaxNameBytes || strings.ContainsFunc(meeting.Title, unicode.IsControl):
		return control.Action{}, httpapi.NewProblem(http.StatusBadRequest, "the title is %.40q with %d bytes, expected at most %d and no control character",
			meeting.Title, len(meeting.Title), control.MaxNameBytes)
	case isNewTime && (meeting.HasEnded() || command.isCurrent() && command.snapshot.Phase == control.Ended):
		return control.Action{}, httpapi.NewProblem(http.StatusConflict, "meeting %q has ended, and cannot be resumed", meeting.Name)
	case isNewTime:
		if err := checkStartTime(meeting.StartTime); err != nil {
			return control.Action{}, err
		}
	}
	action := control.Action{Kind: control.ScheduleMeeting, Meeting: meeting.Name, Text: meeting.Title}
	if !meeting.StartTime.IsZero() {
		action.StartTime = meeting.StartTime.Unix()
	}
	return action, nil
}

func prepareEnd(command meetingCommand) (control.Action, error) {
	if !command.isCurrent() {
		return control.Action{}, httpapi.NewProblem(http.StatusConflict, "meeting is %q, expected the current meeting %q", command.meeting.Name, command.snapshot.Meeting)
	}
	return control.Action{Kind: control.EndMeeting}, nil
}

func prepareRetention(command meetingCommand) (action control.Action, err error) {
	var body retentionRequest
	if err := httpapi.ReadJSON(command.writer, command.request, &body); err != nil {
		return action, err
	}
	if body.Days == nil || *body.Days < 0 || *body.Days > control.MaxRetentionDays {
		return action, httpapi.NewProblem(http.StatusBadRequest, "days is missing or out of range, expected 1 to %d, or 0 to keep everything", control.MaxRetentionDays)
	}
	if action.Kind = control.SetRetention; *body.Days > 0 {
		action.Text = strconv.Itoa(*body.Days)
	}
	return action, nil
}

// prepareDeletion deletes the recording and the report, with the caller's token.
func (console *Console) prepareDeletion(command meetingCommand) (control.Action, error) {
	action := control.Action{Kind: control.DeleteMeeting, Meeting: command.meeting.Name}
	if command.isCurrent() && command.snapshot.Phase != control.Ended {
		return action, httpapi.NewProblem(http.StatusConflict, "meeting %q is %v on the servers; end it, or start another one first", action.Meeting, command.snapshot.Phase)
	}
	// The schedule does not know of a meeting that ran because deployment.yaml named it.
	servers := archive.GetServerSources(&console.Deployment.Deployment, httpapi.GetBearerToken(command.request), console.HTTPClient)
	if !command.isCurrent() && !command.meeting.HasRun() &&
		!archive.HasRecording(context.WithoutCancel(command.request.Context()), action.Meeting, servers) {
		return action, nil
	}
	action.Text = control.RecordingDeleted
	switch err := console.deleteRecording(context.WithoutCancel(command.request.Context()), action.Meeting, httpapi.GetBearerToken(command.request)); {
	case errors.Is(err, archive.ErrNothingDeleted):
		return action, httpapi.NewProblem(http.StatusConflict, "%v", err)
	case err != nil:
		return action, httpapi.NewProblem(http.StatusBadGateway, "%v", err)
	}
	if command.isCurrent() {
		return action, console.recordEnd(command.snapshot)
	}
	return action, nil
}

// deleteRecording also succeeds if every server says that the meeting has no recording.
func (console *Console) deleteRecording(ctx context.Context, meeting, token string) error {
	err := archive.PurgeMeeting(ctx, meeting, archive.GetServerSources(&console.Deployment.Deployment, token, console.HTTPClient))
	if errors.Is(err, archive.ErrNoRecording) {
		return nil
	}
	return err
}
