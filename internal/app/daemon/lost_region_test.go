package daemon_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAgentStartsInTheFallbackRegionWhileItsOwnDropsAllPackets(t *testing.T) {
	t.Parallel()
	const maxJoinDuration = 12 * time.Second // An agent that takes the silence for a queue of handshakes waits over 15 s.
	cluster := writeClusterWithFallback(t, nil, []string{"east=west"}, "west", "east")
	for _, server := range cluster.Deployment.Regions[1].Servers {
		silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", strings.TrimPrefix(server.URL, "https://"))
		testutil.CheckNoError(t, err)
		t.Cleanup(func() { _ = silent.Close() })
	}
	cluster.startServers(t)
	participant, startTime := cluster.resolveParticipant(t, auth.Claims{Subject: "eve", Role: auth.Attendee, Region: "east"}), time.Now()
	agent, err := daemon.StartAttendee(participant, discardLogger)
	testutil.CheckNoError(t, err)
	defer agent.Stop()
	testutil.WaitUntil(t, "the agent has joined", func() bool { return agent.GetStatus().State == attendee.Joined })
	if duration := time.Since(startTime); duration > maxJoinDuration {
		t.Errorf("the agent joined after %v, expected at most %v", duration, maxJoinDuration)
	}
}

func TestAgentPrefersItsAssignedRegionToANearerServerThatCannotTellIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ eastStatus, expectedRegion int }{
		"a distant server assigns one": {http.StatusOK, 1},
		"no server can tell":           {http.StatusServiceUnavailable, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := writeCluster(t, nil, "west", "east")
			var published []byte
			for index, status := range []int{http.StatusConflict, test.eastStatus} {
				server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path == config.DeploymentPath {
						_, _ = writer.Write(published)
						return
					}
					time.Sleep(time.Duration(index) * time.Second)
					writer.WriteHeader(status)
					_, _ = writer.Write([]byte(map[bool]string{true: `{"region": "east"}`, false: `{"detail": "not now"}`}[status == http.StatusOK]))
				}))
				t.Cleanup(server.Close)
				for _, entry := range cluster.Deployment.Regions[index].IterateServers() {
					entry.URL = server.URL
				}
			}
			published, err := cluster.Deployment.Encode()
			testutil.CheckNoError(t, err)
			if region := cluster.resolveParticipant(t, auth.Claims{Subject: "eve", Role: auth.Attendee}).Region; region != test.expectedRegion {
				t.Errorf("the region has the index %d, expected %d", region, test.expectedRegion)
			}
		})
	}
}
