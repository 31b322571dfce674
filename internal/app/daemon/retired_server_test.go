package daemon_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The retired server still publishes its old deployment, its siblings are down, and the other region has the current one.
func TestAttendeeWithOnlyARetiredServerLearnsOfThatFromAnotherRegion(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe", "america")
	var published [2][]byte
	var fetchCounts [2]atomic.Int64
	for regionIndex := range published {
		servers := cluster.Deployment.Regions[regionIndex].Servers
		for index := range servers {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if regionIndex == 0 && index > 0 {
					writer.WriteHeader(http.StatusBadGateway)
				} else if request.URL.Path == config.DeploymentPath {
					fetchCounts[regionIndex].Add(1)
					_, _ = writer.Write(published[regionIndex])
				}
			}))
			t.Cleanup(server.Close)
			servers[index].URL = server.URL
		}
	}
	var err error
	published[0], err = cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	servers := cluster.Deployment.Regions[0].Servers
	retired := servers[0]
	servers[0], cluster.Deployment.RetiredServers = deployment.Server{IsVacant: true}, []string{retired.Name}
	published[1], err = cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	servers[0], cluster.Deployment.RetiredServers, cluster.Agent.Servers = retired, nil, []string{retired.URL}

	var changes changeCounter
	participant := cluster.resolveParticipant(t, auth.Claims{Subject: "eve", Role: auth.Attendee, Region: "europe"})
	expectedCount := fetchCounts[0].Load() + 2
	agent, err := daemon.StartAttendee(participant, slog.New(slog.NewTextHandler(&changes, nil)))
	testutil.CheckNoError(t, err)
	defer agent.Stop()
	testutil.WaitUntil(t, "the attendee has changed its servers, or asked the retired server twice", func() bool { return changes.Load() > 0 || fetchCounts[0].Load() >= expectedCount })
	if changes.Load() != 1 {
		t.Errorf("the attendee changed its servers %d times, expected 1", changes.Load())
	}
}
