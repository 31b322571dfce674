package console

import (
	"net/http"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/httpapi"
)

// AgentIdentity identifies an agent in a rehearsal's report.
type AgentIdentity struct {
	Subject string `json:"subject"`
	Name    string `json:"name"`
}

// Admission lets one agent join a rehearsal. Its Token is empty if none is running.
type Admission struct {
	RehearsalIdentity
	Token            string  `json:"token"`
	RemainingSeconds float64 `json:"remaining_seconds"`
}

func (console *Console) admitAgent(writer http.ResponseWriter, request *http.Request) error {
	claims, err := httpapi.Authenticate(request, console.Deployment.AuthorityKey, auth.Attendee)
	if err != nil {
		return err
	}
	if claims.Meeting != config.RehearsalTokenMeeting {
		return httpapi.NewProblem(http.StatusForbidden, "the token is for the meeting %q, expected the agents' rehearsal_token", claims.Meeting)
	}
	var identity AgentIdentity
	if err := httpapi.ReadJSON(writer, request, &identity); err != nil {
		return err
	}
	var admission Admission
	if rehearsal := console.Rehearsal; rehearsal != nil {
		admission = Admission{RehearsalIdentity: rehearsal.GetIdentity(), RemainingSeconds: time.Until(rehearsal.EndTime).Seconds()}
		if admission.Token, err = rehearsal.IssueToken(auth.Claims{Subject: identity.Subject, Name: identity.Name, Role: auth.Attendee}); err != nil {
			return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
		}
	}
	httpapi.WriteJSON(writer, admission)
	return nil
}
