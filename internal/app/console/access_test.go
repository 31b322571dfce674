package console_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/subnet"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	producer  = auth.Claims{Subject: "producer@example.com", Role: auth.Producer}
	operator  = auth.Claims{Subject: "operator@example.com", Role: auth.Operator}
	smallSpec = consoletest.Spec{RegionNames: []string{"europe", "asia"}, ServersPerRegion: 2, SitesPerRegion: 2, AttendeeCount: 400}
)

// sendRequest returns the status and the body, which is closed when the test ends.
func sendRequest(t *testing.T, client console.Client, method, path, body string) (status int, responseBody io.Reader) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, client.ServerURL+"/api/"+path, strings.NewReader(body))
	testutil.CheckNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+client.Token)
	response, err := client.HTTPClient.Do(request)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.StatusCode, response.Body
}

func applyAction(t *testing.T, client console.Client, action control.Action) error {
	t.Helper()
	return client.Call(t.Context(), http.MethodPost, "console/actions", action, &action)
}

func TestEveryEndpointEnforcesRoles(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	removed := auth.Claims{Subject: "removed@example.com", Role: auth.Producer}
	testutil.CheckNoError(t, applyAction(t, deployment.GetClient(1, producer), control.Action{Kind: control.RevokeSubject, Text: removed.Subject}))
	refusedTokens := map[string]int{
		"": http.StatusUnauthorized,
		consoletest.Start(t, smallSpec).IssueToken(producer):                                           http.StatusUnauthorized,
		deployment.IssueToken(auth.Claims{Role: auth.Producer, Expiry: time.Now().Add(-time.Second)}):  http.StatusUnauthorized,
		deployment.IssueToken(auth.Claims{Role: auth.Attendee}):                                        http.StatusForbidden,
		deployment.IssueToken(auth.Claims{Role: auth.Speaker, Speaker: 1}):                             http.StatusForbidden,
		deployment.IssueToken(auth.Claims{Role: auth.Producer, Meeting: "other"}):                      http.StatusForbidden,
		deployment.IssueToken(auth.Claims{Role: auth.Attendee, Meeting: config.RehearsalTokenMeeting}): http.StatusForbidden,
		deployment.IssueToken(removed):                                                                 http.StatusForbidden,
	}
	const ok, forbidden, conflict = http.StatusOK, http.StatusForbidden, http.StatusConflict
	for _, endpoint := range []struct {
		method, path, body             string
		producerStatus, operatorStatus int
	}{
		{"GET", "session", "", ok, ok}, {"GET", "control/events", "", ok, ok}, {"GET", "statistics/events", "", ok, ok}, {"GET", "statistics", "", ok, ok},
		{"GET", "timeline", "", ok, ok}, {"GET", "reports", "", ok, ok}, {"GET", "report", "", ok, ok},
		{"GET", "report/sites.csv", "", ok, ok}, {"GET", "report/attendees.csv", "", ok, ok},
		{"GET", "report?meeting=earlier", "", forbidden, ok}, {"GET", "timeline?meeting=earlier", "", forbidden, ok}, {"GET", "report/sites.csv?meeting=earlier", "", forbidden, ok},
		{"GET", "participants?query=p", "", ok, ok}, {"POST", "actions", `{"kind": "set_banner", "text": "Hello"}`, ok, forbidden},
		{"POST", "rehearsal", `{"duration_seconds": 60}`, conflict, conflict}, {"DELETE", "rehearsal", "", ok, ok},
		{"POST", "drain", `{"force": true}`, forbidden, ok},
	} {
		expectedStatuses := map[string]int{deployment.IssueToken(producer): endpoint.producerStatus, deployment.IssueToken(operator): endpoint.operatorStatus}
		maps.Copy(expectedStatuses, refusedTokens)
		for token, expected := range expectedStatuses {
			client := console.Client{HTTPClient: http.DefaultClient, ServerURL: deployment.Nodes[0].URL, Token: token}
			if actual, _ := sendRequest(t, client, endpoint.method, "console/"+endpoint.path, endpoint.body); actual != expected {
				claims, _ := auth.ReadClaims(token)
				t.Errorf("%s %s with %+v has the status %d, expected %d", endpoint.method, endpoint.path, claims, actual, expected)
			}
		}
	}
	if count := deployment.Nodes[0].StopRequestCount.Load(); count != 1 {
		t.Errorf("the server was asked to stop %d times, expected once, by the operator", count)
	}
	if log := deployment.Nodes[0].Server.GetAuditLog(); len(log) != 2 || log[1].Actor != producer.Subject {
		t.Errorf("log is %+v, expected only the producer's two actions", log)
	}
}

func TestOnlyTheRehearsalTokenMayAskToJoin(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	for _, claims := range []auth.Claims{producer, operator, {Role: auth.Attendee}} {
		_, err := deployment.GetClient(0, claims).JoinRehearsal(t.Context(), console.AgentIdentity{})
		if problem, isProblem := errors.AsType[*httpapi.Problem](err); !isProblem || problem.Status != http.StatusForbidden {
			t.Errorf("error for %+v is %v, expected the status 403", claims, err)
		}
	}
	admission, err := deployment.GetClient(0, auth.Claims{Role: auth.Attendee, Meeting: config.RehearsalTokenMeeting}).JoinRehearsal(t.Context(), console.AgentIdentity{})
	if err != nil || admission.Token != "" {
		t.Errorf("admission is %+v with error %v, expected no token outside a rehearsal", admission, err)
	}
}

func TestRehearsalLinkOfAnyListedPersonIsAccepted(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	for _, claims := range []auth.Claims{{Role: auth.Speaker, Speaker: 1}, {Role: auth.Producer}, {Role: auth.Captioner}} {
		claims.Meeting = config.RehearsalTokenMeeting
		if _, err := deployment.GetClient(0, claims).JoinRehearsal(t.Context(), console.AgentIdentity{}); err != nil {
			t.Errorf("error for %+v is %v, expected none", claims, err)
		}
	}
}

func TestPeerEndpointsNeedAServersSignature(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	buildCredential := func(key ed25519.PrivateKey, callee, name, body string, age time.Duration) string {
		second := time.Now().Add(-age).Unix()
		signature, err := key.Sign(nil, fmt.Appendf(nil, "europe-2\n%s\n%s\n%d\n%s", callee, name, second, body), &ed25519.Options{Context: "meshrelay peer request 1"})
		testutil.CheckNoError(t, err)
		return fmt.Sprintf("europe-2~%d~%s", second, base64.RawURLEncoding.EncodeToString(signature))
	}
	key := deployment.Servers[1].Secrets.SigningKey
	for _, name := range []string{"status", "headers", "part", "search", "rehearsal-conflict", "rehearsal"} {
		for description, credential := range map[string]string{
			"valid":             buildCredential(key, "europe-1", name, "null", 0),
			"empty":             "",
			"a producer's":      deployment.IssueToken(producer),
			"an operator's":     deployment.IssueToken(operator),
			"another key":       buildCredential(deployment.AuthorityKey, "europe-1", name, "null", 0),
			"another callee":    buildCredential(key, "asia-1", name, "null", 0),
			"another procedure": buildCredential(key, "europe-1", name+"x", "null", 0),
			"another body":      buildCredential(key, "europe-1", name, "{}", 0),
			"old":               buildCredential(key, "europe-1", name, "null", time.Hour),
		} {
			client := console.Client{HTTPClient: http.DefaultClient, ServerURL: deployment.Nodes[0].URL, Token: credential}
			if status, _ := sendRequest(t, client, http.MethodPost, "peer/1/"+name, "null"); (status == http.StatusUnauthorized) == (description == "valid") {
				t.Errorf("%s with the credential %q has the status %d", name, description, status)
			}
		}
	}
}

func TestRemovalEndsAProducersOpenStreams(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	other := auth.Claims{Subject: "other@example.com", Role: auth.Producer}
	ended := make(chan error)
	for _, path := range []string{"console/control/events", "console/statistics/events"} {
		_, stream := sendRequest(t, deployment.GetClient(0, other), http.MethodGet, path, "")
		go func() {
			_, err := io.Copy(io.Discard, stream)
			ended <- err
		}()
	}
	testutil.CheckNoError(t, applyAction(t, deployment.GetClient(2, producer), control.Action{Kind: control.RevokeSubject, Text: other.Subject}))
	for range 2 {
		testutil.CheckNoError(t, testutil.Receive(t, "the end of a stream", ended))
	}
}

func TestPeeringIsNotTurnedOnAgainstTheSubnetMap(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	subnets, err := subnet.Read("subnets.csv", strings.NewReader("subnet,site,peering\n10.1.0.0/16,VPN,off\n10.2.0.0/16,Pune,off\n10.3.0.0/16,Pune,on\n"), nil)
	testutil.CheckNoError(t, err)
	deployment.Nodes[0].Server.Subnets.Store(subnets)
	client := deployment.GetClient(0, producer)
	testutil.CheckError(t, applyAction(t, client, control.Action{Kind: control.EnablePeering, Text: "VPN"}), "the subnet map turns peering off")
	testutil.CheckNoError(t, applyAction(t, client, control.Action{Kind: control.EnablePeering, Text: "Pune"}))
}

func TestInvalidCommandsNameTheCause(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	for _, testCase := range []struct{ path, body, expected string }{
		{"actions", `{"kind": "explode"}`, "expected one of"},
		{"actions", `{"kind": "pin_speaker"}`, "speaker is 0"},
		{"actions", `{"kind": "set_banner", "text": "` + strings.Repeat("x", 401) + `"}`, "401 bytes"},
		{"actions", `{"kind": "name_speaker", "speaker": 1, "text": "x"}`, "comes from the token"},
		{"actions", `{"kind": "revoke_subject", "text": "producer@example.com"}`, "your own subject"},
		{"actions", `{"kind": "go_live", "actor": "someone"}`, "unknown field"},
		{"rehearsal", `{"duration_seconds": 3601}`, "3601 s, expected 10s to 1h"},
	} {
		status, stream := sendRequest(t, deployment.GetClient(0, producer), http.MethodPost, "console/"+testCase.path, testCase.body)
		if body, _ := io.ReadAll(stream); status != http.StatusBadRequest || !strings.Contains(string(body), testCase.expected) {
			t.Errorf("response to %s is %d %s, expected 400 with %q", testCase.body, status, body, testCase.expected)
		}
	}
	if log := deployment.Nodes[0].Server.GetAuditLog(); len(log) > 0 {
		t.Errorf("log is %+v, expected no entry", log)
	}
}
