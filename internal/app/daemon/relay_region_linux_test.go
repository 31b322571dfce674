package daemon_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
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

// startRelayInFarRegion returns once a relay has joined the region far. The region near answers once isNearRegionUp is set.
// editCluster may be nil.
func startRelayInFarRegion(t *testing.T, isNearRegionUp *atomic.Bool, editCluster func(*testCluster)) *regionDetector {
	t.Helper()
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	near := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isNearRegionUp.Load() || request.URL.Path != "/api/meeting" {
			panic(http.ErrAbortHandler)
		}
		_, _ = writer.Write([]byte("{}")) // It answers before the other region, which needs a TLS handshake.
	}))
	t.Cleanup(near.Close)
	cluster := writeCluster(t, func(cluster *testCluster) {
		for index, server := range cluster.Deployment.Regions[1].IterateServers() {
			address, err := url.Parse(near.URL)
			testutil.CheckNoError(t, err)
			server.URL = "http://" + []string{"127.0.0.1", "localhost"}[index] + ":" + address.Port()
		}
		if editCluster != nil {
			editCluster(cluster)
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
	t.Cleanup(func() {
		cancel()
		testutil.CheckNoError(t, <-result)
	})
	testutil.WaitUntil(t, "the relay has joined the far region", func() bool { return detector.hasJoined.Load() && detector.region.Load() == "far" })
	return detector
}

func TestIdleRelayMovesToTheRegionThatWasDownAtItsStart(t *testing.T) {
	var isNearRegionUp atomic.Bool
	detector := startRelayInFarRegion(t, &isNearRegionUp, nil)
	isNearRegionUp.Store(true)
	testutil.WaitUntil(t, "the relay has started in the near region", func() bool { return detector.region.Load() == "near" })
}

// A relay that plays from a fallback region is joined while the servers of its own region answer no request.
func TestIdleRelayStaysInItsRegionWhileThatDoesNotAnswer(t *testing.T) {
	var isNearRegionUp atomic.Bool
	var abortedRequestCount atomic.Int32
	detector := startRelayInFarRegion(t, &isNearRegionUp, func(cluster *testCluster) {
		for index, server := range cluster.Deployment.Regions[0].IterateServers() {
			target, err := url.Parse(server.URL)
			testutil.CheckNoError(t, err)
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if isNearRegionUp.Load() && request.URL.Path == "/api/meeting" {
					abortedRequestCount.Add(1)
					panic(http.ErrAbortHandler)
				}
				forwarder := httputil.NewSingleHostReverseProxy(target)
				forwarder.Transport = cluster.client.Transport
				forwarder.ServeHTTP(writer, request)
			}))
			t.Cleanup(proxy.Close)
			server.URL, cluster.Servers[index].Listen.HTTP = proxy.URL, target.Host
		}
	})
	isNearRegionUp.Store(true)
	// One probe sends at most two requests to each of the two servers, since an aborted one on a reused connection is repeated.
	testutil.WaitUntil(t, "the relay has moved or probed twice", func() bool { return abortedRequestCount.Load() > 4 || detector.region.Load() != "far" })
	if region := detector.region.Load(); region != "far" {
		t.Errorf("relay's region is %v, expected far", region)
	}
}
