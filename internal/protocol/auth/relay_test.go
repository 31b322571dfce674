package auth_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
)

func TestOnlyARelaysTokenWithoutAMeetingSelectsOne(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for role := auth.Attendee; role <= auth.Relay; role++ {
		for _, meeting := range []string{"", "q1"} {
			token, err := auth.IssueToken(suite.Standard{}, key, auth.Claims{Meeting: meeting, Subject: "berlin", Role: role, Speaker: 1, Expiry: auth.NoExpiry})
			if err != nil {
				t.Fatal(err)
			}
			claims, err := auth.VerifyToken(suite.Standard{}, []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}, auth.SelectMeeting(token, "q2"), time.Now())
			if isExpected := role == auth.Relay && meeting == ""; (err == nil) != isExpected || isExpected && claims.Meeting != "q2" {
				t.Errorf("role %v and meeting %q give the meeting %q and the error %v, expected acceptance for q2 to be %t", role, meeting, claims.Meeting, err, isExpected)
			}
		}
	}
}
