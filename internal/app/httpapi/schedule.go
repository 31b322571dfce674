package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// earlyRetryHint is how often a page that was opened early asks whether its meeting has started.
	earlyRetryHint = 10 * time.Second
	// producerGraceDuration is how long after the end a producer's link without an expiry still reads the recording and the report.
	producerGraceDuration = 14 * 24 * time.Hour
)

// FormatTime returns moment in UTC, for a reader whose time zone is unknown.
func FormatTime(moment time.Time) string { return moment.UTC().Format("2006-01-02 15:04 MST") }

// CheckScheduledMeeting is CheckMeeting for a server. The refusal says when the token's meeting starts, or that it is over.
// getControl returns nil while the server starts.
func CheckScheduledMeeting(claims auth.Claims, current string, getControl func() *control.Snapshot) error {
	if claims.Meeting == current {
		return nil
	}
	snapshot := getControl()
	if snapshot == nil {
		return ErrUnavailable
	}
	if snapshot.IsSourceTeam(&claims) {
		return nil
	}
	meeting, isKnown := snapshot.Schedule.FindMeeting(claims.Meeting)
	title := cmp.Or(meeting.Title, meeting.Name)
	switch {
	case !isKnown:
		return CheckMeeting(claims, current)
	case meeting.HasEnded():
		problem := NewProblem(http.StatusGone, "the meeting “%s” has ended", title)
		if snapshot.Schedule.HasReplay(time.Now(), meeting) {
			problem.Extensions = map[string]any{"has_replay": true}
		}
		return problem
	case meeting.IsDeleted:
		return NewProblem(http.StatusGone, "the meeting “%s” has been canceled", title)
	}
	problem := &Problem{
		Status: http.StatusConflict, Detail: fmt.Sprintf("the meeting “%s” has not started yet", title), RetryAfter: earlyRetryHint,
		Extensions: map[string]any{"meeting_title": title},
	}
	if !meeting.StartTime.IsZero() {
		problem.Detail += "; it is scheduled for " + FormatTime(meeting.StartTime)
		problem.Extensions["start_time"] = meeting.StartTime
	}
	return problem
}

// AddAlternativeServers returns err, a result of CheckScheduledMeeting, with the servers that may have created or started the
// meeting without this one. If listServerURLs returns any, the refusal is temporary. An end or a deletion is final.
func AddAlternativeServers(err error, listServerURLs func() []string) error {
	problem, isProblem := errors.AsType[*Problem](err)
	if !isProblem || problem.Status == http.StatusGone {
		return err
	}
	serverURLs := listServerURLs()
	if len(serverURLs) == 0 {
		return err
	}
	extended := *problem
	extended.RetryAfter, extended.Extensions = cmp.Or(problem.RetryAfter, earlyRetryHint), map[string]any{"alternative_server_urls": serverURLs}
	maps.Copy(extended.Extensions, problem.Extensions)
	return &extended
}

// hasExpiredAfterEnd reports whether the auth.Claims.ExpiryAfterEnd of claims has taken effect.
func hasExpiredAfterEnd(claims auth.Claims, snapshot *control.Snapshot) bool {
	if claims.ExpiryAfterEnd.IsZero() {
		return false
	}
	meeting, _ := snapshot.Schedule.FindMeeting(claims.Meeting)
	return !time.Now().Before(claims.GetExpiry(meeting.EndTime))
}

// GetRemainingMs returns the milliseconds from now to expiry, or nil for auth.NoExpiry. A page's own clock can be wrong.
func GetRemainingMs(expiry, now time.Time) *int64 {
	if expiry.Equal(auth.NoExpiry) || now.IsZero() {
		return nil
	}
	return new(expiry.Sub(now).Milliseconds())
}

// isProducerExpired reports whether claims are a producer's or a moderator's without an expiry, whose meeting has long ended.
func isProducerExpired(claims auth.Claims, snapshot *control.Snapshot) bool {
	if claims.Role != auth.Producer && claims.Role != auth.Moderator || claims.HasExpiry() || !claims.ExpiryAfterEnd.IsZero() {
		return false
	}
	meeting, _ := snapshot.Schedule.FindMeeting(claims.Meeting)
	return meeting.HasEnded() && time.Since(meeting.EndTime) >= producerGraceDuration
}
