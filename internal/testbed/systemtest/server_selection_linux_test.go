package systemtest_test

import (
	"fmt"
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func waitForUnreachableCount(t *testing.T, meeting *meeting, cluster *config.Cluster, index, expectedCount int) {
	t.Helper()
	client := newConsoleClient(t, meeting, cluster, index, "operator", "olga")
	testutil.WaitUntil(t, fmt.Sprintf("server %d misses %d others", index, expectedCount), func() bool {
		connectivity, err := client.FetchConnectivity(t.Context())
		return err == nil && len(connectivity.UnreachableServers) == expectedCount
	})
}

func TestOperatorCommandsAvoidAPartitionedFirstServer(t *testing.T) {
	if t.Parallel(); !testutil.EnterNetworkNamespace(t) {
		return
	}
	meeting, cluster := writeLoopbackMeeting(t, 3)
	startServers(t, meeting, cluster)
	first := cluster.Deployment.Regions[0].Servers[0]
	link := config.FormatLink(first.URL, newConsoleClient(t, meeting, cluster, 0, "operator", "olga").Token)
	dropPackets(t, fmt.Sprint("udp sport ", first.IngestAddress.Port()), fmt.Sprint("udp dport ", first.IngestAddress.Port()))
	for index, expectedCount := range []int{2, 1, 1} {
		waitForUnreachableCount(t, meeting, cluster, index, expectedCount)
	}

	startProcess(t, nil, "meeting", "end", "q1", link).expectExit(t, 0, "Not confirmed by lab-1")
	startProcess(t, nil, "meeting", "list", link).expectExit(t, 0, "ended (current)")
	startProcess(t, nil, "meeting", "list", link, "--deployment", first.URL).expectExit(t, 0, "from lab-1, which does not reach lab-2, lab-3")
	startProcess(t, nil, "revoke", link, "--operator", "eve").expectExit(t, 0, "revoked on all servers")
	for index := range cluster.Servers {
		checkStatus(t, newConsoleClient(t, meeting, cluster, index, "operator", "eve"), http.MethodGet, "console/session", "", http.StatusForbidden)
	}
}

func TestRevocationReachesBothSidesOfAPartition(t *testing.T) {
	t.Parallel()
	operator, farProducer := startRegionsWithoutBackbone(t)
	startProcess(t, nil, "revoke", config.FormatLink(operator.ServerURL, operator.Token), "--operator", "olga").expectExit(t, 0, "revoked on all servers")
	for _, operator.ServerURL = range []string{operator.ServerURL, farProducer.ServerURL} {
		checkStatus(t, operator, http.MethodGet, "console/session", "", http.StatusForbidden)
	}
}

func TestOperatorCommandsSkipAPausedServerAndUseTheLastSurvivor(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	last := newConsoleClient(t, meeting, cluster, 2, "operator", "olga")
	link := config.FormatLink(last.ServerURL, last.Token)
	suspendServer(t, servers[0])
	waitForUnreachableCount(t, meeting, cluster, 2, 1)
	startProcess(t, nil, "revoke", link, "--operator", "eve").expectExit(t, 1, "not applied by: lab-1;")
	killProcesses(t, servers[1])
	startProcess(t, nil, "meeting", "list", link).expectExit(t, 0, "live (current)")
}

func TestRehearseAvoidsAPartitionedServerOfTheLink(t *testing.T) {
	if t.Parallel(); !testutil.EnterNetworkNamespace(t) {
		return
	}
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers := startServers(t, meeting, cluster)
	port := cluster.Deployment.Regions[0].Servers[0].IngestAddress.Port()
	dropPackets(t, fmt.Sprint("udp sport ", port), fmt.Sprint("udp dport ", port))
	for index, expectedCount := range []int{2, 1, 1} {
		waitForUnreachableCount(t, meeting, cluster, index, expectedCount)
	}
	startRehearseCommand(t, meeting, cluster)
	servers[1].waitForLog(t, "rehearsal requested")
}
