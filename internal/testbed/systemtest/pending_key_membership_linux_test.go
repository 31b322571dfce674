package systemtest_test

import (
	"net/http"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAddedServerLinksToAServerWithPendingKeys(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "lab-2")
	reloadServers(t, pendingKeysMessage, servers...)
	addedURL := meeting.addServer(t, "lab-4")
	reopenRegions(t, servers)
	meeting.startServer(t, nil, 3)
	waitForServer(t, addedURL)
	waitForReadiness(t, cluster, 1, http.StatusOK)
	drain := startProcess(t, nil, "drain", "lab-1", meeting.issueLink(t, "operator", "olga"), "--timeout=10s")
	testutil.Receive(t, "the drain to exit", drain.exited)
	if code := drain.command.ProcessState.ExitCode(); code != 0 {
		t.Errorf("the exit code of drain is %d with the output %q, expected 0", code, drain.readLog(t))
	}
}

func TestNoRegionPublishesAReplacedKeyAfterARollingRestart(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 3, requireProducer)
	servers := make([]*process, len(cluster.Servers))
	restartServers := func(waitsForEach bool) {
		for index, server := range cluster.Servers {
			if servers[index] != nil {
				killProcesses(t, servers[index])
			}
			if servers[index] = startProcess(t, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, server.Name)); waitsForEach {
				waitForServer(t, cluster.Deployment.GetServer(server.ID).URL)
			}
		}
		for _, server := range cluster.Servers {
			waitForServer(t, cluster.Deployment.GetServer(server.ID).URL)
		}
	}
	restartServers(false)
	runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "far-3")
	restartServers(true)
	replacedID := cluster.Servers[5].ID
	for _, server := range cluster.Servers {
		testutil.WaitUntil(t, server.Name+" publishes the new key", func() bool {
			published, err := config.FetchDeployment(t.Context(), http.DefaultClient, cluster.Deployment.GetServer(server.ID).URL)
			return err == nil && published.GetServer(replacedID).StaticKey != cluster.Deployment.GetServer(replacedID).StaticKey
		})
	}
}
