package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
)

type startRequest struct {
	// IsForced starts although people wait in the current meeting, or a region does not answer.
	IsForced bool `json:"force"`
}

// occupancy is how one server is being used.
type occupancy struct {
	// Meeting is empty while the server starts.
	Meeting          string `json:"meeting"`
	IsLive           bool   `json:"is_live"`
	IsRehearsing     bool   `json:"is_rehearsing"`
	ParticipantCount int    `json:"participant_count"`
}

var occupancyProcedure = procedure[struct{}, occupancy]{"occupancy", queryTimeout, (*Console).getOccupancy}

func (console *Console) getOccupancy(struct{}) (occupancy, error) {
	snapshot := console.getMeetingControl()
	if snapshot == nil {
		return occupancy{}, nil
	}
	attendees := console.listAttendees()
	// A go_live counts before it is in effect.
	hasGoLive := slices.ContainsFunc(console.Server.GetAuditLog(), func(entry control.Entry) bool { return entry.Kind == control.GoLive })
	isLive := snapshot.Phase == control.Live || snapshot.Phase == control.Waiting && hasGoLive
	return occupancy{
		Meeting: snapshot.Meeting, IsLive: isLive, IsRehearsing: console.Rehearsal != nil,
		ParticipantCount: len(attendees) + len(console.pages.listPages()) + len(console.Server.GetSpeakerClaims()),
	}, nil
}

func (console *Console) prepareRequestedStart(command meetingCommand) (control.Action, error) {
	var body startRequest
	if err := httpapi.ReadJSON(command.writer, command.request, &body); err != nil {
		return control.Action{}, err
	}
	if command.isCurrent() {
		return control.Action{}, httpapi.NewProblem(http.StatusConflict, "the servers already run meeting %q", command.meeting.Name)
	}
	return console.prepareStart(command.request.Context(), command.snapshot, command.meeting, body.IsForced && !command.meeting.IsRebroadcast())
}

// prepareStart returns the action that starts meeting, unless a server would lose a meeting that is in use.
func (console *Console) prepareStart(ctx context.Context, snapshot *control.Snapshot, meeting control.MeetingState, isForced bool) (control.Action, error) {
	results := occupancyProcedure.callAll(ctx, console, console.peers, struct{}{})
	err := console.checkStart(results, snapshot, meeting, isForced)
	// Only a start that has passed the check reserves, so that the schedule's refused attempts never delay a go_live.
	if err == nil && snapshot.Phase == control.Waiting {
		release := console.reserveForStart(ctx, snapshot.Meeting, results)
		if err = console.checkStart(results, snapshot, meeting, isForced); err != nil {
			release()
		}
	}
	if err != nil {
		return control.Action{}, err
	}
	return control.Action{Kind: control.StartMeeting, Meeting: meeting.Name, Text: snapshot.Meeting}, errors.Join(console.recordTitle(snapshot), console.recordEnd(snapshot))
}

// recordTitle copies the title in the deployment file to the installation's log, since it applies only while its meeting is the current one.
func (console *Console) recordTitle(snapshot *control.Snapshot) error {
	meeting, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting)
	title := console.GetTitle(meeting)
	if meeting.Title != "" || meeting.IsDeleted || title == meeting.Name {
		return nil
	}
	action := control.Action{Kind: control.ScheduleMeeting, Meeting: meeting.Name, Text: control.TruncateText(title, control.MaxNameBytes)}
	if !meeting.StartTime.IsZero() {
		action.StartTime = meeting.StartTime.Unix()
	}
	_, err := console.Server.SubmitAction(scheduleActor, action)
	return err
}

// checkStart returns why the servers' answers in results forbid the start of meeting, or nil.
func (console *Console) checkStart(results []peerResult[occupancy], snapshot *control.Snapshot, meeting control.MeetingState, isForced bool) error {
	canForce, hasUnknownRegion := false, false
	refuseStart := func(format string, arguments ...any) error {
		detail := fmt.Sprintf("meeting %q cannot start, since %s", meeting.Name, fmt.Sprintf(format, arguments...))
		return &httpapi.Problem{Status: http.StatusConflict, Detail: detail, Extensions: map[string]any{"can_force": canForce && !meeting.IsRebroadcast(), "can_end_live_meeting": hasUnknownRegion}}
	}
	silentNames, participantCount := make([][]string, len(console.Deployment.Regions)), 0
	for _, result := range results {
		switch state, server := result.response, result.server; {
		case state.IsRehearsing:
			return refuseStart("server %s runs a rehearsal", server.Name)
		case state.IsLive:
			return refuseStart("meeting %q is live on server %s; end it first", state.Meeting, server.Name)
		case result.err != nil || state.Meeting != snapshot.Meeting:
			silentNames[server.id.Region] = append(silentNames[server.id.Region], server.Name)
		case snapshot.Phase == control.Waiting:
			participantCount += state.ParticipantCount
		}
	}
	// Going live takes two disks of a region, so all of its servers but one would know.
	var hasWholeRegion, hasQuorum bool
	for index, region := range console.Deployment.Regions {
		if region.IsParked() {
			continue
		}
		silentCount := len(silentNames[index])
		isKnown := silentCount < min(region.CountServers(), 2)
		hasWholeRegion = hasWholeRegion || silentCount == 0 && region.CountServers() > 1
		hasQuorum, hasUnknownRegion = hasQuorum || isKnown, hasUnknownRegion || !isKnown
	}
	silent := strings.Join(slices.Concat(silentNames...), ", ")
	canForce = hasQuorum && (!meeting.HasRun() || hasWholeRegion || silent == "")
	switch {
	case !canForce:
		return refuseStart("its control log could not catch up without the servers %s", silent)
	case hasUnknownRegion && !isForced:
		return refuseStart("a meeting may be live on the servers %s, which do not answer; a forced start would end it", silent)
	case participantCount > 0 && !isForced:
		return refuseStart("%d participant(s) are waiting in meeting %q; a forced start would disconnect them", participantCount, snapshot.Meeting)
	}
	return nil
}

// recordEnd copies the end and the title of the current meeting to the installation's log, unless that has the end or the meeting has not ended.
// An export from directories reads the title there.
func (console *Console) recordEnd(snapshot *control.Snapshot) error {
	if meeting, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting); snapshot.Phase != control.Ended || meeting.HasEnded() {
		return nil
	}
	_, err := console.Server.SubmitAction(scheduleActor, control.Action{Kind: control.RecordEnd, Meeting: snapshot.Meeting})
	if err != nil {
		return err
	}
	return console.recordTitle(snapshot)
}
