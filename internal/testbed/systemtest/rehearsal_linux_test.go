package systemtest_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	rehearsalLogFragment = `"meeting":"rehearsal-`
	endMeetingCommand    = `{"kind": "end_meeting"}`
)

// startRehearsal starts a rehearsal of an hour, and returns once servers run it.
func startRehearsal(t *testing.T, operator console.Client, servers ...*process) console.RehearsalResult {
	t.Helper()
	result, err := operator.StartRehearsal(t.Context(), time.Hour)
	testutil.CheckNoError(t, err)
	for _, server := range servers {
		server.waitForLog(t, rehearsalLogFragment)
	}
	return result
}

// waitForLink waits until the server of client accepts its token as a meeting link.
func waitForLink(t *testing.T, client console.Client) {
	t.Helper()
	testutil.WaitUntil(t, client.ServerURL+" accepts a meeting link", func() bool {
		return client.Call(t.Context(), http.MethodGet, "meeting", nil, &struct{}{}) == nil
	})
}

func startIdleAgent(t *testing.T, cluster *config.Cluster, serverURL string) {
	t.Helper()
	agentConfig := (&localcluster.Cluster{Cluster: cluster}).GetAgentConfig()
	agentConfig.Servers = []string{serverURL}
	options := daemon.AttendeeOptions{RehearsalPollInterval: time.Second}
	idle, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, options, slog.New(slog.DiscardHandler))
	testutil.CheckNoError(t, err)
	t.Cleanup(idle.Stop)
}

func enableRehearsals(t *testing.T) func(*config.Cluster) {
	return func(cluster *config.Cluster) { testutil.CheckNoError(t, cluster.EnableRehearsals()) }
}

func TestRequestsInTheFirstSecondOfARehearsalAreAppliedOrRefused(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers := startServers(t, meeting, cluster)
	operator, producer := newConsoleClient(t, meeting, cluster, 0, "operator", "olga"), newConsoleClient(t, meeting, cluster, 1, "producer", "ann")
	lastOperator := newConsoleClient(t, meeting, cluster, 2, "operator", "olga")
	// A request fails without an answer while its server changes its listeners.
	repeatUntilAnswered := func(sendRequest func() error) (err error) {
		testutil.WaitUntil(t, "the server answers", func() bool {
			err = sendRequest()
			_, isProblem := errors.AsType[*httpapi.Problem](err)
			return err == nil || isProblem
		})
		return err
	}
	startRehearsal(t, operator)
	testutil.CheckError(t, repeatUntilAnswered(func() error {
		_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
		return err
	}), "a rehearsal is running")
	testutil.CheckError(t, repeatUntilAnswered(func() error {
		_, err := producer.StartRehearsal(t.Context(), time.Hour)
		return err
	}), "a rehearsal is already running")
	testutil.CheckNoError(t, repeatUntilAnswered(func() error { return lastOperator.StartDrain(t.Context(), console.DrainRequest{IsForced: true}) }))
	testutil.CheckNoError(t, repeatUntilAnswered(func() error { return operator.StopRehearsal(t.Context()) }))
	servers[2].expectExit(t, 0, "server stopped")
	testutil.WaitUntil(t, "the meeting goes live", func() bool {
		outcome, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
		return err == nil && outcome.IsInEffect
	})
	waitForLink(t, producer)
}

func TestOnlyOneOfConcurrentRehearsalsStarts(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	startServers(t, meeting, cluster)
	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	var startedCount atomic.Int64
	var requests sync.WaitGroup
	for _, serverURL := range cluster.Deployment.GetServerURLs() {
		requests.Go(func() {
			client := console.Client{HTTPClient: operator.HTTPClient, ServerURL: serverURL, Token: operator.Token}
			if _, err := client.StartRehearsal(t.Context(), time.Hour); err == nil {
				startedCount.Add(1)
			}
		})
	}
	if requests.Wait(); startedCount.Load() != 1 {
		t.Errorf("%d requests started a rehearsal, expected 1", startedCount.Load())
	}
}

func TestAbandonedRequestStartsNoRehearsal(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers, producer := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "producer", "ann")
	killProcesses(t, servers[2])
	// The client gives up while the start waits for the third server.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listener, err := net.Listen("tcp", strings.TrimPrefix(cluster.Deployment.GetServerURLs()[2], "http://"))
	testutil.CheckNoError(t, err)
	abandonments, mux := make(chan struct{}, 1), http.NewServeMux()
	mux.HandleFunc("/api/peer/1/rehearsal-conflict", func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if ctx.Err() == nil {
			cancel()
			<-request.Context().Done()
			abandonments <- struct{}{}
		}
	})
	silent := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux, ReadHeaderTimeout: testutil.Timeout}}
	silent.Start()
	defer silent.Close()
	_, err = producer.StartRehearsal(ctx, time.Hour)
	testutil.CheckError(t, err, "canceled")
	testutil.Receive(t, "the server gives up the start", abandonments)
	testutil.WaitUntil(t, "the server accepts a command", func() bool {
		_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.SetBanner, Text: "Welcome"})
		return err == nil
	})
	servers[0].sendTermination(t)
	if servers[0].expectExit(t, 0, "server stopped"); strings.Contains(servers[0].readLog(t), "rehearsal requested") {
		t.Error("the server started the rehearsal, expected none")
	}
}

func TestDrainAndMetricsJudgeTheMeetingsRecordingDuringARehearsal(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers, operator := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	startRehearsal(t, operator, servers...)
	waitForReadiness(t, cluster, 0, http.StatusOK)
	testutil.WaitUntil(t, "the server stores the synthetic speakers", func() bool {
		return readServerMetric(t, cluster, 0, `meshrelay_recording_chunks_total{outcome="stored"`) > 0
	})
	if storedBytes := readServerMetric(t, cluster, 0, "meshrelay_recording_stored_bytes"); storedBytes != 0 {
		t.Errorf("recording_stored_bytes is %v, expected the 0 of the meeting", storedBytes)
	}
	testutil.CheckError(t, operator.StartDrain(t.Context(), console.DrainRequest{}), "is in a rehearsal")
}

func TestServerOutsideARehearsalAcceptsNoCommandAndTurnsNoAgentAway(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, enableRehearsals(t))
	servers, producer := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 2, "producer", "ann")
	// The third server keeps running the meeting, since it is paused during the start.
	testutil.CheckNoError(t, servers[2].command.Process.Signal(syscall.SIGSTOP))
	startRehearsal(t, newConsoleClient(t, meeting, cluster, 0, "operator", "olga"), servers[:2]...)
	testutil.CheckNoError(t, servers[2].command.Process.Signal(syscall.SIGCONT))
	agent := console.Client{HTTPClient: producer.HTTPClient, ServerURL: producer.ServerURL, Token: cluster.Agent.RehearsalToken}
	testutil.WaitUntil(t, "the third server sends agents to the others", func() bool {
		return requestStatus(t, agent, http.MethodPost, "rehearsal/join", "{}") == http.StatusServiceUnavailable
	})
	testutil.WaitUntil(t, "the third server refuses a command because of the rehearsal", func() bool {
		status := requestStatus(t, producer, http.MethodPost, "console/actions", endMeetingCommand)
		if status < http.StatusBadRequest {
			t.Fatalf("the status of end_meeting is %d, expected a refusal", status)
		}
		return status == http.StatusConflict
	})

	startIdleAgent(t, cluster, producer.ServerURL)
	testutil.WaitUntil(t, "an agent that knows only the third server joins", func() bool {
		return readServerMetric(t, cluster, 0, "meshrelay_joins_total")+readServerMetric(t, cluster, 1, "meshrelay_joins_total") > 0
	})
}

func TestRehearsalEndsForARegionThatLacksARemoval(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2)
	servers := []*process{meeting.startServer(t, nil, 0), meeting.startServer(t, nil, 1)}
	for index := range 2 {
		waitForReadiness(t, cluster, index, http.StatusOK)
	}
	producer, eve := newConsoleClient(t, meeting, cluster, 0, "producer", "ann"), newConsoleClient(t, meeting, cluster, 0, "producer", "eve")
	checkStatus(t, producer, http.MethodPost, "console/actions", removeEveCommand, http.StatusAccepted)
	startRehearsal(t, producer, servers...)
	for _, name := range []string{"far-1", "far-2"} {
		startProcess(t, nil, "server", "--config", config.GetServerConfigPath(meeting.directory, name))
	}
	eve.ServerURL = cluster.Deployment.Regions[1].Servers[0].URL
	testutil.WaitUntil(t, "the other region refuses the removed producer", func() bool {
		problem, isProblem := errors.AsType[*httpapi.Problem](eve.Call(t.Context(), http.MethodGet, "console/session", nil, &struct{}{}))
		return isProblem && problem.Status == http.StatusForbidden
	})
}

func TestRehearsalKeepsTheDirectoryLocked(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers, operator := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	killProcesses(t, servers[2])
	startRehearsal(t, operator, servers[:2]...)
	meeting.startServer(t, nil, 2, "--data-directory", meeting.getDataDirectory("lab-1")).expectExit(t, 1, "another process is using it")
}

func TestAgentWaitsForTheEndOfARehearsal(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers, operator := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	startRehearsal(t, operator, servers...)
	attendee := meeting.startAttendee(t, nil)
	testutil.WaitUntil(t, "the agent keeps dialing", func() bool { return strings.Count(attendee.readLog(t), `"state":"connecting"`) >= 10 })
	testutil.CheckNoError(t, operator.StopRehearsal(t.Context()))
	waitForLink(t, newConsoleClient(t, meeting, cluster, 0, "producer", "ann"))
	meeting.startSpeaker(t, nil)
	attendee.waitForPlayout(t)
}

func TestRehearsalThatNobodyJoinedIsListed(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 1)
	servers, operator := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	rehearsal := startRehearsal(t, operator, servers...)
	testutil.WaitUntil(t, "the rehearsal has a report", func() bool {
		var periods []statistics.Period
		return operator.Call(t.Context(), http.MethodGet, "console/reports", nil, &periods) == nil && slices.Contains(periods, rehearsal.Period)
	})
}

func TestRehearsalKeepsASitesPeeringOff(t *testing.T) {
	t.Parallel()
	subnetMap := filepath.Join(t.TempDir(), "subnets.csv")
	testutil.CheckNoError(t, os.WriteFile(subnetMap, []byte("subnet,site,peering\n127.0.0.0/8,office,on\n"), 0o600))
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 1, enableRehearsals(t), func(cluster *config.Cluster) {
		cluster.Servers[0].SubnetMapFile = subnetMap
	})
	servers, producer := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "producer", "ann")
	_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.DisablePeering, Text: "office"})
	testutil.CheckNoError(t, err)
	startRehearsal(t, producer, servers...)
	startIdleAgent(t, cluster, producer.ServerURL)
	testutil.WaitUntil(t, "the agent has joined without peering", func() bool {
		return readServerMetric(t, cluster, 0, `meshrelay_attendees{machine="cell-\d+",sharing="peering_off"`) == 1
	})
}

func TestRehearseCommandStopsTheRehearsalAfterItsServerHasDied(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 3)
	servers := startServers(t, meeting, cluster)
	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	command := startProcess(t, nil, "rehearse", config.FormatLink(operator.ServerURL, operator.Token), "--duration=1h")
	command.waitForLog(t, "Interrupt to end it early")
	for _, server := range servers {
		server.waitForLog(t, rehearsalLogFragment)
	}
	killProcesses(t, servers[0])
	command.sendTermination(t)
	waitForLink(t, newConsoleClient(t, meeting, cluster, 1, "producer", "ann"))
}
