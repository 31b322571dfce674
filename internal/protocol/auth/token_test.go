package auth_test

import (
	"errors"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/standin"
)

var (
	testTime   = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	testClaims = auth.Claims{Meeting: "all-hands", Subject: "zoe@example.com", Name: "Zoë", Region: "europe", Role: auth.Speaker, Speaker: 7, Expiry: testTime.Add(time.Hour)}
)

func generateDeployment(primitives suite.Suite, seed byte) (*deployment.Deployment, auth.DeploymentKeys) {
	target := &deployment.Deployment{Regions: []deployment.Region{{Servers: make([]deployment.Server, 2)}}}
	return target, auth.GenerateDeploymentKeys(primitives, rand.NewChaCha8([32]byte{seed}), target)
}

func TestVerifyTokenAcceptsOnlyAuthenticUnexpiredTokens(t *testing.T) {
	for _, primitives := range []suite.Suite{suite.Standard{}, standin.Suite{}} {
		public, keys := generateDeployment(primitives, 1)
		token, err := auth.IssueToken(primitives, keys.AuthorityKey, testClaims)
		if err != nil || url.QueryEscape(token) != token {
			t.Fatalf("IssueToken returned %q and error %v, expected URL-safe text", token, err)
		}
		if claims, err := auth.VerifyToken(primitives, public.GetTokenKeys(), token, testTime); err != nil || claims != testClaims {
			t.Fatalf("VerifyToken returned %+v and error %v, expected %+v", claims, err, testClaims)
		}
		if _, err := auth.VerifyToken(primitives, public.GetTokenKeys(), token, testClaims.Expiry); !errors.Is(err, auth.ErrExpired) {
			t.Errorf("error at the expiry is %v, expected ErrExpired", err)
		}
		other, _ := generateDeployment(primitives, 2)
		if _, err := auth.VerifyToken(primitives, other.GetTokenKeys(), token, testTime); err == nil {
			t.Error("another authority's key verified the token, expected an error")
		}
		for index := range token {
			for _, altered := range []string{token[:index], token[:index] + string(token[index]^1) + token[index+1:]} {
				if _, err := auth.VerifyToken(primitives, public.GetTokenKeys(), altered, testTime); err == nil {
					t.Errorf("altered token %q was verified, expected an error", altered)
				}
			}
		}
	}
}

func TestIssueTokenNamesInvalidClaim(t *testing.T) {
	_, keys := generateDeployment(suite.Standard{}, 1)
	for expected, modify := range map[string]func(*auth.Claims){
		"role is 0":          func(claims *auth.Claims) { claims.Role = 0 },
		"speaker ID is 0":    func(claims *auth.Claims) { claims.Speaker = 0 },
		"speaker ID is 4096": func(claims *auth.Claims) { claims.Speaker = 4096 },
		"expiry is":          func(claims *auth.Claims) { claims.Expiry = time.Time{} },
		"name is 201 bytes":  func(claims *auth.Claims) { claims.Name = strings.Repeat("n", 201) },
		`subject is "a\nb"`:  func(claims *auth.Claims) { claims.Subject = "a\nb" },
		`name is "Zo\xeb"`:   func(claims *auth.Claims) { claims.Name = "Zo\xeb" },
	} {
		claims := testClaims
		modify(&claims)
		if _, err := auth.IssueToken(suite.Standard{}, keys.AuthorityKey, claims); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestLongestTokenFitsHandshake(t *testing.T) {
	_, keys := generateDeployment(suite.Standard{}, 1)
	claims := testClaims
	claims.Meeting, claims.Subject = strings.Repeat("m", auth.MaxMeetingBytes), strings.Repeat("s", auth.MaxSubjectBytes)
	claims.Name, claims.Region = strings.Repeat("n", auth.MaxNameBytes), strings.Repeat("r", auth.MaxRegionBytes)
	token, _ := auth.IssueToken(suite.Standard{}, keys.AuthorityKey, claims)
	if actual, err := auth.ReadClaims(token); err != nil || actual != claims || len(token) > session.MaxCredentialBytes {
		t.Fatalf("token of %d bytes returned %+v and error %v, expected %+v", len(token), actual, err, claims)
	}
}

func TestGeneratedServerKeysMatch(t *testing.T) {
	for _, primitives := range []suite.Suite{suite.Standard{}, standin.Suite{}} {
		public, keys := generateDeployment(primitives, 1)
		for index, server := range public.Regions[0].Servers {
			secrets := keys.Servers[0][index]
			if suite.DeriveKeypair(primitives, secrets.StaticKey).Public != server.StaticKey || !server.SigningKey.Equal(secrets.SigningKey.Public()) {
				t.Errorf("%T: public keys of server %d do not match its secrets", primitives, index)
			}
		}
	}
}

func FuzzReadClaims(f *testing.F) {
	_, keys := generateDeployment(standin.Suite{}, 1)
	token, _ := auth.IssueToken(standin.Suite{}, keys.AuthorityKey, testClaims)
	f.Add(token)
	f.Fuzz(func(t *testing.T, token string) {
		claims, err := auth.ReadClaims(token)
		if err != nil {
			return
		}
		reissued, issueErr := auth.IssueToken(standin.Suite{}, keys.AuthorityKey, claims)
		if actual, err := auth.ReadClaims(reissued); err != nil || actual != claims {
			t.Fatalf("round trip returned %+v and errors %v, %v, expected %+v", actual, issueErr, err, claims)
		}
	})
}

func TestUndecodableTokenErrorNamesTheRemedy(t *testing.T) {
	if _, err := auth.ReadClaims("mr1_A"); err == nil || !strings.Contains(err.Error(), "copy the whole link") {
		t.Errorf("error is %v, expected it to say to copy the whole link", err)
	}
}
