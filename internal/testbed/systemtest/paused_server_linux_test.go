package systemtest_test

import (
	"bufio"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// queueCommand writes a request with body to the socket of client's server, and returns the connection.
func queueCommand(t *testing.T, client console.Client, body string) net.Conn {
	t.Helper()
	return queueRequest(t, client, "actions", body)
}

func queueRequest(t *testing.T, client console.Client, path, body string) net.Conn {
	t.Helper()
	return queueAPIRequest(t, client, http.MethodPost, "console/"+path, body)
}

func queueAPIRequest(t *testing.T, client console.Client, method, path, body string) net.Conn {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, client.ServerURL+"/api/"+path, strings.NewReader(body))
	testutil.CheckNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+client.Token)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", request.URL.Host)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	testutil.CheckNoError(t, request.Write(connection))
	return connection
}

func suspendServer(t *testing.T, paused *process) {
	t.Helper()
	testutil.CheckNoError(t, paused.command.Process.Signal(unix.SIGSTOP))
	t.Cleanup(func() { _ = paused.command.Process.Signal(unix.SIGCONT) })
	testutil.CheckNoError(t, unix.Waitid(unix.P_PID, paused.command.Process.Pid, nil, unix.WSTOPPED|unix.WNOWAIT, nil))
}

func TestResumedServerRunsNoOutdatedRequest(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	paused := startServers(t, meeting, cluster)[0]
	ann, eve := newConsoleClient(t, meeting, cluster, 0, "producer", "ann"), newConsoleClient(t, meeting, cluster, 0, "producer", "eve")
	suspendServer(t, paused)
	connections := map[string]net.Conn{
		"the removed producer's": queueCommand(t, eve, `{"kind": "end_meeting"}`),
		"the overridden":         queueCommand(t, ann, `{"kind": "move_on_stage", "subject": "bob"}`),
	}
	testutil.CheckNoError(t, queueCommand(t, ann, `{"kind": "set_banner", "text": "abandoned"}`).Close())
	other := newConsoleClient(t, meeting, cluster, 1, "producer", "ann")
	for _, action := range []control.Action{{Kind: control.RevokeSubject, Text: "eve"}, {Kind: control.MoveBackstage, Subject: "bob"}} {
		_, err := other.SubmitCommand(t.Context(), action)
		testutil.CheckNoError(t, err)
	}
	time.Sleep(time.Second) // The length of the pause.
	testutil.CheckNoError(t, paused.command.Process.Signal(unix.SIGCONT))
	for description, connection := range connections {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, response.Body.Close())
		if response.StatusCode < http.StatusBadRequest {
			t.Errorf("%s request has the status %d, expected a refusal", description, response.StatusCode)
		}
	}
	testutil.WaitUntil(t, "the resumed server accepts a new command", func() bool {
		_, err := ann.SubmitCommand(t.Context(), control.Action{Kind: control.SetBanner, Text: "after the pause"})
		return err == nil
	})
	if paused.waitForLog(t, "after the pause"); strings.Count(paused.readLog(t), "command accepted") != 1 {
		t.Errorf("the resumed server's log is %s, expected one accepted command", paused.readLog(t))
	}
}

func TestRehearsalStopIsAnsweredAndHoldsDespiteAPausedServer(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	operator, paused := newConsoleClient(t, meeting, cluster, 0, "operator", "olga"), servers[2]
	suspendServer(t, paused)
	connection := queueRequest(t, newConsoleClient(t, meeting, cluster, 2, "operator", "olga"), "rehearsal", `{"duration_seconds": 600}`)
	startRehearsal(t, operator, servers[:2]...)
	testutil.WaitUntil(t, "the server answers in the rehearsal", func() bool {
		state, err := operator.FetchLiveState(t.Context())
		return err == nil && state.Rehearsal != ""
	})
	if err := operator.StopRehearsal(t.Context()); err != nil {
		t.Errorf("the stop has the error %v, expected none", err)
	}
	for index := range 2 {
		waitForLink(t, newConsoleClient(t, meeting, cluster, index, "producer", "ann"))
	}
	testutil.CheckNoError(t, paused.command.Process.Signal(unix.SIGCONT))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, response.Body.Close())
	if response.StatusCode < http.StatusBadRequest {
		t.Errorf("the queued start has the status %d, expected a refusal", response.StatusCode)
	}
}
