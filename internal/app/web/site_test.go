package web_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/pagepeer/rewindcommand"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/subnet"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	agentHost   = "127.0.0.1:7390"
	viewerOffer = "v=0\r\no=- 1 2 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE 0\r\na=fingerprint:sha-256 00\r\na=ice-ufrag:abcd\r\na=ice-pwd:abcdabcdabcdabcdabcdabcd\r\n" +
		"m=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=mid:0\r\na=recvonly\r\na=rtpmap:111 opus/48000/2\r\n"
)

// fixture holds the three sites of one deployment, and is the attendee site's agent.
type fixture struct {
	t         *testing.T
	cluster   *config.Cluster
	sites     map[string]http.Handler
	snapshot  atomic.Pointer[control.Snapshot]
	state     web.AttendeeState
	joinCount int
	hasBudget bool
	// debitedSubjects are the arguments of DebitAdmissionCheck.
	debitedSubjects []string
	// missedSnapshot is the state that the server learns when it resumes.
	missedSnapshot atomic.Pointer[control.Snapshot]
}

func newCluster(t *testing.T) *config.Cluster {
	cluster, err := config.NewClusterForHosts(t.Context(), config.HostList{Meeting: "q3", Regions: []string{"europe=127.0.0.1", "india=127.0.0.2"}, CellCount: 1, UDPPort: 7400})
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func newFixture(t *testing.T) *fixture {
	test := &fixture{t: t, cluster: newCluster(t)}
	test.snapshot.Store(control.NewSnapshot("q3", true))
	webRTC, err := gateway.Open(gateway.Config{IsLocalOnly: true, ReadClock: native.ReadClock, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(webRTC.Close)
	subnets, err := subnet.Read("subnets.csv", strings.NewReader("subnet,site,region,peering\n10.1.0.0/16,Pune,india,on\n"), []string{"europe", "india"})
	if err != nil {
		t.Fatal(err)
	}
	serverMux := http.NewServeMux()
	web.MountServerSite(serverMux, web.ServerSiteConfig{
		ListAlternativeServerURLs: func() []string { return nil },
		DebitAdmissionCheck:       func(subject string) { test.debitedSubjects = append(test.debitedSubjects, subject) },
		IsResuming: func() bool {
			missed := test.missedSnapshot.Swap(nil)
			if missed != nil {
				test.snapshot.Store(missed)
			}
			return missed != nil
		},
		HasJustResumed: func() bool { return false },
		IsIsolated:     func() bool { return false },
		Deployment:     test.cluster.Deployment, GetSubnets: func() *subnet.Map { return subnets }, Gateway: webRTC, GetControl: test.snapshot.Load,
		GetRegions: func() []deployment.Region { return test.cluster.Deployment.Regions },
		GetTitle:   func() string { return "" },
		AddViewer: func(auth.Claims, netip.Addr, *gateway.Viewer) (gateway.Subscription, error) {
			if test.hasBudget {
				return gateway.Subscription{Cancel: func() {}}, nil
			}
			return gateway.Subscription{}, &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "no budget", RetryAfter: 2500 * time.Millisecond}
		},
	})
	test.sites = map[string]http.Handler{
		"server":   serverMux,
		"attendee": web.NewAttendeeSite(test, webRTC, &web.AgentPlayer{}),
		"speaker": web.NewSpeakerSite(web.SpeakerSiteConfig{
			GetServerTime: test.GetServerTime,
			Deployment:    test.cluster.Deployment, Speaker: 1, Gateway: webRTC, Monitor: &gateway.Fanout{}, ReadClock: native.ReadClock,
			PublishFrame: func(media.Frame) {}, GetStatus: func() speaker.Status { return speaker.Status{} },
		}),
	}
	return test
}

func (test *fixture) GetDeployment(context.Context) (*config.Deployment, error) {
	return test.cluster.Deployment, nil
}

func (test *fixture) GetServerTime(context.Context) time.Time { return time.Now() }

func (test *fixture) Join(_ context.Context, token, _ string) error {
	test.state.Token = token
	test.joinCount++
	return nil
}

func (test *fixture) HoldMeeting() func()                 { return func() {} }
func (test *fixture) GetState() web.AttendeeState         { return test.state }
func (*fixture) ApplyRewindCommand(rewindcommand.Command) {}

func (test *fixture) SetLanguage(language media.Language) { test.state.Language = language }

func (test *fixture) SetUploadLimit(limit config.UploadLimit) { test.state.UploadLimit = limit }

// issueToken signs the claims of a valid token of role, after change.
func issueToken(t *testing.T, cluster *config.Cluster, role auth.Role, change func(*auth.Claims)) string {
	claims := auth.Claims{Meeting: "q3", Subject: role.String(), Role: role, Expiry: time.Now().Add(time.Hour)}
	if role == auth.Speaker {
		claims.Speaker = 1
	}
	if change != nil {
		change(&claims)
	}
	token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

// sendRequest serves route, such as "POST /whep". An event stream ends after its first event.
func (test *fixture) sendRequest(site, route, token, body string, change func(*http.Request)) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(route, " ")
	ctx, cancel := context.WithCancel(test.t.Context())
	defer cancel()
	if path == "/api/events" {
		cancel()
	}
	request := httptest.NewRequestWithContext(ctx, method, "http://"+agentHost+path, strings.NewReader(body))
	request.RemoteAddr = "127.0.0.1:50000"
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/sdp")
	if change != nil {
		change(request)
	}
	recorder := httptest.NewRecorder()
	test.sites[site].ServeHTTP(recorder, request)
	return recorder
}

func TestEveryEndpointEnforcesRolesAndTokens(t *testing.T) {
	const viewers, speakers = "attendee producer", "speaker"
	test := newFixture(t)
	for _, endpoint := range []struct{ site, route, admittedRoles string }{
		{"server", "GET /api/meeting", viewers + " speaker operator"}, {"server", "GET /api/events", viewers}, {"server", "POST /whep", viewers},
		{"attendee", "GET /api/meeting", viewers}, {"attendee", "POST /api/join", viewers}, {"attendee", "POST /api/speak", speakers}, {"attendee", "POST /api/sharing", viewers},
		{"attendee", "GET /api/events", viewers}, {"attendee", "GET /api/traffic", viewers}, {"attendee", "POST /whep", viewers},
		{"speaker", "GET /api/meeting", speakers}, {"speaker", "GET /api/state", speakers}, {"speaker", "GET /api/events", speakers},
		{"speaker", "POST /whip", speakers}, {"speaker", "POST /whep", speakers},
	} {
		checkToken := func(description, token string, isAdmitted bool) {
			test.state.Token = token
			// An admitted POST goes on to fail on its empty body.
			code := test.sendRequest(endpoint.site, endpoint.route, token, "", nil).Code
			if isAdmitted && code != 200 && code != 400 || !isAdmitted && code != 401 && code != 403 {
				t.Errorf("%s %s with %s returned %d, expected admitted = %t", endpoint.site, endpoint.route, description, code, isAdmitted)
			}
		}
		checkToken("no token", "", false)
		for role := auth.Attendee; role <= auth.Operator; role++ {
			checkToken("role "+role.String(), issueToken(t, test.cluster, role, nil), strings.Contains(endpoint.admittedRoles, role.String()))
			checkToken("an expired token", issueToken(t, test.cluster, role, func(claims *auth.Claims) { claims.Expiry = time.Now().Add(-time.Second) }), false)
			isForAllMeetings := role == auth.Operator && strings.Contains(endpoint.admittedRoles, role.String())
			checkToken("another meeting's token", issueToken(t, test.cluster, role, func(claims *auth.Claims) { claims.Meeting = "q2" }), isForAllMeetings)
			checkToken("another deployment's token", issueToken(t, newCluster(t), role, nil), false)
		}
		if endpoint.site == "speaker" {
			checkToken("another speaker's token", issueToken(t, test.cluster, auth.Speaker, func(claims *auth.Claims) { claims.Speaker = 2 }), false)
		}
	}
}

func TestAgentsServeOnlyThisMachineAndTheirOwnPages(t *testing.T) {
	test := newFixture(t)
	setHeaders := func(pairs ...string) func(*http.Request) {
		return func(request *http.Request) {
			for index := 0; index < len(pairs); index += 2 {
				request.Header.Set(pairs[index], pairs[index+1])
			}
		}
	}
	for site, role := range map[string]auth.Role{"attendee": auth.Attendee, "speaker": auth.Speaker} {
		for _, testCase := range []struct {
			name, route    string
			change         func(*http.Request)
			expectedStatus int
		}{
			{"own page", "GET /api/meeting", setHeaders("Origin", "http://"+agentHost, "Sec-Fetch-Site", "same-origin"), 200},
			{"localhost", "GET /api/meeting", func(request *http.Request) { request.Host = "localhost:7390" }, 200},
			{"navigation from a link", "GET /", setHeaders("Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"), 200},
			{"another machine", "GET /", func(request *http.Request) { request.RemoteAddr = "192.0.2.7:50000" }, 403},
			{"rebound host name", "GET /", func(request *http.Request) { request.Host = "127.0.0.1.example.com:7390" }, 421},
			{"another origin", "GET /api/meeting", setHeaders("Origin", "https://example.com"), 403},
			{"another local port", "POST /whep", setHeaders("Origin", "http://127.0.0.1:8000"), 403},
			{"preflight of another origin", "OPTIONS /whep", setHeaders("Origin", "https://example.com"), 403},
			{"frame in another site", "GET /hello", setHeaders("Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "iframe"), 403},
			{"image in another site", "GET /assets/logo.svg", setHeaders("Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "image"), 403},
		} {
			if code := test.sendRequest(site, testCase.route, issueToken(t, test.cluster, role, nil), "", testCase.change).Code; code != testCase.expectedStatus {
				t.Errorf("%s agent, %s: status is %d, expected %d", site, testCase.name, code, testCase.expectedStatus)
			}
		}
	}
}

func TestNewerLinkTakesTheAgentAndAnOlderPageCannotTakeItBack(t *testing.T) {
	test := newFixture(t)
	older, newer := issueToken(t, test.cluster, auth.Attendee, nil), issueToken(t, test.cluster, auth.Producer, nil)
	for index, step := range []struct {
		token, body                       string
		expectedStatus, expectedJoinCount int
	}{{older, "{}", 200, 1}, {older, "{}", 200, 1}, {newer, "{}", 200, 2}, {older, `{"is_reconnect": true}`, 409, 2}} {
		if code := test.sendRequest("attendee", "POST /api/join", step.token, step.body, nil).Code; code != step.expectedStatus || test.joinCount != step.expectedJoinCount {
			t.Errorf("step %d: status is %d after %d joins, expected %d after %d", index, code, test.joinCount, step.expectedStatus, step.expectedJoinCount)
		}
	}
}

func TestRegionComesFromTheTokenAndThenTheSubnetMap(t *testing.T) {
	test := newFixture(t)
	for _, testCase := range []struct{ tokenRegion, address, expected string }{
		{"", "10.2.0.1:1", ""}, {"", "10.1.0.1:1", "india"}, {"Europe", "10.1.0.1:1", "europe"},
	} {
		token := issueToken(t, test.cluster, auth.Attendee, func(claims *auth.Claims) { claims.Region = testCase.tokenRegion })
		response := test.sendRequest("server", "GET /api/meeting", token, "", func(request *http.Request) { request.RemoteAddr = testCase.address })
		var meeting struct{ Region string }
		if err := json.Unmarshal(response.Body.Bytes(), &meeting); err != nil || response.Code != http.StatusOK || meeting.Region != testCase.expected {
			t.Errorf("%+v: response is %d %s", testCase, response.Code, response.Body)
		}
	}
}

func TestRefusedViewerGetsARetryHint(t *testing.T) {
	test := newFixture(t)
	response := test.sendRequest("server", "POST /whep", issueToken(t, test.cluster, auth.Attendee, nil), viewerOffer, nil)
	if response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") != "3" || !strings.Contains(response.Body.String(), "no budget") {
		t.Errorf("response is %d %v %s, expected 503 with the reason and Retry-After rounded up to 3", response.Code, response.Header(), response.Body)
	}
}

func TestOneLinkHasALimitedNumberOfSessions(t *testing.T) {
	test := newFixture(t)
	test.hasBudget = true
	token := issueToken(t, test.cluster, auth.Attendee, nil)
	var sessionURL string
	for index, expected := range []int{201, 201, 201, 429} {
		response := test.sendRequest("server", "POST /whep", token, viewerOffer, nil)
		if sessionURL = cmp.Or(response.Header().Get("Location"), sessionURL); response.Code != expected {
			t.Fatalf("session %d: response is %d %s, expected %d", index, response.Code, response.Body, expected)
		}
	}
	if code := test.sendRequest("server", "POST /whep", issueToken(t, test.cluster, auth.Producer, nil), viewerOffer, nil).Code; code != http.StatusCreated {
		t.Errorf("another participant's status is %d, expected 201", code)
	}
	test.sendRequest("server", "DELETE "+sessionURL, token, "", nil)
	testutil.WaitUntil(t, "a deleted session makes room", func() bool {
		return test.sendRequest("server", "POST /whep", token, viewerOffer, nil).Code == http.StatusCreated
	})
}

func TestEventStreamFollowsTheMeetingAndEndsForARemovedViewer(t *testing.T) {
	test := newFixture(t)
	server := httptest.NewServer(test.sites["server"])
	defer server.Close()
	token := issueToken(t, test.cluster, auth.Attendee, nil)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/api/events", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Timeout: 30 * time.Second}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	test.snapshot.Store(control.NewSnapshot("q3", true, control.Action{Kind: control.SetBanner, Text: "line\n\ndata: two"}))
	scanner := bufio.NewScanner(response.Body)
	for !strings.Contains(scanner.Text(), `"banner":"line\n\ndata: two"`) {
		if !scanner.Scan() {
			t.Fatalf("the stream ended with error %v, expected an event with the banner on one line", scanner.Err())
		}
	}
	test.snapshot.Store(control.NewSnapshot("q3", true, control.Action{Kind: control.RevokeSubject, Text: "attendee"}))
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		t.Errorf("the stream failed with %v, expected it to end", err)
	}
	for _, route := range []string{"GET /api/events", "POST /whep"} {
		if code := test.sendRequest("server", route, token, viewerOffer, nil).Code; code != http.StatusForbidden {
			t.Errorf("%s returned %d for a removed viewer, expected 403", route, code)
		}
	}
}

func (test *fixture) StartSpeaker(context.Context, string, string) (string, error) {
	return "http://127.0.0.1:7391", nil
}

func TestMeetingResponseNamesARevocationAndTheEnd(t *testing.T) {
	test := newFixture(t)
	token := issueToken(t, test.cluster, auth.Attendee, func(*auth.Claims) {})
	for expected, action := range map[string]control.Action{
		`"refusal":"a producer has removed`: {Kind: control.RevokeSubject, Text: "attendee"}, `"has_ended":true`: {Kind: control.EndMeeting},
	} {
		for index, snapshot := range []*control.Snapshot{control.NewSnapshot("q3", true), control.NewSnapshot("q3", true, action)} {
			test.snapshot.Store(snapshot)
			if body := test.sendRequest("server", "GET /api/meeting", token, "", nil).Body.String(); strings.Contains(body, expected) != (index == 1) {
				t.Errorf("response %d is %s, expected %s only in response 1", index, body, expected)
			}
		}
	}
}
