package systemtest_test

import (
	"bufio"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestDeselectionOfServersOnlyThatWaitedInAPausedServerIsRefused(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	paused := startServers(t, meeting, cluster)[0]
	attendee := newConsoleClient(t, meeting, cluster, 0, "attendee", "eve")
	suspendServer(t, paused)
	connection := queueAPIRequest(t, attendee, http.MethodDelete, "server-only", "")
	time.Sleep(time.Second) // The length of the pause.
	testutil.CheckNoError(t, paused.command.Process.Signal(unix.SIGCONT))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the deselection has the status %d, expected %d", response.StatusCode, http.StatusServiceUnavailable)
	}
	testutil.WaitUntil(t, "the resumed server accepts a new deselection", func() bool {
		return requestStatus(t, attendee, http.MethodDelete, "server-only", "") == http.StatusNoContent
	})
}
