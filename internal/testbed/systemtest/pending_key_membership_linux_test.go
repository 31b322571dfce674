package systemtest_test

import (
	"net/http"
	"testing"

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
