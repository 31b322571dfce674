package daemon_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// joinDetector is the output of a relay's log.
type joinDetector struct{ hasJoined atomic.Bool }

func (detector *joinDetector) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "relay joined") {
		detector.hasJoined.Store(true)
	}
	return len(line), nil
}

// runRelayUntilJoined runs a relay until it has joined, and each of checks has returned.
func runRelayUntilJoined(t *testing.T, agent config.Agent, token string, checks ...func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	detector, result := new(joinDetector), make(chan error)
	go func() {
		result <- daemon.RunOfficeRelay(ctx, agent, token, 1e9, slog.New(slog.NewTextHandler(detector, nil)))
	}()
	defer func() {
		cancel()
		testutil.CheckNoError(t, <-result)
	}()
	testutil.WaitUntil(t, "the relay has joined", detector.hasJoined.Load)
	for _, check := range checks {
		check()
	}
}

// startRelayCluster starts the servers and the only server that the relay is given, which publishes the deployment after editAnswer.
func startRelayCluster(t *testing.T, editAnswer func(answer *config.Deployment)) (given *httptest.Server, agent config.Agent, token string) {
	t.Helper()
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	cluster := writeCluster(t, nil, "europe")
	cluster.startServers(t)
	answer := *cluster.Deployment
	editAnswer(&answer)
	published, err := answer.Encode()
	testutil.CheckNoError(t, err)
	given = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(published) }))
	t.Cleanup(given.Close)
	token, err = auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{Role: auth.Relay, Subject: "berlin", Expiry: time.Now().Add(time.Hour)})
	testutil.CheckNoError(t, err)
	cluster.Agent.Servers = []string{given.URL}
	return given, cluster.GetAgentConfig(), token
}

func TestRelayJoinsWhileItsGivenServerPublishesAnEarlierMeeting(t *testing.T) {
	_, agent, token := startRelayCluster(t, func(answer *config.Deployment) { answer.Meeting = "earlier" })
	runRelayUntilJoined(t, agent, token)
}

func TestRestartedRelayJoinsWhileItsGivenServerIsDown(t *testing.T) {
	given, agent, token := startRelayCluster(t, func(*config.Deployment) {})
	runRelayUntilJoined(t, agent, token)
	given.Close()
	runRelayUntilJoined(t, agent, token)
}

func TestRelayStoresAServerThatItLearnsAfterItsJoin(t *testing.T) {
	var addedURL string
	_, agent, token := startRelayCluster(t, func(answer *config.Deployment) {
		answer.Regions = slices.Clone(answer.Regions)
		region := &answer.Regions[0]
		addedURL, region.Servers = region.Servers[1].URL, region.Servers[:1]
	})
	profile, err := os.UserConfigDir()
	testutil.CheckNoError(t, err)
	runRelayUntilJoined(t, agent, token, func() {
		testutil.WaitUntil(t, "the relay has stored "+addedURL, func() bool {
			paths, _ := filepath.Glob(filepath.Join(profile, "meshrelay", "relay", "servers-*.txt"))
			return slices.ContainsFunc(paths, func(path string) bool {
				data, _ := os.ReadFile(path)
				return slices.Contains(strings.Fields(string(data)), addedURL)
			})
		})
	})
}

func TestRelayJoinsWhileItsGivenServerLacksTheKeyOfItsToken(t *testing.T) {
	_, agent, token := startRelayCluster(t, func(answer *config.Deployment) {
		answer.AuthorityKey = slices.Clone(answer.AuthorityKey)
		answer.AuthorityKey[0]++
	})
	runRelayUntilJoined(t, agent, token)
}
