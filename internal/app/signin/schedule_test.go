package signin_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// checkIssuedMeeting signs in with role while all-hands is in phase, and "next" is scheduled to start after startDelay.
func checkIssuedMeeting(t *testing.T, phase control.Phase, role auth.Role, startDelay time.Duration, expectedMeeting string) {
	t.Helper()
	setup, now := newFixture(t), time.Now()
	setup.snapshot.Store(&control.Snapshot{Meeting: "all-hands", Phase: phase, Schedule: control.Schedule{Meetings: []control.MeetingState{
		{Name: "deleted", StartTime: now.Add(time.Minute), IsDeleted: true},
		{Name: "ended", StartTime: now.Add(time.Minute), EndTime: now},
		{Name: "next", StartTime: now.Add(startDelay)},
		{Name: "later", StartTime: now.Add(2 * startDelay)},
		{Name: "unscheduled"},
	}}})
	browser, user := setup.newBrowser(), providerUser{idToken: buildGroupClaims("zoe@example.com", []any{"panel", "events"})}
	link, err := config.ParseLink(fetchPage(t, browser, setup.authorizeUser(t, browser, role, user)))
	testutil.CheckNoError(t, err)
	claims, err := auth.VerifyToken(suite.Standard{}, setup.deployment.GetTokenKeys(), link.Token, now)
	if err != nil || claims.Meeting != expectedMeeting {
		t.Errorf("the link is for meeting %q with error %v, expected %q", claims.Meeting, err, expectedMeeting)
	}
}

func TestSignInAfterAnEndGivesAttendeesTheNextMeeting(t *testing.T) {
	checkIssuedMeeting(t, control.Ended, auth.Attendee, time.Hour, "next")
	checkIssuedMeeting(t, control.Ended, auth.Attendee, 13*time.Hour, "all-hands")
	checkIssuedMeeting(t, control.Ended, auth.Speaker, time.Hour, "all-hands")
	checkIssuedMeeting(t, control.Ended, auth.Producer, time.Hour, "all-hands")
	checkIssuedMeeting(t, control.Live, auth.Attendee, time.Hour, "all-hands")
}

func TestSignInDuringAnUnusedMeetingGivesAttendeesTheNextMeeting(t *testing.T) {
	knownbug.ExpectFailure(t, "n-rest2")
	checkIssuedMeeting(t, control.Waiting, auth.Attendee, time.Hour, "next")
}
