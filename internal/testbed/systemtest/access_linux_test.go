package systemtest_test

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/streamwire"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// dialResults is a session.Handler that reports the end of each dial.
type dialResults chan error

func (dialResults) AcceptSession(clock.Instant, node.Endpoint, [32]byte, []byte) (any, error) {
	return nil, session.ErrIgnore
}

func (results dialResults) HandleEstablished(clock.Instant, *session.Session) { results <- nil }

func (dialResults) HandleMessage(clock.Instant, *session.Session, uint32, []byte) {}

func (results dialResults) HandleClosed(_ clock.Instant, _ *session.Session, err error) {
	results <- err
}

// isSessionAdmitted reports whether endpoint of the first server accepts token.
func isSessionAdmitted(t *testing.T, cluster *config.Cluster, endpoint node.Endpoint, token string) bool {
	servers := &cluster.Deployment.Deployment
	host, err := native.OpenHost(native.HostConfig{
		ListenAddress: netip.MustParseAddrPort("127.0.0.1:0"),
		GetStreamURL:  func(address netip.AddrPort) (string, bool) { return streamwire.GetStreamURL(servers, address) },
	})
	testutil.CheckNoError(t, err)
	defer host.Close()
	env, results := host.GetEnvironment(), make(dialResults, 1)
	table := session.NewTable(env, session.Config{Keypair: suite.GenerateKeypair(env.Suite, env.Entropy), Handler: results})
	host.Start(table)
	host.Post(func(now clock.Instant) {
		table.Dial(now, session.DialRequest{RemoteKey: servers.Regions[0].Servers[0].StaticKey, Endpoints: []node.Endpoint{endpoint}, Credential: []byte(token), Timeout: testutil.Timeout / 2})
	})
	err = testutil.Receive(t, "the dial's result", results)
	if _, isRefusal := errors.AsType[*session.RefusedError](err); !isRefusal {
		testutil.CheckNoError(t, err)
	}
	return err == nil
}

func isRequestAdmitted(t *testing.T, method, url, token string) bool {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader("{}"))
	testutil.CheckNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode != http.StatusUnauthorized && response.StatusCode != http.StatusForbidden
}

// issueTokens returns, by name, a valid token of each role and its invalid variants.
func issueTokens(t *testing.T, cluster *config.Cluster) map[string]string {
	tokens := map[string]string{"empty": ""}
	issueToken := func(name string, key ed25519.PrivateKey, claims auth.Claims) {
		claims.Subject, claims.Speaker = cmp.Or(claims.Subject, name), 1
		claims.Meeting, claims.Expiry = cmp.Or(claims.Meeting, cluster.Deployment.Meeting), cmp.Or(claims.Expiry, time.Now().Add(time.Hour))
		var err error
		tokens[name], err = auth.IssueToken(suite.Standard{}, key, claims)
		testutil.CheckNoError(t, err)
	}
	issueToken("rehearsal", cluster.AuthorityKey, auth.Claims{Role: auth.Attendee, Meeting: config.RehearsalTokenMeeting})
	for role := auth.Attendee; role <= auth.Operator; role++ {
		issueToken(role.String(), cluster.AuthorityKey, auth.Claims{Role: role})
		issueToken(fmt.Sprint("expired ", role), cluster.AuthorityKey, auth.Claims{Role: role, Expiry: time.Now()})
		issueToken(fmt.Sprint("server-signed ", role), cluster.Servers[0].Secrets.SigningKey, auth.Claims{Role: role})
		if role != auth.Operator { // An operator is bound to no meeting, and cannot be removed.
			issueToken(fmt.Sprint("earlier ", role), cluster.AuthorityKey, auth.Claims{Role: role, Meeting: "earlier"})
			issueToken(fmt.Sprint("removed ", role), cluster.AuthorityKey, auth.Claims{Role: role, Subject: "removed"})
		}
	}
	return tokens
}

// The table of roles in docs/operations/threat-model.md, on the ports of a server process.
func TestEveryPortAdmitsOnlyItsRoles(t *testing.T) {
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	tokens, server := issueTokens(t, cluster), cluster.Deployment.Regions[0].Servers[0]
	producer, removal := console.Client{HTTPClient: http.DefaultClient, ServerURL: server.URL, Token: tokens["producer"]}, control.Action{Kind: control.RevokeSubject, Text: "removed"}
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, "console/actions", removal, &removal))
	testutil.WaitUntil(t, "the removal has taken effect", func() bool {
		return !isRequestAdmitted(t, http.MethodPost, server.URL+"/whep", tokens["removed attendee"])
	})
	checkAdmissions := func(target, expectedNames string, isAdmitted func(token string) bool) {
		for name, token := range tokens {
			if actual, expected := isAdmitted(token), slices.Contains(strings.Split(expectedNames, ", "), name); actual != expected {
				t.Errorf("admission of the %s token to %s is %t, expected %t", name, target, actual, expected)
			}
		}
	}
	for address, expectedNames := range map[netip.AddrPort]string{server.IngestAddress: "speaker, producer", server.CellAddresses[0]: "attendee, speaker, producer"} {
		for _, endpoint := range []node.Endpoint{{Address: address}, {Address: address, IsStream: true}} {
			checkAdmissions(fmt.Sprint(endpoint), expectedNames, func(token string) bool { return isSessionAdmitted(t, cluster, endpoint, token) })
		}
	}
	for target, expectedNames := range map[string]string{
		"GET /api/meeting":                        "attendee, speaker, producer, operator, removed attendee, removed speaker, removed producer",
		"GET /api/events":                         "attendee, producer",
		"POST /whep":                              "attendee, producer",
		"GET /api/console/statistics":             "producer, operator",
		"GET /api/console/report":                 "producer, operator",
		"GET /api/console/report?meeting=earlier": "operator",
		"POST /api/console/actions":               "producer",
		"POST /api/rehearsal/join":                "rehearsal",
		"POST /api/peer/1/status":                 "",
		"GET /api/recordings/q1":                  "producer, operator",
		"GET /api/recordings/q1/segment":          "producer, operator",
		"GET /api/recordings/earlier":             "operator",
		"DELETE /api/recordings/earlier":          "operator",
	} {
		method, path, _ := strings.Cut(target, " ")
		checkAdmissions(target, expectedNames, func(token string) bool { return isRequestAdmitted(t, method, server.URL+path, token) })
	}
	delete(tokens, "operator") // It would stop the server.
	checkAdmissions("the drain", "", func(token string) bool {
		return isRequestAdmitted(t, http.MethodPost, server.URL+"/api/console/drain", token)
	})
}
