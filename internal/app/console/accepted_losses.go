package console

import (
	"context"
	"net/http"
	"net/url"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// lossRequest is the body of POST meetings/NAME/accepted-losses.
type lossRequest struct {
	Subject string `json:"subject"`
}

func (console *Console) mountLossRoute(mux *http.ServeMux) {
	console.mountEndpoint(mux, http.MethodPost, "meetings/{name}/accepted-losses", []auth.Role{auth.Producer, auth.Operator},
		requireOwnMeeting(console.serveMeetingCommand(console.prepareLossAcceptance)))
}

// prepareLossAcceptance needs a meeting that is over, since the acceptance would also cover every later loss.
func (console *Console) prepareLossAcceptance(command meetingCommand) (action control.Action, err error) {
	var body lossRequest
	if err := httpapi.ReadJSON(command.writer, command.request, &body); err != nil {
		return action, err
	}
	meeting, subject := command.meeting, auth.NormalizeSubject(body.Subject)
	// The schedule does not have a meeting that only an earlier deployment file has named.
	wasReplaced := !command.isListed && !meeting.IsDeleted && console.HasControlLog(meeting.Name)
	switch {
	case subject == "" || isAddressList(subject):
		return action, httpapi.NewProblem(http.StatusBadRequest, "subject is %q, expected the one that the export's warning names", body.Subject)
	case !command.isListed && !wasReplaced:
		return action, httpapi.NewProblem(http.StatusNotFound, "there is no meeting named %q", meeting.Name)
	case !wasReplaced && !meeting.HasEnded() && (!command.isCurrent() || command.snapshot.Phase != control.Ended):
		return action, httpapi.NewProblem(http.StatusConflict, "meeting %q has not ended; end it before you accept a loss", meeting.Name)
	}
	return control.Action{Kind: control.AcceptLoss, Meeting: meeting.Name, Text: control.GetPseudonym(subject)}, nil
}

// AcceptLoss lets the recording of meeting, which has ended, count as complete without what the speaker with subject has not sent.
func (client Client) AcceptLoss(ctx context.Context, meeting, subject string) (outcome CommandOutcome, err error) {
	err = client.Call(ctx, http.MethodPost, "console/meetings/"+url.PathEscape(meeting)+"/accepted-losses", lossRequest{Subject: subject}, &outcome)
	return outcome, err
}
