package signin_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/signin"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// signInWithQuery returns the link's meeting or the refusal while all-hands is in phase, and "next" is scheduled to start after startDelay.
func (setup *fixture) signInWithQuery(t *testing.T, phase control.Phase, query string, startDelay time.Duration) string {
	t.Helper()
	now := time.Now()
	setup.snapshot.Store(&control.Snapshot{Meeting: "all-hands", Phase: phase, Schedule: control.Schedule{Meetings: []control.MeetingState{
		{Name: "deleted", StartTime: now.Add(time.Minute), IsDeleted: true},
		{Name: "ended", StartTime: now.Add(time.Minute), EndTime: now},
		{Name: "next", StartTime: now.Add(startDelay)},
		{Name: "later", StartTime: now.Add(2 * startDelay)},
		{Name: "q3.unscheduled"},
	}}})
	browser, user := setup.newBrowser(), providerUser{idToken: buildGroupClaims("zoe@example.com", []any{"panel", "events"})}
	setup.provider.QueueUser(user)
	result := fetchPage(t, browser, fetchPage(t, browser, fetchPage(t, browser, setup.server.URL+signin.StartPath+"?"+query)))
	if !strings.HasPrefix(result, "http") {
		return result
	}
	link, err := config.ParseLink(result)
	testutil.CheckNoError(t, err)
	claims, err := auth.VerifyToken(suite.Standard{}, setup.deployment.GetTokenKeys(), link.Token, now)
	testutil.CheckNoError(t, err)
	return claims.Meeting
}

func TestSignInSelectsTheMeeting(t *testing.T) {
	for _, test := range []struct {
		phase      control.Phase
		query      string
		startDelay time.Duration
		expected   string
	}{
		{control.Ended, "", time.Hour, "next"},
		{control.Ended, "", 13 * time.Hour, "all-hands"},
		{control.Ended, "role=speaker", time.Hour, "all-hands"},
		{control.Ended, "role=producer", time.Hour, "all-hands"},
		{control.Live, "", time.Hour, "all-hands"},
		{control.Waiting, "meeting=next", time.Hour, "next"},
		{control.Waiting, "meeting=NEXT&role=speaker", time.Hour, "next"},
		{control.Live, "meeting=q3.unscheduled&role=producer", time.Hour, "q3.unscheduled"},
		{control.Ended, "meeting=all-hands", time.Hour, "all-hands"},
		{control.Waiting, "meeting=next", 13 * time.Hour, "409"},
		{control.Waiting, "meeting=nxet", time.Hour, "404"},
		{control.Waiting, "meeting=deleted", time.Hour, "404"},
	} {
		if actual := newFixture(t).signInWithQuery(t, test.phase, test.query, test.startDelay); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%+v: the result is %q, expected %q", test, actual, test.expected)
		}
	}
}

func TestSoundCheckIssuesNoAttendeesLinkThatExpiresBeforeTheStart(t *testing.T) {
	for _, test := range []struct {
		role     auth.Role
		phase    control.Phase
		expected string
	}{{auth.Attendee, control.Waiting, "409"}, {auth.Attendee, control.Live, "http"}, {auth.Speaker, control.Waiting, "http"}} {
		setup := newFixture(t)
		setup.snapshot.Store(&control.Snapshot{Meeting: "all-hands", Phase: test.phase, Schedule: control.Schedule{Meetings: []control.MeetingState{
			{Name: "all-hands", StartTime: time.Now().Add(72 * time.Hour)},
		}}})
		setup.provider.QueueUser(providerUser{idToken: buildGroupClaims("zoe@example.com", []any{"panel", "events"})})
		browser, startURL := setup.newBrowser(), setup.server.URL+signin.StartPath+"?meeting=all-hands&role="+test.role.String()
		if actual := fetchPage(t, browser, fetchPage(t, browser, fetchPage(t, browser, startURL))); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%+v: the result is %q, expected %q", test, actual, test.expected)
		}
	}
}

func TestIsolatedServerRefusesNoMeetingPermanently(t *testing.T) {
	setup := newFixture(t)
	setup.isIsolated.Store(true)
	for name, expected := range map[string]string{"unknown": "503", "later": "503", "next": "next", "all-hands": "all-hands"} {
		if actual := setup.signInWithQuery(t, control.Waiting, "meeting="+name, 7*time.Hour); !strings.HasPrefix(actual, expected) {
			t.Errorf("the result for meeting %q is %q, expected %q", name, actual, expected)
		}
	}
}

func TestStartChecksTheMeetingAndKeepsItInARedirect(t *testing.T) {
	setup := newFixture(t)
	if result := fetchPage(t, setup.newBrowser(), setup.server.URL+signin.StartPath+"?meeting=a%20b"); !strings.HasPrefix(result, "400") {
		t.Errorf("the result for an invalid name is %q, expected 400", result)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, setup.server.URL+signin.StartPath+"?meeting=next", http.NoBody)
	testutil.CheckNoError(t, err)
	request.Host = "localhost"
	response, err := setup.newBrowser().Do(request)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, response.Body.Close())
	if actual, expected := response.Header.Get("Location"), setup.server.URL+"/sign-in?redirected&meeting=next&role=attendee"; actual != expected {
		t.Errorf("Location is %q, expected %q", actual, expected)
	}
}
