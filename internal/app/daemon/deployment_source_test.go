package daemon_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAgentFetchesTheDeploymentWhileItsFirstServerIsSilent(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	published, err := cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	// The server that is asked first never answers.
	var firstRequest atomic.Pointer[http.Request]
	agentConfig := cluster.GetAgentConfig()
	for range 2 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if firstRequest.CompareAndSwap(nil, request) || firstRequest.Load().Host == request.Host {
				<-request.Context().Done()
				return
			}
			_, _ = writer.Write(published)
		}))
		t.Cleanup(server.Close)
		agentConfig.Servers = append(agentConfig.Servers, server.URL)
	}
	agent, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, daemon.AttendeeOptions{}, discardLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second) // Less than the timeout of one server.
	defer cancel()
	_, err = agent.GetDeployment(ctx)
	testutil.CheckNoError(t, err)
}

func TestAgentWithADeploymentFileJoinsTheNextMeeting(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	earlier, agentConfig := *cluster.Deployment, cluster.GetAgentConfig()
	earlier.Meeting, agentConfig.DeploymentFile = "earlier", filepath.Join(t.TempDir(), config.DeploymentFileName)
	encoded, err := earlier.Encode()
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, os.WriteFile(agentConfig.DeploymentFile, encoded, 0o600))
	cluster.startServers(t)
	cluster.startSpeaker(t)
	agent, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, daemon.AttendeeOptions{}, discardLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	defer agent.HoldMeeting()()
	cluster.joinMeeting(t, agent)
}

func TestSpeakerThatLacksAServerFetchesTheDeploymentOften(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	published, err := cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	var fetchCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fetchCount.Add(1)
		_, _ = writer.Write(published)
	}))
	t.Cleanup(server.Close)
	cluster.Agent.Servers = []string{server.URL}
	speaker, err := daemon.StartSpeaker(cluster.resolveParticipant(t, speakerClaims), daemon.SpeakerOptions{DataDirectory: t.TempDir()}, discardLogger)
	testutil.CheckNoError(t, err)
	defer speaker.Stop()
	// A speaker with all its servers fetches 7 times within the timeout.
	testutil.WaitUntil(t, "the speaker has fetched 8 times", func() bool { return fetchCount.Load() >= 8 })
}

func TestOneServerOfAnotherMeetingRefusesNoAgentsPage(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	// Each server runs another meeting. The first refuses the agent, and the second, which is starting, does not answer it.
	serveMeeting(t, config.GetServerConfigPath(cluster.directory, cluster.Servers[0].Name), "earlier", control.SkipCatchUp)
	serveMeeting(t, config.GetServerConfigPath(cluster.directory, cluster.Servers[1].Name), cluster.Deployment.Meeting, control.AwaitCatchUp)
	link, err := config.ParseLink(cluster.issueLink(t, attendeeClaims))
	testutil.CheckNoError(t, err)
	cluster.Agent.Servers = []string{link.ServerURL}
	agent, err := daemon.StartAttendeeAgent(t.Context(), cluster.GetAgentConfig(), daemon.AttendeeOptions{}, discardLogger)
	testutil.CheckNoError(t, err)
	defer agent.Stop()
	defer agent.HoldMeeting()()
	testutil.WaitUntil(t, "the agent accepts the token", func() bool { return agent.Join(t.Context(), link.Token, "") == nil })
	testutil.WaitUntil(t, "the first server has refused the agent", func() bool { return agent.GetStatus().Refusal != "" })
	if refusal := agent.GetState().Refusal; refusal != "" {
		t.Errorf("the page gets the final refusal %q, expected none", refusal)
	}
}

func TestRegionOfAnotherMeetingLetsAnAgentsPageJoinAgain(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	published, err := cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	currentServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(published) }))
	defer currentServer.Close()
	for _, server := range cluster.Servers {
		serveMeeting(t, config.GetServerConfigPath(cluster.directory, server.Name), "earlier", control.SkipCatchUp)
	}
	link, err := config.ParseLink(cluster.issueLink(t, attendeeClaims))
	testutil.CheckNoError(t, err)
	cluster.Agent.Servers = []string{currentServer.URL}
	agent, err := daemon.StartAttendeeAgent(t.Context(), cluster.GetAgentConfig(), daemon.AttendeeOptions{}, discardLogger)
	testutil.CheckNoError(t, err)
	defer agent.Stop()
	defer agent.HoldMeeting()()
	testutil.CheckNoError(t, agent.Join(t.Context(), link.Token, ""))
	testutil.WaitUntil(t, "the region has refused the agent", func() bool { return agent.GetStatus().State == attendee.Refused })
	if state := agent.GetState(); state.Refusal != "" || state.Token != "" {
		t.Errorf("state is %+v, expected that of an idle agent, which the page's next request joins", state)
	}
}

func TestAgentWithALinkKeepsRunningWhileItsRegionRunsAnotherMeeting(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	published, err := cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	currentServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(published) }))
	defer currentServer.Close()
	for _, server := range cluster.Servers {
		serveMeeting(t, config.GetServerConfigPath(cluster.directory, server.Name), "earlier", control.SkipCatchUp)
	}
	link, err := config.ParseLink(cluster.issueLink(t, attendeeClaims))
	testutil.CheckNoError(t, err)
	cluster.Agent.Servers = []string{currentServer.URL}
	agent, err := daemon.StartAttendeeAgent(t.Context(), cluster.GetAgentConfig(), daemon.AttendeeOptions{Link: link.Token}, discardLogger)
	testutil.CheckNoError(t, err)
	defer agent.Stop()
	testutil.WaitUntil(t, "the region has refused the agent", func() bool { return agent.GetStatus().State == attendee.Refused })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // Several poll intervals of WaitForEnd.
	defer cancel()
	if err := agent.WaitForEnd(ctx); err != nil {
		t.Errorf("WaitForEnd returned %q, expected nil while the deployment accepts the token", err)
	}
}

func serveMeeting(t *testing.T, configPath, meeting string, policy control.StartPolicy) {
	t.Helper()
	loaded, err := config.LoadServer(configPath)
	testutil.CheckNoError(t, err)
	loaded.Deployment.Meeting, loaded.StartPolicy = meeting, policy
	server, err := daemon.OpenServer(t.Context(), loaded, discardLogger)
	testutil.CheckNoError(t, err)
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), 0) }()
	t.Cleanup(func() {
		testutil.CheckNoError(t, <-result)
		server.Close()
	})
}
