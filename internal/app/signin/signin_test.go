package signin_test

import (
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/signin"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

const signInYAML = `version: 1
name: europe-1
sign_in:
  issuer: ISSUER
  client_id: CLIENT
  client_secret_file: secret.txt
  groups_claim: realm_access.roles
  roles:
    attendee: [domain:example.com, domain:Inc.example]
    speaker: [group:panel]
    producer: [group:events]
    moderator: [group:comms]
    operator: [subject:Ops@example.com, subject:kim@example.com]
`

type claimMap = map[string]any

// providerUser implements mockoidc.User with arbitrary claims.
type providerUser struct{ idToken, userInfo claimMap }

func (providerUser) ID() string { return "user-1" }

func (user providerUser) Userinfo([]string) ([]byte, error) {
	claims := claimMap{"sub": user.ID()}
	maps.Copy(claims, user.userInfo)
	return json.Marshal(claims)
}

func (user providerUser) Claims(_ []string, base *mockoidc.IDTokenClaims) (jwt.Claims, error) {
	claims := jwt.MapClaims{"iss": base.Issuer, "sub": base.Subject, "aud": base.Audience, "exp": base.ExpiresAt, "iat": base.IssuedAt, "nonce": base.Nonce}
	maps.Copy(claims, user.idToken)
	return claims, nil
}

// fixture is an independent provider implementation and a server that is configured for it.
type fixture struct {
	provider   *mockoidc.MockOIDC
	server     *httptest.Server
	deployment *config.Deployment
	// limitedPath holds the path at which the provider answers 429.
	limitedPath *atomic.Value
	snapshot    *atomic.Pointer[control.Snapshot]
	isIsolated  *atomic.Bool
}

func newFixture(t testing.TB, changes ...func(*config.SignIn)) *fixture {
	t.Helper()
	provider, err := mockoidc.NewServer(nil)
	testutil.CheckNoError(t, err)
	limitedPath := &atomic.Value{}
	testutil.CheckNoError(t, provider.AddMiddleware(func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if limitedPath.Load() != request.URL.Path {
				next.ServeHTTP(writer, request)
				return
			}
			writer.Header().Set("Retry-After", "20")
			writer.WriteHeader(http.StatusTooManyRequests)
		})
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, provider.Start(listener, nil))
	t.Cleanup(func() { _ = provider.Shutdown() })
	mux := http.NewServeMux()
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)

	cluster, err := config.NewCluster(config.ClusterSpec{Meeting: "all-hands", Regions: []config.RegionSpec{{Name: "europe", Servers: []config.ServerSpec{{
		URL: server.URL, IngestAddress: netip.MustParseAddrPort("127.0.0.1:1"), CellAddresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:2")},
	}}}}})
	testutil.CheckNoError(t, err)
	directory := t.TempDir()
	testutil.CheckNoError(t, cluster.Write(directory))
	for name, text := range map[string]string{
		"servers/europe-1/server.yaml": strings.NewReplacer("ISSUER", provider.Issuer(), "CLIENT", `"`+provider.ClientID+`"`).Replace(signInYAML),
		"servers/europe-1/secret.txt":  provider.ClientSecret + "\r\n",
		"speakers.csv":                 "subject,speaker_id\nzoe@example.com,7\n",
	} {
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	loaded, err := config.LoadServer(config.GetServerConfigPath(directory, "europe-1"))
	testutil.CheckNoError(t, err)
	for _, change := range changes {
		change(&loaded.SignIn)
	}
	snapshot, isIsolated := &atomic.Pointer[control.Snapshot]{}, &atomic.Bool{}
	handler, err := signin.New(signin.Config{
		SignIn: loaded.SignIn, Deployment: loaded.Deployment, ServerURL: server.URL, GetControl: snapshot.Load, HTTPClient: &http.Client{}, Logger: slog.New(slog.DiscardHandler),
		ReachesMajority: func() bool { return !isIsolated.Load() },
	})
	testutil.CheckNoError(t, err)
	mux.Handle(signin.StartPath, handler)
	mux.Handle(signin.CallbackPath, handler)
	return &fixture{provider: provider, server: server, deployment: loaded.Deployment, limitedPath: limitedPath, snapshot: snapshot, isIsolated: isIsolated}
}

func (setup *fixture) newBrowser() *http.Client {
	jar, _ := cookiejar.New(nil)
	return &http.Client{Transport: setup.server.Client().Transport, Jar: jar, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// fetchPage returns the redirect target or, for any other status, "STATUS BODY".
func fetchPage(t testing.TB, browser *http.Client, pageURL string) string {
	t.Helper()
	response, err := browser.Get(pageURL)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	if location := response.Header.Get("Location"); location != "" {
		return location
	}
	body, err := io.ReadAll(response.Body)
	testutil.CheckNoError(t, err)
	return response.Status + " " + string(body)
}

// authorizeUser runs a sign-in up to the provider's redirect, and returns the callback URL.
func (setup *fixture) authorizeUser(t testing.TB, browser *http.Client, role auth.Role, user providerUser) string {
	t.Helper()
	setup.provider.QueueUser(user)
	return fetchPage(t, browser, fetchPage(t, browser, setup.server.URL+signin.StartPath+"?role="+role.String()))
}

func buildGroupClaims(email string, groups any) claimMap {
	return claimMap{"email": email, "name": "Zoë\n Li", "realm_access": claimMap{"roles": groups}}
}

func TestSignInIssuesTokenForEveryRole(t *testing.T) {
	setup := newFixture(t)
	for _, testCase := range []struct {
		user     providerUser
		expected auth.Claims
	}{
		{providerUser{idToken: claimMap{"email": "Ann@Example.com", "email_verified": true, "name": strings.Repeat("€", 100)}}, auth.Claims{Subject: "ann@example.com", Name: strings.Repeat("€", 66), Role: auth.Attendee}},
		{providerUser{idToken: buildGroupClaims("zoe@example.com", []any{claimMap{}, "panel"})}, auth.Claims{Subject: "zoe@example.com", Name: "Zoë Li", Role: auth.Speaker, Speaker: 7}},
		{providerUser{userInfo: buildGroupClaims("zoe@example.com", "events")}, auth.Claims{Subject: "zoe@example.com", Name: "Zoë Li", Role: auth.Producer}},
		{providerUser{userInfo: buildGroupClaims("zoe@example.com", "comms")}, auth.Claims{Subject: "zoe@example.com", Name: "Zoë Li", Role: auth.Moderator}},
		{providerUser{idToken: claimMap{"email": "ops@example.com", "email_verified": true}}, auth.Claims{Subject: "ops@example.com", Role: auth.Operator}},
	} {
		browser := setup.newBrowser()
		result := fetchPage(t, browser, setup.authorizeUser(t, browser, testCase.expected.Role, testCase.user))
		link, err := config.ParseLink(result)
		if err != nil || link.ServerURL != setup.server.URL {
			t.Fatalf("role %v: result is %q, expected a link", testCase.expected.Role, result)
		}
		claims, err := auth.VerifyToken(suite.Standard{}, setup.deployment.GetTokenKeys(), link.Token, time.Now().Add(11*time.Hour))
		expiry := claims.ExpiryAfterEnd
		testCase.expected.Meeting, testCase.expected.Expiry, testCase.expected.ExpiryAfterEnd = "all-hands", auth.NoExpiry, expiry
		if testCase.expected.Role == auth.Operator {
			expiry, testCase.expected.Expiry, testCase.expected.ExpiryAfterEnd = claims.Expiry, claims.Expiry, time.Time{}
		}
		if err != nil || claims != testCase.expected || time.Until(expiry) > 12*time.Hour || time.Until(expiry) < 11*time.Hour {
			t.Errorf("claims are %+v with error %v, expected %+v for 12 h", claims, err, testCase.expected)
		}
	}
}

func TestSignInRefusesInvalidIdentity(t *testing.T) {
	setup := newFixture(t)
	withClaim := func(name string, value any) providerUser {
		return providerUser{idToken: claimMap{"email": "ann@example.com", name: value}}
	}
	for name, testCase := range map[string]struct {
		role     auth.Role
		user     providerUser
		expected string
	}{
		"other group":       {auth.Producer, providerUser{idToken: buildGroupClaims("zoe@example.com", []string{"panel", "events-2"})}, "403 Forbidden Sign-in failed: zoe@example.com does not have the role producer"},
		"moderator's group": {auth.Producer, providerUser{idToken: buildGroupClaims("zoe@example.com", "comms")}, "403"},
		"other subject":     {auth.Operator, withClaim("name", "ops@example.com"), "403"},
		"other domain":      {auth.Attendee, withClaim("email", "ann@notexample.com"), "403"},
		"similar domain":    {auth.Attendee, withClaim("email", "ann@\u0130nc.example"), "403"},
		"similar subject":   {auth.Operator, withClaim("email", "\u212aim@example.com"), "403"},
		"further audience":  {auth.Attendee, withClaim("aud", []string{setup.provider.ClientID, "other"}), "502"},
		"unlisted speaker":  {auth.Speaker, providerUser{idToken: buildGroupClaims("ann@example.com", "panel")}, "403 Forbidden Sign-in failed: ann@example.com has no speaker ID"},
		"unverified email":  {auth.Attendee, withClaim("email_verified", "false"), `403 Forbidden Sign-in failed: the identity provider sent no verified "email"`},
		"other nonce":       {auth.Attendee, withClaim("nonce", "other"), "502"},
		"other audience":    {auth.Attendee, withClaim("aud", "other"), "502"},
		"other party":       {auth.Attendee, withClaim("azp", "other"), "502"},
		"other issuer":      {auth.Attendee, withClaim("iss", "https://other.example"), "502"},
		"expired ID token":  {auth.Attendee, withClaim("exp", 1000), "502"},
		"other UserInfo ID": {auth.Attendee, providerUser{userInfo: claimMap{"sub": "other", "email": "ann@example.com"}}, "502"},
	} {
		browser := setup.newBrowser()
		if result := fetchPage(t, browser, setup.authorizeUser(t, browser, testCase.role, testCase.user)); !strings.HasPrefix(result, testCase.expected) {
			t.Errorf("%s: result is %q, expected the prefix %q", name, result, testCase.expected)
		}
	}
}

// RFC 6749, section 4.1.2. Only the first sign-in may repeat its code, to detect the authentication method.
func TestRejectedCodeIsSentOnce(t *testing.T) {
	setup := newFixture(t)
	user, browser := providerUser{idToken: claimMap{"email": "ann@example.com"}}, setup.newBrowser()
	fetchPage(t, browser, setup.authorizeUser(t, browser, auth.Attendee, user))
	callback := setup.authorizeUser(t, browser, auth.Attendee, user)
	setup.provider.QueueError(&mockoidc.ServerError{Code: http.StatusBadRequest, Error: mockoidc.InvalidGrant})
	if result := fetchPage(t, browser, callback); !strings.HasPrefix(result, "502") {
		t.Errorf("result is %q, expected 502 without a second token request", result)
	}
}

func TestCallbackIsBoundToItsAttempt(t *testing.T) {
	setup := newFixture(t)
	user, browser := providerUser{idToken: claimMap{"email": "ann@example.com"}}, setup.newBrowser()
	var callbacks [3]*url.URL
	for index := range callbacks {
		callbacks[index], _ = url.Parse(setup.authorizeUser(t, browser, auth.Attendee, user))
	}
	mixed := *callbacks[1]
	mixed.RawQuery = url.Values{"state": callbacks[1].Query()["state"], "code": callbacks[2].Query()["code"]}.Encode()
	for _, step := range []struct {
		name               string
		browser            *http.Client
		callback, expected string
	}{
		{"another browser", setup.newBrowser(), callbacks[0].String(), "400"},
		{"first of three tabs", browser, callbacks[0].String(), setup.server.URL + "/#token="},
		{"replay", browser, callbacks[0].String(), "400"},
		{"code of another attempt", browser, mixed.String(), "502"},
		{"provider's refusal", browser, strings.Replace(callbacks[2].String(), "code=", "error=access_denied&x=", 1), `403 Forbidden Sign-in failed: the identity provider answered "access_denied"`},
	} {
		if result := fetchPage(t, step.browser, step.callback); !strings.HasPrefix(result, step.expected) {
			t.Errorf("%s: result is %q, expected the prefix %q", step.name, result, step.expected)
		}
	}
}

func TestStartUsesPKCEAndRecoversFromProviderOutage(t *testing.T) {
	setup := newFixture(t)
	setup.provider.QueueError(&mockoidc.ServerError{Code: http.StatusServiceUnavailable})
	for _, step := range [][2]string{{"", "503 Service Unavailable Sign-in is delayed"}, {"", "code_challenge_method=S256"}, {"?role=admin", `400 Bad Request Sign-in failed: role is "admin"`}} {
		if result := fetchPage(t, setup.newBrowser(), setup.server.URL+signin.StartPath+step[0]); !strings.Contains(result, step[1]) {
			t.Errorf("result is %q, expected it to contain %q", result, step[1])
		}
	}
}

// BenchmarkSignIn includes the provider and the browser, and reuses their connections. A profile separates the server's share.
func BenchmarkSignIn(b *testing.B) {
	setup := newFixture(b)
	user := providerUser{idToken: claimMap{"email": "ann@example.com", "email_verified": true, "name": "Ann"}}
	for b.Loop() {
		browser := setup.newBrowser()
		if result := fetchPage(b, browser, setup.authorizeUser(b, browser, auth.Attendee, user)); !strings.Contains(result, "#token=") {
			b.Fatalf("result is %q, expected a link", result)
		}
	}
}
