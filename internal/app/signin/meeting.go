package signin

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// assignMeeting replaces the current meeting in claims by the one with name, which may be empty. It returns a *httpapi.Problem
// instead of claims that could never admit to that meeting.
func (handler *Handler) assignMeeting(claims *auth.Claims, name string) error {
	snapshot := handler.config.GetControl()
	switch {
	case name == "" && claims.Role == auth.Attendee: // The other roles still use an ended meeting, to resend or read its recording.
		claims.Meeting = handler.selectAttendeeMeeting(claims.Expiry)
		return nil
	case name == "":
		return nil
	case strings.EqualFold(name, claims.Meeting):
		if claims.Role != auth.Attendee || snapshot == nil || snapshot.Phase != control.Waiting {
			return nil // The other roles take part in a sound check.
		}
		meeting, _ := snapshot.Schedule.FindMeeting(claims.Meeting)
		return handler.checkStartTime(claims, meeting)
	case snapshot == nil:
		return httpapi.ErrUnavailable
	}
	index := slices.IndexFunc(snapshot.Schedule.Meetings, func(meeting control.MeetingState) bool {
		return strings.EqualFold(meeting.Name, name) && !meeting.IsDeleted
	})
	if index < 0 {
		return handler.createScheduleProblem(http.StatusNotFound, "there is no meeting named %q; check the link in your invitation", name)
	}
	meeting := snapshot.Schedule.Meetings[index]
	claims.Meeting = meeting.Name
	return handler.checkStartTime(claims, meeting)
}

// checkStartTime refuses a sign-in more than its lifetime before meeting starts, since the person can lose their role until then.
func (handler *Handler) checkStartTime(claims *auth.Claims, meeting control.MeetingState) error {
	if claims.Role != auth.Operator && meeting.StartTime.After(claims.Expiry) {
		return handler.createScheduleProblem(http.StatusConflict,
			"meeting %q starts at %s, and a sign-in for it opens at %s; open this link again nearer the start",
			meeting.Name, httpapi.FormatTime(meeting.StartTime), httpapi.FormatTime(meeting.StartTime.Add(-handler.config.SignIn.TokenLifetime)))
	}
	return nil
}

// createScheduleProblem returns a refusal with status, or a temporary failure if the schedule that it rests on can be outdated.
func (handler *Handler) createScheduleProblem(status int, format string, arguments ...any) *httpapi.Problem {
	if !handler.config.ReachesMajority() {
		return httpapi.NewProblem(http.StatusServiceUnavailable, "this server reaches too few others to look up the meeting; open your sign-in link again later")
	}
	return httpapi.NewProblem(status, format, arguments...)
}

// selectAttendeeMeeting returns the current meeting or, if that has ended, the next one that is scheduled to start before expiry.
func (handler *Handler) selectAttendeeMeeting(expiry time.Time) string {
	name, snapshot := handler.config.Deployment.Meeting, handler.config.GetControl()
	if snapshot == nil || snapshot.Phase != control.Ended {
		return name
	}
	now, earliestStartTime := time.Now(), expiry
	for _, meeting := range snapshot.Schedule.Meetings {
		if !meeting.IsDeleted && !meeting.HasEnded() && meeting.StartTime.After(now) && meeting.StartTime.Before(earliestStartTime) {
			name, earliestStartTime = meeting.Name, meeting.StartTime
		}
	}
	return name
}
