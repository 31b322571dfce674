package daemon_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// regionDetector is the output of a relay's log. region is that of its latest machine.
type regionDetector struct {
	joinDetector
	region atomic.Value
}

func (detector *regionDetector) Write(line []byte) (int, error) {
	if _, rest, isFound := strings.Cut(string(line), " region="); isFound && strings.Contains(string(line), "attendee started") {
		detector.region.Store(strings.Fields(rest)[0])
	}
	return detector.joinDetector.Write(line)
}

func TestIdleRelayMovesToTheRegionThatWasDownAtItsStart(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	var isNearRegionUp atomic.Bool
	near := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isNearRegionUp.Load() || request.URL.Path != "/api/meeting" {
			panic(http.ErrAbortHandler)
		}
		_, _ = writer.Write([]byte("{}")) // It answers before the other region, which needs a TLS handshake.
	}))
	defer near.Close()
	cluster := writeCluster(t, func(cluster *testCluster) {
		for index, server := range cluster.Deployment.Regions[1].IterateServers() {
			address, err := url.Parse(near.URL)
			testutil.CheckNoError(t, err)
			server.URL = "http://" + []string{"127.0.0.1", "localhost"}[index] + ":" + address.Port()
		}
	}, "far", "near")
	cluster.startServers(t)
	token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{Role: auth.Relay, Subject: "berlin", Expiry: time.Now().Add(time.Hour)})
	testutil.CheckNoError(t, err)
	cluster.Agent.Servers = []string{cluster.getURL(0)}
	ctx, cancel := context.WithCancel(t.Context())
	detector, result := new(regionDetector), make(chan error)
	go func() {
		result <- daemon.RunOfficeRelay(ctx, cluster.GetAgentConfig(), token, 1e9, slog.New(slog.NewTextHandler(detector, nil)))
	}()
	testutil.WaitUntil(t, "the relay has joined the far region", func() bool { return detector.hasJoined.Load() && detector.region.Load() == "far" })
	isNearRegionUp.Store(true)
	testutil.WaitUntil(t, "the relay has started in the near region", func() bool { return detector.region.Load() == "near" })
	cancel()
	testutil.CheckNoError(t, <-result)
}
