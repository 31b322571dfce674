package systemtest_test

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

func startRehearseCommand(t *testing.T, meeting *meeting, cluster *config.Cluster) *process {
	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	command := startProcess(t, nil, "rehearse", config.FormatLink(operator.ServerURL, operator.Token), "--duration=10s")
	command.waitForLog(t, "Interrupt to end it early")
	return command
}

func TestRehearseCommandWarnsOfAFailingDisk(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	meeting.startServer(t, nil, 0)
	// A file holds 2 KiB, which suffices for the identity and the control logs, and for no group of media chunks.
	meeting.startServer(t, []string{"sh", "-c", `trap '' XFSZ; ulimit -f 4; exec "$@"`, "sh"}, 1)
	for index := range cluster.Servers {
		waitForReadiness(t, cluster, index, http.StatusOK)
	}
	startRehearseCommand(t, meeting, cluster).expectExit(t, 1, "Warning: Recording on lab-2")
}

func TestRehearseCommandDoesNotWaitForAPausedServer(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	command, startTime := startRehearseCommand(t, meeting, cluster), time.Now()
	testutil.CheckNoError(t, servers[2].command.Process.Signal(syscall.SIGSTOP))
	command.expectExit(t, 1, "Server lab-3 did not answer")
	// It takes 20 to 24 s, and with the wait for the paused server 44 s.
	if duration, limit := time.Since(startTime), 40*time.Second; duration > limit {
		t.Errorf("a rehearsal of 10s took %v, expected at most %v", duration, limit)
	}
}

func TestRehearseCommandReportsThatAReloadEndedTheRehearsal(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	servers := startRegionServers(t, meeting, cluster, 0, "q1")
	command := startProcess(t, nil, "rehearse", meeting.issueLink(t, "operator", "olga"), "--duration=10m")
	for _, server := range servers {
		server.waitForLog(t, `"meeting":"rehearsal-`)
	}
	runCommand(t, "", executable, "deployment", "replace-key", meeting.directory, "far-1")
	reloadServers(t, "the rehearsal ends early", servers[0])
	command.expectExit(t, 1, "the rehearsal ended early")
}
