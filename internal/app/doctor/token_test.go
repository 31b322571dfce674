package doctor_test

import (
	"net/http"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestTheServerJudgesALinksMeetingAndRevocation(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name, meeting  string
		status         int
		body, expected string
	}{
		{"started by a command", "q3", http.StatusOK, `{}`, `ok +token`},
		{"scheduled", "q3", http.StatusConflict, `{"detail": "not started"}`, `WARN +token .*but not started`},
		{"replaced", "all-hands", http.StatusGone, `{"detail": "has ended"}`, `FAIL +token +europe-1: has ended`},
		{"ended", "all-hands", http.StatusOK, `{"has_ended": true}`, `FAIL +token .*has ended`},
		{"replay", "all-hands", http.StatusOK, `{"has_ended": true, "has_replay": true}`, `ok +token`},
		{"earlier replay", "q2", http.StatusGone, `{"detail": "has ended", "has_replay": true}`, `ok +token`},
		{"revoked", "all-hands", http.StatusOK, `{"refusal": "removed"}`, `FAIL +token .*removed`},
		{"proxy error", "q3", http.StatusBadGateway, `{}`, `WARN +token .*no server has said`},
		{"rehearsal", config.RehearsalTokenMeeting, http.StatusForbidden, `{}`, `ok +token .*only for \(rehearsals\)`},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			cluster, checkConfig := startServer(t, faults{meetingStatus: testCase.status, meetingBody: testCase.body})
			claims := auth.Claims{Meeting: testCase.meeting, Role: auth.Attendee, Expiry: time.Now().Add(time.Hour)}
			var err error
			checkConfig.Token, err = auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
			testutil.CheckNoError(t, err)
			assertReport(t, checkConfig, testCase.expected)
		})
	}
}

func TestTheConsoleJudgesAnOperatorsLinkDuringARehearsal(t *testing.T) {
	t.Parallel()
	for status, expected := range map[int]string{
		http.StatusOK: `ok +token`, http.StatusForbidden: `FAIL +token .*console response`, http.StatusNotFound: `WARN +token .*but rehearsal`,
	} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			cluster, checkConfig := startServer(t, faults{meetingStatus: http.StatusServiceUnavailable, meetingBody: `{"detail": "rehearsal"}`, consoleStatus: status})
			claims := auth.Claims{Meeting: "all-hands", Role: auth.Operator, Expiry: time.Now().Add(time.Hour)}
			var err error
			checkConfig.Token, err = auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
			testutil.CheckNoError(t, err)
			assertReport(t, checkConfig, expected)
		})
	}
}

func TestLinksOfARelayAndOfAGuestPass(t *testing.T) {
	t.Parallel()
	cluster, checkConfig := startServer(t, faults{meetingStatus: http.StatusForbidden, meetingBody: `{"detail": "this link is for an office relay"}`})
	var err error
	checkConfig.Token, err = auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{Subject: "berlin", Role: auth.Relay, Expiry: auth.NoExpiry})
	testutil.CheckNoError(t, err)
	assertReport(t, checkConfig, `ok +token`)

	cluster, checkConfig = startServer(t, faults{meetingStatus: http.StatusOK, meetingBody: `{}`})
	checkConfig.Token, err = auth.IssueToken(suite.Standard{}, cluster.Servers[0].Secrets.SigningKey, auth.Claims{
		Meeting: "all-hands", Subject: auth.GuestSubjectPrefix + "1", Role: auth.Speaker, Speaker: auth.FirstGuestSpeakerID, Region: "europe", Expiry: auth.NoExpiry,
	})
	testutil.CheckNoError(t, err)
	assertReport(t, checkConfig, `ok +token`)
}
