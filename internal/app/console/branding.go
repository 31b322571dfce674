package console

import (
	"context"
	"net/http"
	"net/url"

	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
)

// changeBranding is open to an operator for any listed meeting, and to a producer for theirs.
func (console *Console) changeBranding(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	name, snapshot := request.PathValue("name"), console.getMeetingControl()
	if snapshot == nil {
		return httpapi.ErrUnavailable
	}
	if claims.Role != auth.Operator && claims.Meeting != name {
		return httpapi.NewProblem(http.StatusForbidden, "meeting is %q, expected the link's meeting %q", name, claims.Meeting)
	}
	if meeting, isListed := snapshot.Schedule.FindMeeting(name); meeting.IsDeleted || !isListed && name != snapshot.Meeting {
		return httpapi.NewProblem(http.StatusNotFound, "there is no meeting named %q", name)
	}
	return console.Branding.ServeChange(writer, request, name)
}

// ChangeBranding returns once two servers have saved change.
func (client Client) ChangeBranding(ctx context.Context, name string, change branding.Change) (description branding.Description, err error) {
	err = client.Call(ctx, http.MethodPatch, "console/meetings/"+url.PathEscape(name)+"/branding", change, &description)
	return description, err
}
