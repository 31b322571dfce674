package systemtest_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestUnchangedReloadDoesNotAdvanceAKeyReplacement(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	server := startRegionServers(t, meeting, cluster, 0, "q1")[0]
	for _, name := range []string{"far-1", "far-2"} {
		runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, name)
	}
	expected, err := config.FetchDeployment(t.Context(), http.DefaultClient, filepath.Join(meeting.directory, config.DeploymentFileName))
	testutil.CheckNoError(t, err)
	reloadServers(t, "take effect one server at a time", server)
	testutil.WaitUntil(t, "lab-1 publishes the first new key", func() bool {
		published, err := config.FetchDeployment(t.Context(), http.DefaultClient, expected.GetServerURLs()[0])
		return err == nil && len(expected.ListRekeyedServers(published)) == 1
	})
	reloadServers(t, `"needs_reopening":false`, server)
}

func TestRekeyedServerDoesNotDelayTheReopeningOfItsSibling(t *testing.T) {
	t.Parallel()
	const maxDelay = 20 * time.Second // A server that is not ready otherwise holds the lock for 30 s.
	checkKeyMismatchDuration(t, maxDelay)
}

func TestKeyReplacementKeepsTheLinkOfTwoServers(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "n-admin6")
	checkKeyMismatchDuration(t, time.Second)
}

// checkKeyMismatchDuration expects lab-1 to accept the new key of lab-2 at most maxDelay after lab-2 uses it. They have no link meanwhile.
func checkKeyMismatchDuration(t *testing.T, maxDelay time.Duration) {
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers := startServers(t, meeting, cluster)
	meeting.startSpeaker(t, nil)
	servers[1].waitForLog(t, "speaker connected")
	runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "lab-2")
	reloadServers(t, `"needs_reopening":true`, servers...)
	var reopeningTimes []time.Time
	for _, server := range servers {
		testutil.WaitUntil(t, "the server has reopened", func() bool { return len(server.listLogTimes(t, "server started")) == 2 })
		reopeningTimes = append(reopeningTimes, server.listLogTimes(t, "server started")[1])
	}
	if delay := reopeningTimes[0].Sub(reopeningTimes[1]); delay > maxDelay {
		t.Errorf("lab-1 reopened %v after lab-2, expected at most %v", delay, maxDelay)
	}
}

func TestLaterReloadDoesNotReplaceThePendingKeyStep(t *testing.T) {
	t.Parallel()
	checkKeyOrder(t, false)
}

func TestServerThatMissedAReloadKeepsTheKeyOrder(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "n-admin6")
	checkKeyOrder(t, true)
}

// checkKeyOrder replaces the keys of lab-3 and then lab-2, and expects lab-1 to publish that of lab-3 first.
func checkKeyOrder(t *testing.T, missesFirstReload bool) {
	meeting, cluster := writeLoopbackMeeting(t, 3)
	serverURLs := cluster.Deployment.GetServerURLs()
	startMockSibling(t, serverURLs[1], func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Meshrelay-Reopening", "true") })
	server := meeting.startServer(t, nil, 0)
	server.waitForLog(t, "server started")
	for index, name := range []string{"lab-3", "lab-2"} {
		runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, name)
		if index > 0 || !missesFirstReload {
			reloadServers(t, "configuration reloaded", server)
		}
	}
	if !missesFirstReload {
		expectText(t, "the log", server.readLog(t), `(?s)"needs_reopening":true.*"needs_reopening":false`)
	}
	testutil.WaitUntil(t, "lab-1 publishes a new key", func() bool { return countNewKeys(t, cluster) > 0 })
	published, err := config.FetchDeployment(t.Context(), http.DefaultClient, serverURLs[0])
	testutil.CheckNoError(t, err)
	if ids := cluster.Deployment.ListRekeyedServers(published); len(ids) != 1 || ids[0].Index != 2 {
		t.Errorf("lab-1 publishes new keys for %v, expected one for lab-3", ids)
	}
}

// lab-2 may have reopened with its first new key before the second reload, so lab-1 must take that step too.
func TestSecondReplacementOfAKeyKeepsThePendingKeyStep(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	serverURLs := cluster.Deployment.GetServerURLs()
	var isLockReleased atomic.Bool
	startMockSibling(t, serverURLs[1], func(writer http.ResponseWriter, _ *http.Request) {
		if !isLockReleased.Load() {
			writer.Header().Set("Meshrelay-Reopening", "true")
		}
	})
	server := meeting.startServer(t, nil, 0)
	server.waitForLog(t, "server started")
	var deployments []*config.Deployment
	for range 2 {
		runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "lab-2")
		replaced, err := config.LoadDeployment(filepath.Join(meeting.directory, config.DeploymentFileName))
		testutil.CheckNoError(t, err)
		deployments = append(deployments, replaced)
		reloadServers(t, "configuration reloaded", server)
	}
	isLockReleased.Store(true)
	testutil.WaitUntil(t, "lab-1 has reopened", func() bool { return len(server.listLogTimes(t, "server started")) >= 2 })
	published, err := config.FetchDeployment(t.Context(), http.DefaultClient, serverURLs[0])
	testutil.CheckNoError(t, err)
	if ids := deployments[0].ListRekeyedServers(published); len(ids) != 0 {
		t.Errorf("after its first step lab-1 publishes other keys for %v, expected the keys of the first reload", ids)
	}
}

func TestKeyReplacementWaitsForThePreviousOne(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers := startServers(t, meeting, cluster)
	killProcesses(t, servers[1])
	server := servers[0]
	for _, name := range []string{"lab-2", "lab-1"} {
		runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, name)
		reloadServers(t, "configuration reloaded", server)
		testutil.WaitUntil(t, "lab-1 has reopened", func() bool { return len(server.listLogTimes(t, "server started")) >= 2 })
	}
	expectText(t, "the log", server.readLog(t), `(?s)"needs_reopening":true.*"needs_reopening":false`)
	testutil.WaitUntil(t, "lab-1 has reopened twice", func() bool { return len(server.listLogTimes(t, "server started")) == 3 })
	if newKeyCount := countNewKeys(t, cluster); newKeyCount != 2 {
		t.Errorf("lab-1 publishes %d new keys, expected 2", newKeyCount)
	}
}

func startMockSibling(t *testing.T, serverURL string, handler http.HandlerFunc) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", strings.TrimPrefix(serverURL, "http://"))
	testutil.CheckNoError(t, err)
	sibling := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: testutil.Timeout}}
	sibling.Start()
	t.Cleanup(sibling.Close)
}

func TestServerPublishesTheKeyOfASiblingBeforeItReopens(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	serverURLs := cluster.Deployment.GetServerURLs()
	// The mock of lab-2 holds the lock on reopening for the whole test.
	startMockSibling(t, serverURLs[1], func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Meshrelay-Reopening", "true") })
	server := meeting.startServer(t, nil, 0)
	server.waitForLog(t, "server started")
	runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "lab-2")
	reloadServers(t, `"needs_reopening":true`, server)
	testutil.WaitUntil(t, "lab-1 publishes the new key", func() bool {
		published, err := config.FetchDeployment(t.Context(), http.DefaultClient, serverURLs[0])
		return err == nil && len(cluster.Deployment.ListRekeyedServers(published)) == 1
	})
}

// countNewKeys returns for how many servers lab-1 publishes another key than cluster has.
func countNewKeys(t *testing.T, cluster *config.Cluster) int {
	t.Helper()
	published, err := config.FetchDeployment(t.Context(), http.DefaultClient, cluster.Deployment.GetServerURLs()[0])
	testutil.CheckNoError(t, err)
	return len(cluster.Deployment.ListRekeyedServers(published))
}

func TestRestartedServerPublishesTheKeysThatItsSiblingsUse(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serverCount, expectedNewKeyCount int
		hasReloaded                      bool
	}{
		"confirmed by a second sibling": {serverCount: 3, expectedNewKeyCount: 1},
		"confirmed by the stored step":  {serverCount: 2, expectedNewKeyCount: 1, hasReloaded: true},
		"claimed only by the owner":     {serverCount: 2, expectedNewKeyCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackMeeting(t, test.serverCount)
			oldDeployment, err := cluster.Deployment.Encode()
			testutil.CheckNoError(t, err)
			var hasCompletedSteps atomic.Bool
			for _, serverURL := range cluster.Deployment.GetServerURLs()[1:] {
				startMockSibling(t, serverURL, func(writer http.ResponseWriter, request *http.Request) {
					switch {
					case request.URL.Path != config.DeploymentPath:
						writer.Header().Set("Meshrelay-Reopening", "true") // lab-1 takes no step.
						http.NotFound(writer, request)
					case hasCompletedSteps.Load():
						http.ServeFile(writer, request, filepath.Join(meeting.directory, config.DeploymentFileName))
					default:
						_, _ = writer.Write(oldDeployment)
					}
				})
			}
			server := meeting.startServer(t, nil, 0)
			server.waitForLog(t, "server started")
			for _, configured := range cluster.Servers {
				runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, configured.Name)
			}
			if test.hasReloaded {
				reloadServers(t, "take effect one server at a time", server)
			}
			server.sendTermination(t)
			server.expectExit(t, 0, "")
			server = meeting.startServer(t, nil, 0)
			server.waitForLog(t, "server started")
			server.waitForLog(t, "the region uses other server keys")
			if newKeyCount := countNewKeys(t, cluster); newKeyCount != test.expectedNewKeyCount {
				t.Fatalf("lab-1 publishes %d new keys, expected %d", newKeyCount, test.expectedNewKeyCount)
			}
			hasCompletedSteps.Store(true)
			testutil.WaitUntil(t, "lab-1 publishes all new keys", func() bool { return countNewKeys(t, cluster) == test.serverCount })
		})
	}
}

func TestRestartWithANewKeyInARegionOfTwoCostsNoAudio(t *testing.T) {
	knownbug.ExpectIntermittentFailure(t, "n-routes7")
	hasStalled := testutil.WatchForStall(t)
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers := startServers(t, meeting, cluster)
	meeting.startSpeaker(t, nil)
	attendee := meeting.startAttendee(t, nil)
	attendee.waitForPlayout(t)
	runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "lab-1")
	servers[0].sendTermination(t)
	servers[0].expectExit(t, 0, "")
	meeting.startServer(t, nil, 0).waitForLog(t, "server started")
	reloadServers(t, `"needs_reopening":true`, servers[1])
	for index := range servers {
		waitForReadiness(t, cluster, index, http.StatusOK)
	}
	attendee.waitForPlayout(t)
	attendee.checkNoAudioLoss(t, hasStalled)
}
