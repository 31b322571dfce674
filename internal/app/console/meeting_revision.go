package console

import (
	"fmt"
	"net/http"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
)

// unlistedRevision is the revision of an unknown or a deleted meeting.
const unlistedRevision = "unlisted"

// GetRevision returns the revision of the meeting with name, which list need not have.
func (list MeetingList) GetRevision(name string) string {
	for _, meeting := range list.Meetings {
		if meeting.Name == name {
			return meeting.Revision
		}
	}
	return unlistedRevision
}

func (console *Console) getMeetingRevision(snapshot *control.Snapshot, meeting control.MeetingState) string {
	switch isCurrent := meeting.Name == snapshot.Meeting; {
	case isCurrent && snapshot.Phase != control.Ended:
		return fmt.Sprintf("%v.%d", snapshot.Phase, max(meeting.SwitchTime.UnixMilli(), 0))
	case meeting.IsDeleted:
		return unlistedRevision
	case isCurrent || meeting.HasEnded():
		return control.Ended.String()
	}
	// The schedule does not know of a meeting that deployment.yaml selects. Each such switch begins a new run of the server.
	return fmt.Sprintf("%s.%d.%s", PlannedState, max(meeting.SwitchTime.UnixMilli(), 0), console.recorder.GetHeader().Run)
}

// requireRevision refuses a request whose optional parameter "revision" is outdated, as after a confirmation that stayed open.
func (console *Console) requireRevision(buildAction actionBuilder) actionBuilder {
	return func(command meetingCommand) (control.Action, error) {
		expected, actual := command.request.URL.Query().Get("revision"), console.getMeetingRevision(command.snapshot, command.meeting)
		if expected != "" && expected != actual {
			return control.Action{}, httpapi.NewProblem(http.StatusConflict,
				"meeting %q or its server has changed since the prompt, so the command was refused: its revision is %q, expected %q", command.meeting.Name, actual, expected)
		}
		return buildAction(command)
	}
}
