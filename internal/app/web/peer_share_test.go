package web_test

import (
	"bufio"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// isolatedAgent has received an hour of media from peers, and loses them after its sixth state.
type isolatedAgent struct {
	*fixture
	stateCount int
}

func (agent *isolatedAgent) GetState() web.AttendeeState {
	agent.stateCount++
	if agent.stateCount <= 6 {
		agent.state.PeerBytes += 50_000
	} else {
		agent.state.ServerBytes += 50_000
	}
	return agent.state
}

func TestShareFromColleaguesIsCurrent(t *testing.T) {
	t.Parallel()
	agent := &isolatedAgent{fixture: newFixture(t)}
	token := issueToken(t, agent.cluster, auth.Attendee, nil)
	agent.state = web.AttendeeState{Token: token, PeerBytes: 900_000_000}
	webRTC, err := gateway.Open(gateway.Config{IsLocalOnly: true, ReadClock: native.ReadClock, Logger: slog.New(slog.DiscardHandler)})
	testutil.CheckNoError(t, err)
	defer webRTC.Close()
	server := httptest.NewServer(web.NewAttendeeSite(agent, webRTC, &web.AgentPlayer{}))
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/api/events", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Client{Timeout: 20 * time.Second}).Do(request)
	testutil.CheckNoError(t, err)
	defer response.Body.Close()
	scanner := bufio.NewScanner(response.Body)
	for _, expected := range []string{`"peer_share":1}`, `"peer_share":0}`} {
		for !strings.Contains(scanner.Text(), expected) {
			if !scanner.Scan() {
				t.Fatalf("the stream ended with error %v, expected an event with %s", scanner.Err(), expected)
			}
		}
	}
}
