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
		err := httpapi.CheckRevocation(auth.Claims{Meeting: "q1", Role: auth.Producer, Expiry: test.expiry}, snapshot)
		if (err != nil) != test.isRefused {
			t.Errorf("error is %v for %+v", err, test)
		}
	}
}

func TestRefusalOfARelaysLinkNamesItsCommand(t *testing.T) {
	const expected = "meshrelay relay"
	if err := httpapi.CheckMeeting(auth.Claims{Role: auth.Relay}, "q1"); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}
