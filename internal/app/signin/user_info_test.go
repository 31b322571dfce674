package signin_test

import (
	"strings"
	"testing"

	"github.com/oauth2-proxy/mockoidc"

	"example.com/meshrelay/internal/protocol/auth"
)

func TestUserInfoCanDenyAnAddressThatTheIDTokenDoesNotConfirm(t *testing.T) {
	setup := newFixture(t)
	for role, group := range map[auth.Role]string{auth.Attendee: "staff", auth.Speaker: "panel", auth.Producer: "events"} {
		for isVerified, expected := range map[bool]string{false: "403", true: setup.server.URL + "/#token="} {
			user := providerUser{buildGroupClaims("zoe@example.com", group), claimMap{"email": "zoe@example.com", "email_verified": isVerified}}
			browser := setup.newBrowser()
			if result := fetchPage(t, browser, setup.authorizeUser(t, browser, role, user)); !strings.HasPrefix(result, expected) {
				t.Errorf("role %v with email_verified %t in UserInfo: result is %q, expected the prefix %q", role, isVerified, result, expected)
			}
		}
	}
}

func TestConfirmedAddressNeedsNoUserInfo(t *testing.T) {
	setup := newFixture(t)
	setup.limitedPath.Store(mockoidc.UserinfoEndpoint)
	for _, idToken := range []claimMap{{"email": "ann@example.com", "email_verified": true}, {"email": "ann@example.com", "tid": tenantID}} {
		browser := setup.newBrowser()
		result := fetchPage(t, browser, setup.authorizeUser(t, browser, auth.Attendee, providerUser{idToken: idToken}))
		if !strings.HasPrefix(result, setup.server.URL+"/#token=") {
			t.Errorf("the result is %q for the ID token %v, expected a link", result, idToken)
		}
	}
}
