package console

import (
	"cmp"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// AgentIdentity identifies an agent or a page in a rehearsal's report. Without a Name, it has that of the token's holder.
type AgentIdentity struct {
	Subject string `json:"subject"`
	Name    string `json:"name"`
}

// Admission lets one agent or page join a rehearsal. Its Token is empty if none is running.
type Admission struct {
	RehearsalIdentity
	Token            string  `json:"token"`
	RemainingSeconds float64 `json:"remaining_seconds"`
}

func (console *Console) admitAgent(writer http.ResponseWriter, request *http.Request) error {
	claims, err := httpapi.Authenticate(request, console.Deployment.GetTokenKeys(), auth.Attendee, auth.Relay, auth.Speaker, auth.Producer, auth.Captioner, auth.Moderator, auth.Operator)
	if err == nil && claims.Role == auth.Relay {
		err = httpapi.CheckRevocation(claims, console.getMeetingControl())
	}
	if err != nil {
		return err
	}
	if claims.Role != auth.Relay && claims.Meeting != config.RehearsalTokenMeeting {
		return httpapi.NewProblem(http.StatusForbidden, "the token is for the meeting %q, expected the agents' rehearsal_token", claims.Meeting)
	}
	if claims.Role != auth.Relay { // An event's list also has speakers and producers, who rehearse as attendees.
		claims.Role = auth.Attendee
	}
	var identity AgentIdentity
	if err := httpapi.ReadJSON(writer, request, &identity); err != nil {
		return err
	}
	var admission Admission
	name := cmp.Or(identity.Name, claims.Name, control.TruncateText(claims.Subject, auth.MaxNameBytes))
	admitted := auth.Claims{Subject: statistics.FormatRehearsalSubject(claims.Subject, identity.Subject), Name: name, Role: claims.Role, Region: claims.Region}
	if rehearsal := console.Rehearsal; rehearsal != nil {
		admission = Admission{RehearsalIdentity: rehearsal.GetIdentity(), RemainingSeconds: time.Until(rehearsal.EndTime).Seconds()}
		if admission.Token, err = rehearsal.IssueToken(admitted); err != nil {
			return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
		}
	} else if console.isRehearsing() || console.getMeetingControl() == nil {
		return httpapi.NewProblem(http.StatusServiceUnavailable, "server %s is starting, or takes no part in the rehearsal", console.self.Name)
	}
	httpapi.WriteJSON(writer, admission)
	return nil
}
