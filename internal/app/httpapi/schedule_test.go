package httpapi_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

func TestProducerWithoutAnExpiryIsRefusedTwoWeeksAfterTheEnd(t *testing.T) {
	for _, test := range []struct {
		dayCount  int
		expiry    time.Time
		isRefused bool
	}{{13, auth.NoExpiry, false}, {15, auth.NoExpiry, true}, {15, time.Now().Add(time.Hour), false}} {
		snapshot := control.NewSnapshot("q1", false, control.Action{Kind: control.EndMeeting})
		snapshot.Schedule.Meetings = []control.MeetingState{{Name: "q1", EndTime: time.Now().AddDate(0, 0, -test.dayCount)}}
		for _, role := range []auth.Role{auth.Producer, auth.Moderator} {
			if err := httpapi.CheckRevocation(auth.Claims{Meeting: "q1", Role: role, Expiry: test.expiry}, snapshot); (err != nil) != test.isRefused {
				t.Errorf("error is %v for a %v with %+v", err, role, test)
			}
		}
	}
}

func TestSignInLastsUntilAnHourAfterItsMeetingOrForItsLifetime(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		endTime, expiryAfterEnd time.Time
		isRefused               bool
	}{
		"meeting outlasts the lifetime": {time.Time{}, now.Add(-24 * time.Hour), false},
		"meeting has just ended":        {now.Add(-50 * time.Minute), now.Add(-24 * time.Hour), false},
		"meeting ended long ago":        {now.Add(-70 * time.Minute), now.Add(-time.Second), true},
		"sign-in long after the end":    {now.AddDate(0, 0, -15), now.Add(time.Hour), false},
	} {
		snapshot := control.NewSnapshot("q1", false)
		snapshot.Schedule.Meetings = []control.MeetingState{{Name: "q1", EndTime: test.endTime}}
		claims := auth.Claims{Meeting: "q1", Role: auth.Producer, Expiry: auth.NoExpiry, ExpiryAfterEnd: test.expiryAfterEnd}
		if err := httpapi.CheckRevocation(claims, snapshot); (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func TestRefusalOfARelaysLinkNamesItsCommand(t *testing.T) {
	const expected = "meshrelay relay"
	if err := httpapi.CheckMeeting(auth.Claims{Role: auth.Relay}, "q1"); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}
