package console

import (
	"context"
	"net/http"
	"net/url"
)

func (client Client) callMeeting(ctx context.Context, method, name, suffix string, body any) (outcome CommandOutcome, err error) {
	err = client.Call(ctx, method, "console/meetings/"+url.PathEscape(name)+suffix, body, &outcome)
	return outcome, err
}

// ListMeetings returns the installation's meetings.
func (client Client) ListMeetings(ctx context.Context) (list MeetingList, err error) {
	err = client.Call(ctx, http.MethodGet, "console/meetings", nil, &list)
	return list, err
}

// CreateMeeting adds a meeting with a new name.
func (client Client) CreateMeeting(ctx context.Context, name string, change MeetingChange) (CommandOutcome, error) {
	return client.callMeeting(ctx, http.MethodPost, name, "", change)
}

// ChangeMeeting changes a meeting's title or start.
func (client Client) ChangeMeeting(ctx context.Context, name string, change MeetingChange) (CommandOutcome, error) {
	return client.callMeeting(ctx, http.MethodPatch, name, "", change)
}

// StartMeeting makes the servers run a meeting. They answer no request for a few seconds afterwards.
func (client Client) StartMeeting(ctx context.Context, name string, isForced bool) (CommandOutcome, error) {
	return client.callMeeting(ctx, http.MethodPost, name, "/start", startRequest{IsForced: isForced})
}

// EndMeeting ends the current meeting, which must have name.
func (client Client) EndMeeting(ctx context.Context, name string) (CommandOutcome, error) {
	return client.callMeeting(ctx, http.MethodPost, name, "/end", nil)
}

// DeleteMeeting deletes a meeting with its recording and report. revision is the expected MeetingEntry.Revision, or "" for any.
func (client Client) DeleteMeeting(ctx context.Context, name, revision string) (CommandOutcome, error) {
	return client.callMeeting(ctx, http.MethodDelete, name, "?revision="+url.QueryEscape(revision), nil)
}

// SetRetention makes the servers delete each meeting dayCount days after its end, or never if that is 0.
func (client Client) SetRetention(ctx context.Context, dayCount int) (outcome CommandOutcome, err error) {
	err = client.Call(ctx, http.MethodPost, "console/retention", retentionRequest{Days: &dayCount}, &outcome)
	return outcome, err
}
