package systemtest_test

import (
	"bufio"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The resumed server waits 1.5 s for the commands of the server that has failed.
func TestDecisionThatWaitedInAPausedServerIsRefusedAlsoIfASiblingHasFailed(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	producer, other := waitForMeeting(t, meeting, cluster, 0), waitForMeeting(t, meeting, cluster, 1)
	closeQuestions := func() bool {
		return other.Call(t.Context(), http.MethodPost, "console/audience", eventtext.SettingsRequest{}, &eventtext.SettingsRequest{}) == nil
	}
	testutil.WaitUntil(t, "the servers save text", closeQuestions)
	suspendServer(t, servers[0])
	connection := queueAPIRequest(t, producer, http.MethodPost, "console/audience", `{"accepts_questions": true}`)
	testutil.WaitUntil(t, "the later decision is saved", closeQuestions)
	killProcesses(t, servers[2])
	time.Sleep(1200 * time.Millisecond) // The length of the pause.
	testutil.CheckNoError(t, servers[0].command.Process.Signal(unix.SIGCONT))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, response.Body.Close())
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the earlier decision has the status %d, expected 503", response.StatusCode)
	}
	testutil.WaitUntil(t, "the resumed server accepts a new decision", func() bool {
		return producer.Call(t.Context(), http.MethodPost, "console/audience", eventtext.SettingsRequest{}, &eventtext.SettingsRequest{}) == nil
	})
}
