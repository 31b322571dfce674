package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// The values of ReplayStatus.State.
const (
	ReplayUnpublished = "unpublished"
	ReplayPreparing   = "preparing"
	ReplayPublished   = "published"
	ReplayFailed      = "failed"
	// ReplayIncomplete is a failure that ReplayRequest.AllowsIncomplete prevents.
	ReplayIncomplete = "incomplete"
	ReplayDeleted    = "deleted"
)

// ReplayRequest is the body of POST replays/NAME.
type ReplayRequest struct {
	AllowsIncomplete bool `json:"allow_incomplete"`
}

// ReplayStatus is the response of GET replays/NAME.
type ReplayStatus struct {
	State    string          `json:"state"`
	Progress replay.Progress `json:"progress,omitzero"`
	// IsWaiting is true for a failure whose request stands, so that a server that can build it later publishes the replay.
	IsWaiting bool `json:"is_waiting,omitempty"`
	// Problems has the cause of a failure, or the warnings of the export.
	Problems []string `json:"problems,omitempty"`
	// CopyCount is the number of servers that have confirmed a copy, and SentBytes what viewers got from those.
	CopyCount      int      `json:"copy_count"`
	SentBytes      uint64   `json:"sent_bytes"`
	LackingServers []string `json:"lacking_servers,omitempty"`
	// Rebroadcasts has the meetings that play this replay.
	Rebroadcasts []MeetingEntry `json:"rebroadcasts,omitempty"`
}

var replayProcedure = procedure[control.ReplayState, replay.CopyStatus]{
	name: "replay", timeout: queryTimeout,
	handle: func(console *Console, state control.ReplayState) (replay.CopyStatus, error) {
		return console.GetReplayCopy(state), nil
	},
}

// requireOwnMeeting refuses a producer of another meeting than the path names.
func requireOwnMeeting(handle endpoint) endpoint {
	return func(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
		if name := request.PathValue("name"); claims.Role == auth.Producer && claims.Meeting != name {
			return httpapi.NewProblem(http.StatusForbidden, "meeting is %q, expected the producer's own meeting %q", name, claims.Meeting)
		}
		return handle(writer, request, claims)
	}
}

func (console *Console) mountReplayRoutes(mux *http.ServeMux) {
	mountRoute := func(method, path string, handle endpoint) {
		console.mountEndpoint(mux, method, "replays/{name}"+path, []auth.Role{auth.Producer, auth.Operator}, requireOwnMeeting(handle))
	}
	mountRoute(http.MethodGet, "", console.serveReplayStatus)
	mountRoute(http.MethodPost, "", console.serveMeetingCommand(requireListed(console.preparePublication)))
	mountRoute(http.MethodDelete, "", console.serveMeetingCommand(requireListed(func(command meetingCommand) (control.Action, error) {
		return control.Action{Kind: control.WithdrawReplay, Meeting: command.meeting.Name}, nil
	})))
	mountRoute(http.MethodPost, "/removals", console.serveMeetingCommand(requireListed(prepareViewerRemoval)))
	mountRoute(http.MethodPost, "/rebroadcasts/{rebroadcast}", console.serveMeetingCommand(requireListed(console.prepareRebroadcast)))
	mountRoute(http.MethodDelete, "/rebroadcasts/{rebroadcast}", console.serveMeetingCommand(prepareRebroadcastCancellation))
	replayProcedure.mountHandler(console, mux)
}

func (console *Console) isRecordingGone(snapshot *control.Snapshot, meeting control.MeetingState) bool {
	return console.IsMeetingDeleted(meeting.Name) || snapshot.Schedule.IsExpired(time.Now(), meeting.EndTime)
}

func (console *Console) preparePublication(command meetingCommand) (action control.Action, err error) {
	var body ReplayRequest
	if err := httpapi.ReadJSON(command.writer, command.request, &body); err != nil {
		return action, err
	}
	name := command.meeting.Name
	if !command.meeting.HasEnded() && (!command.isCurrent() || command.snapshot.Phase != control.Ended) {
		return action, httpapi.NewProblem(http.StatusConflict, "meeting %q has not ended; end it before you publish its replay", name)
	}
	if command.meeting.IsRebroadcast() { // A withdrawal of its source would not reach this copy.
		return action, httpapi.NewProblem(http.StatusConflict, "meeting %q is a rebroadcast, expected its source %q", name, command.meeting.Rebroadcast.Source)
	}
	if console.isRecordingGone(command.snapshot, command.meeting) {
		return action, httpapi.NewProblem(http.StatusConflict, "the recording of meeting %q is deleted or past its retention", name)
	}
	if command.meeting.Replay.IsPublished() { // A new request would take it offline until another build has succeeded.
		return action, httpapi.NewProblem(http.StatusConflict, "the replay of meeting %q is published; to build it again, withdraw it first", name)
	}
	if _, err := replay.FindFFmpeg(console.self.Name); err != nil {
		return action, httpapi.NewProblem(http.StatusConflict, "%v", err)
	}
	return control.NewReplayRequest(name, console.self.Name, body.AllowsIncomplete), nil
}

func prepareViewerRemoval(command meetingCommand) (action control.Action, err error) {
	var body struct {
		Subject string `json:"subject"`
	}
	if err := httpapi.ReadJSON(command.writer, command.request, &body); err != nil {
		return action, err
	}
	subject := auth.NormalizeSubject(body.Subject)
	if subject == "" || isAddressList(subject) || strings.ContainsFunc(subject, unicode.IsSpace) {
		return action, httpapi.NewProblem(http.StatusBadRequest, "subject is %q, expected one address or subject, not a name", body.Subject)
	}
	return control.Action{Kind: control.RemoveViewer, Meeting: command.meeting.Name, Text: control.GetPseudonym(subject)}, nil
}

func (console *Console) serveReplayStatus(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	snapshot := console.getMeetingControl()
	if snapshot == nil {
		return httpapi.ErrUnavailable
	}
	meeting, isKnown := snapshot.Schedule.FindMeeting(request.PathValue("name"))
	status := ReplayStatus{State: ReplayUnpublished}
	switch {
	case !isKnown && meeting.Name != snapshot.Meeting:
		return httpapi.NewProblem(http.StatusNotFound, "there is no meeting named %q", meeting.Name)
	case console.isRecordingGone(snapshot, meeting):
		status.State = ReplayDeleted
	case meeting.Replay.Failure != "":
		status = newFailedReplayStatus(meeting.Replay.Failure)
	case meeting.Replay.IsRequested():
		status = console.collectReplayStatus(request.Context(), meeting.Replay)
	}
	status.Rebroadcasts = slices.DeleteFunc(console.describeMeetings(snapshot).Meetings, func(entry MeetingEntry) bool { return entry.Source != meeting.Name })
	httpapi.WriteJSON(writer, status)
	return nil
}

func newFailedReplayStatus(failure string) ReplayStatus {
	if strings.HasPrefix(failure, replay.IncompletePrefix) {
		return ReplayStatus{State: ReplayIncomplete, Problems: []string{failure}}
	}
	return ReplayStatus{State: ReplayFailed, Problems: []string{failure}}
}

func (console *Console) collectReplayStatus(ctx context.Context, state control.ReplayState) ReplayStatus {
	status, hasBuilder := ReplayStatus{State: ReplayPreparing}, false
	for _, server := range console.peers {
		status.LackingServers = append(status.LackingServers, server.Name)
	}
	for _, result := range replayProcedure.callAll(ctx, console, console.getResponsivePeers(), state) {
		hasBuilder = hasBuilder || result.response.CanBuild
		status.Progress = replay.SelectFurthest(status.Progress, result.response.Progress)
		if result.response.IsStored {
			status.State, status.Problems = ReplayPublished, result.response.Problems
			status.CopyCount++
			status.SentBytes += result.response.SentBytes
			status.LackingServers = slices.DeleteFunc(status.LackingServers, func(name string) bool { return name == result.server.Name })
		}
	}
	if !hasBuilder && !state.IsPublished() {
		status = newFailedReplayStatus(cmp.Or(state.BuilderFailure,
			"server "+state.Builder+" took the request and does not answer, and the others cannot read every region; wait for the servers, or publish again"))
		status.IsWaiting = true
	}
	return status
}
