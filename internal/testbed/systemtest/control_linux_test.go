package systemtest_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// newConsoleClient returns a client of the server at index in the first region.
func newConsoleClient(t *testing.T, meeting *meeting, cluster *config.Cluster, index int, role, subject string) console.Client {
	t.Helper()
	link, err := config.ParseLink(meeting.issueLink(t, role, subject))
	testutil.CheckNoError(t, err)
	return console.Client{HTTPClient: http.DefaultClient, ServerURL: cluster.Deployment.Regions[0].Servers[index].URL, Token: link.Token}
}

// requestStatus returns the HTTP status of a request to path under /api/.
func requestStatus(t *testing.T, client console.Client, method, path, body string) int {
	t.Helper()
	response, err := httpapi.SendRequest(t.Context(), client.HTTPClient, method, client.ServerURL+"/api/"+path, client.Token, strings.NewReader(body))
	if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem {
		return problem.Status
	}
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, response.Body.Close())
	return response.StatusCode
}

func checkStatus(t *testing.T, client console.Client, method, path, body string, expected int) {
	t.Helper()
	if actual := requestStatus(t, client, method, path, body); actual != expected {
		t.Errorf("%s %s with %q on %s has the status %d, expected %d", method, path, body, client.ServerURL, actual, expected)
	}
}

func killProcesses(t testing.TB, processes ...*process) {
	t.Helper()
	for _, running := range processes {
		testutil.CheckNoError(t, running.command.Process.Kill())
		<-running.exited
	}
}

const removeEveCommand = `{"kind": "revoke_subject", "text": "eve"}`

func TestServerThatMissedARemovalAdmitsNobodyUntilItIsForced(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	producer, eve := newConsoleClient(t, meeting, cluster, 1, "producer", "ann"), newConsoleClient(t, meeting, cluster, 0, "producer", "eve")
	killProcesses(t, servers[0])
	outcome, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: "eve"})
	testutil.CheckNoError(t, err)
	if outcome.State != console.PendingState || !slices.Equal(outcome.UnappliedServers, []string{"lab-1"}) || len(outcome.LackingRegions) != 0 {
		t.Errorf("outcome is %+v, expected a stored command that only lab-1 has not applied", outcome)
	}
	killProcesses(t, servers[1:]...)

	servers[0] = meeting.startServer(t, nil, 0)
	waitForReadiness(t, cluster, 0, http.StatusServiceUnavailable)
	time.Sleep(6 * time.Second) // Longer than any timeout of a start.
	checkStatus(t, eve, http.MethodGet, "console/session", "", http.StatusServiceUnavailable)
	killProcesses(t, servers[0])
	meeting.startServer(t, nil, 0, "--force-start").waitForLog(t, "forced start")
	waitForReadiness(t, cluster, 0, http.StatusOK)

	meeting.startServer(t, nil, 1)
	meeting.startServer(t, nil, 2)
	testutil.WaitUntil(t, "the forced server has the removal", func() bool {
		return requestStatus(t, eve, http.MethodGet, "console/session", "") == http.StatusForbidden
	})
}

func TestForcedStartIsNotRepeatedAfterARehearsal(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	server := meeting.startServer(t, nil, 0, "--force-start")
	waitForReadiness(t, cluster, 0, http.StatusOK)
	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	_, err := operator.StartRehearsal(t.Context(), time.Minute)
	testutil.CheckNoError(t, err)
	server.waitForLog(t, `"meeting":"rehearsal-`)
	testutil.CheckNoError(t, operator.StopRehearsal(t.Context()))
	testutil.WaitUntil(t, "the server has started the meeting again", func() bool { return strings.Count(server.readLog(t), "server started") == 3 })
	time.Sleep(6 * time.Second) // Longer than any timeout of a start.
	checkStatus(t, operator, http.MethodGet, "console/session", "", http.StatusServiceUnavailable)
	if count := strings.Count(server.readLog(t), "forced start without a catch-up"); count != 1 {
		t.Errorf("the log has %d forced starts, expected 1", count)
	}
}

func TestCommandIsPendingWhileDisksAreFull(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers, producer := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "producer", "ann")
	setFileSizeLimit := func(limitBytes uint64) {
		for _, server := range servers {
			server.setFileSizeLimit(t, limitBytes)
		}
	}
	setFileSizeLimit(0)
	checkStatus(t, producer, http.MethodPost, "console/actions", `{"kind": "set_banner", "text": "Welcome"}`, http.StatusAccepted)
	checkStatus(t, producer, http.MethodPost, "console/actions", `{"kind": "move_on_stage", "subject": "bob"}`, http.StatusServiceUnavailable)
	outcome, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: "eve"})
	if err != nil || !outcome.IsInEffect || !slices.Equal(outcome.LackingRegions, []string{"lab"}) {
		t.Fatalf("outcome is %+v with error %v, expected a command in effect that the region has not stored", outcome, err)
	}
	eve := newConsoleClient(t, meeting, cluster, 2, "producer", "eve")
	checkStatus(t, eve, http.MethodGet, "console/session", "", http.StatusForbidden)

	setFileSizeLimit(unix.RLIM_INFINITY)
	testutil.WaitUntil(t, "the command is complete", func() bool {
		outcome, err = producer.FetchOutcome(t.Context(), outcome.ID)
		return err == nil && outcome.State == console.CompleteState
	})
	killProcesses(t, servers...)
	startServers(t, meeting, cluster)
	checkStatus(t, eve, http.MethodGet, "console/session", "", http.StatusForbidden)
}

func TestDamagedControlLogIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	checkStatus(t, newConsoleClient(t, meeting, cluster, 0, "producer", "ann"), http.MethodPost, "console/actions", removeEveCommand, http.StatusOK)
	path := filepath.Join(meeting.getDataDirectory("lab-1"), control.GetFileName("q1"))
	hasRemoval := func() bool {
		data, _ := os.ReadFile(path) // It may not exist yet.
		return bytes.Contains(data, []byte("\x03eve"))
	}
	testutil.WaitUntil(t, "lab-1 has stored the removal", hasRemoval)
	killProcesses(t, servers[0])
	data, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(path, bytes.Replace(data, []byte("\x03eve"), []byte("\x03eva"), 1), 0o600))

	meeting.startServer(t, nil, 0).waitForLog(t, "control log is damaged")
	waitForReadiness(t, cluster, 0, http.StatusOK)
	checkStatus(t, newConsoleClient(t, meeting, cluster, 0, "producer", "eve"), http.MethodGet, "console/session", "", http.StatusForbidden)
	testutil.WaitUntil(t, "the file is repaired", hasRemoval)
}

func TestRevokedOperatorIsRefusedByEveryAPI(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers := startServers(t, meeting, cluster)
	checkRefusal := func(subject string) {
		t.Helper()
		operator := newConsoleClient(t, meeting, cluster, 1, "operator", subject)
		for _, request := range []string{
			"GET recordings/q1", "GET recordings/earlier", "DELETE recordings/earlier", "GET console/reports", "POST console/drain",
		} {
			method, path, _ := strings.Cut(request, " ")
			checkStatus(t, operator, method, path, "{}", http.StatusForbidden)
		}
	}
	producer := newConsoleClient(t, meeting, cluster, 1, "producer", "ann")
	checkStatus(t, producer, http.MethodPost, "console/actions", removeEveCommand, http.StatusOK)
	checkRefusal("eve")
	checkStatus(t, producer, http.MethodPost, "console/actions", `{"kind": "revoke_operator", "text": "admin"}`, http.StatusForbidden)
	link := issueLink(t, meeting.directory, "operator", "admin")
	startProcess(t, nil, "revoke", link, "--operator", "bob@example.com", "--operator", "eve@example.com").expectExit(t, 1, "expected one subject")
	startProcess(t, nil, "revoke", link, "--operator", "Olga@Example.com").expectExit(t, 0, "revoked on all servers")

	killProcesses(t, servers...)
	path := filepath.Join(meeting.directory, config.DeploymentFileName)
	text, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(path, bytes.Replace(text, []byte("meeting: q1"), []byte("meeting: q2"), 1), 0o600))
	startServers(t, meeting, cluster)[0].waitForLog(t, `"meeting":"q2"`)
	checkRefusal("olga@example.com")
	checkStatus(t, newConsoleClient(t, meeting, cluster, 1, "operator", "admin"), http.MethodGet, "console/reports", "", http.StatusOK)
}

func TestCompleteRemovalRefusesTheNextRequestOnEveryServer(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	producer := newConsoleClient(t, meeting, cluster, 0, "producer", "ann")
	for index, subject := range []string{"bob", "eve", "joe", "sue"} {
		operator := newConsoleClient(t, meeting, cluster, index%2, "operator", subject)
		checkStatus(t, operator, http.MethodGet, "recordings/q1", "", http.StatusOK)
		outcome, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.RevokeSubject, Text: subject})
		testutil.CheckNoError(t, err)
		testutil.WaitUntil(t, "the command is complete", func() bool {
			latest, err := producer.FetchOutcome(t.Context(), outcome.ID)
			return err == nil && latest.State == console.CompleteState
		})
		checkStatus(t, operator, http.MethodGet, "recordings/q1", "", http.StatusForbidden)
	}
}
