package auth_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestServerKeySignsOnlyTheTokenOfAGuest(t *testing.T) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	testutil.CheckNoError(t, err)
	authorityKey, _, err := ed25519.GenerateKey(nil)
	testutil.CheckNoError(t, err)
	servers := &deployment.Deployment{AuthorityKey: authorityKey, Regions: []deployment.Region{{Name: "east", Servers: []deployment.Server{{SigningKey: publicKey}}}}}
	for name, editClaims := range map[string]func(claims *auth.Claims){
		"guest":          func(*auth.Claims) {},
		"producer":       func(claims *auth.Claims) { claims.Role = auth.Producer },
		"speaker's ID":   func(claims *auth.Claims) { claims.Speaker-- },
		"other subject":  func(claims *auth.Claims) { claims.Subject = "ann" },
		"address":        func(claims *auth.Claims) { claims.Subject += "@example.com" },
		"another region": func(claims *auth.Claims) { claims.Region = "west" },
	} {
		claims := auth.Claims{Subject: auth.GuestSubjectPrefix + "1", Region: "east", Role: auth.Speaker, Speaker: auth.FirstGuestSpeakerID, Expiry: auth.NoExpiry}
		editClaims(&claims)
		token, err := auth.IssueToken(suite.Standard{}, key, claims)
		testutil.CheckNoError(t, err)
		if _, err := auth.VerifyToken(suite.Standard{}, auth.SelectTokenKeys(servers, token), token, time.Now()); (err == nil) != (name == "guest") {
			t.Errorf("the case %q returned %v, expected only the guest to be accepted", name, err)
		}
	}
}
