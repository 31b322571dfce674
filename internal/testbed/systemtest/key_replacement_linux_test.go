package systemtest_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

const pendingKeysMessage = "new server keys take effect once the meeting is not live"

func TestNewKeysWaitForTheEndOfALiveMeeting(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serverCount int
		hasRestart  bool
	}{"three servers": {3, false}, "two servers": {2, false}, "restart of one of two": {2, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasStalled := testutil.WatchForStall(t)
			meeting, cluster := writeLoopbackMeeting(t, test.serverCount)
			servers := startServers(t, meeting, cluster)
			meeting.startSpeaker(t, nil)
			attendee := meeting.startAttendee(t, nil)
			attendee.waitForPlayout(t)
			for _, server := range cluster.Servers {
				runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, server.Name)
			}
			reloadServers(t, pendingKeysMessage, servers...)
			if test.hasRestart {
				servers[0].sendTermination(t)
				servers[0].expectExit(t, 0, "")
				servers[0] = meeting.startServer(t, nil, 0)
				servers[0].waitForLog(t, "server started")
			}
			playedCount := attendee.readStatus(t).AudioFrames
			testutil.WaitUntil(t, "the attendee plays on", func() bool { return attendee.readStatus(t).AudioFrames > playedCount+100 })
			attendee.checkNoAudioLoss(t, hasStalled)
			for _, server := range servers {
				if strings.Contains(server.readLog(t), `"needs_reopening":true`) {
					t.Error("a server reopens in the live meeting, expected it to keep its keys")
				}
			}
			_, err := newConsoleClient(t, meeting, cluster, 1, "producer", "ann").SubmitCommand(t.Context(), control.Action{Kind: control.EndMeeting})
			testutil.CheckNoError(t, err)
			for _, server := range servers {
				testutil.WaitUntil(t, "the server has reopened", func() bool { return len(server.listLogTimes(t, "server started")) == 2 })
			}
			for index := range test.serverCount {
				waitForReadiness(t, cluster, index, http.StatusOK)
			}
			testutil.WaitUntil(t, "lab-1 publishes all new keys", func() bool { return countNewKeys(t, cluster) == test.serverCount })
		})
	}
}

func TestRegionOfTwoReconcilesAfterARestartWithNewKeys(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasReloaded, hasLostDisk, hasMissedEnd bool
		expectedNewKeyCount                    int
	}{
		"before the reload":  {},
		"after the reload":   {hasReloaded: true},
		"with an empty disk": {hasReloaded: true, hasLostDisk: true, expectedNewKeyCount: 2},
		"after the end":      {hasReloaded: true, hasMissedEnd: true, expectedNewKeyCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackMeeting(t, 2)
			servers := startServers(t, meeting, cluster)
			meeting.startSpeaker(t, nil)
			meeting.startAttendee(t, nil).waitForPlayout(t)
			for _, server := range cluster.Servers {
				runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, server.Name)
			}
			if test.hasReloaded {
				reloadServers(t, pendingKeysMessage, servers...)
			}
			killProcesses(t, servers[0])
			if test.hasLostDisk {
				testutil.CheckNoError(t, os.RemoveAll(meeting.getFirstDataDirectory()))
			}
			if test.hasMissedEnd {
				_, err := newConsoleClient(t, meeting, cluster, 1, "producer", "ann").SubmitCommand(t.Context(), control.Action{Kind: control.EndMeeting})
				testutil.CheckNoError(t, err)
				testutil.WaitUntil(t, "lab-2 has reopened", func() bool { return len(servers[1].listLogTimes(t, "server started")) == 2 })
			}
			meeting.startServer(t, nil, 0).waitForLog(t, "recording reconciled with all siblings")
			waitForReadiness(t, cluster, 0, http.StatusOK)
			if newKeyCount := countNewKeys(t, cluster); newKeyCount != test.expectedNewKeyCount {
				t.Errorf("lab-1 publishes %d new keys, expected %d", newKeyCount, test.expectedNewKeyCount)
			}
		})
	}
}

func (meeting *meeting) getFirstDataDirectory() string {
	return filepath.Join(filepath.Dir(config.GetServerConfigPath(meeting.directory, "lab-1")), "data")
}

func startMockSibling(t *testing.T, serverURL string, handler http.HandlerFunc) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", strings.TrimPrefix(serverURL, "http://"))
	testutil.CheckNoError(t, err)
	sibling := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: testutil.Timeout}}
	sibling.Start()
	t.Cleanup(sibling.Close)
}

// countNewKeys returns for how many servers lab-1 publishes another key than cluster has.
func countNewKeys(t *testing.T, cluster *config.Cluster) (newKeyCount int) {
	t.Helper()
	published, err := config.FetchDeployment(t.Context(), http.DefaultClient, cluster.Deployment.GetServerURLs()[0])
	testutil.CheckNoError(t, err)
	for index, server := range published.Regions[0].IterateServers() {
		if server.StaticKey != cluster.Deployment.Regions[0].Servers[index].StaticKey {
			newKeyCount++
		}
	}
	return newKeyCount
}

func TestServerWithAnEmptyDiskPublishesTheKeysThatItsSiblingsUse(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serverCount, expectedNewKeyCount int
	}{
		"confirmed by a second sibling": {serverCount: 3, expectedNewKeyCount: 1},
		"claimed only by the owner":     {serverCount: 2, expectedNewKeyCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackMeeting(t, test.serverCount)
			oldDeployment, err := cluster.Deployment.Encode()
			testutil.CheckNoError(t, err)
			var hasNewKeys atomic.Bool
			for _, serverURL := range cluster.Deployment.GetServerURLs()[1:] {
				startMockSibling(t, serverURL, func(writer http.ResponseWriter, request *http.Request) {
					switch {
					case request.URL.Path != config.DeploymentPath:
						http.NotFound(writer, request)
					case hasNewKeys.Load():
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
			server.sendTermination(t)
			server.expectExit(t, 0, "")
			testutil.CheckNoError(t, os.RemoveAll(meeting.getFirstDataDirectory()))
			server = meeting.startServer(t, nil, 0)
			server.waitForLog(t, "server started")
			server.waitForLog(t, "the region uses other server keys")
			if newKeyCount := countNewKeys(t, cluster); newKeyCount != test.expectedNewKeyCount {
				t.Fatalf("lab-1 publishes %d new keys, expected %d", newKeyCount, test.expectedNewKeyCount)
			}
			hasNewKeys.Store(true)
			testutil.WaitUntil(t, "lab-1 publishes all new keys", func() bool { return countNewKeys(t, cluster) == test.serverCount })
		})
	}
}
