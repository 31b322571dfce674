package systemtest_test

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestFailedReloadKeepsTheLatestSubnetMap(t *testing.T) {
	t.Parallel()
	subnetMap := filepath.Join(t.TempDir(), "subnets.csv")
	writeSubnetMap := func(peering string) {
		testutil.CheckNoError(t, os.WriteFile(subnetMap, []byte("subnet,site,peering\n127.0.0.0/8,office,"+peering), 0o600))
	}
	writeSubnetMap("on")
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 1, func(cluster *config.Cluster) { cluster.Servers[0].SubnetMapFile = subnetMap })
	server := startServers(t, meeting, cluster)[0]
	writeSubnetMap("off")
	reloadServers(t, "configuration reloaded", server)
	occupied := httptest.NewServer(nil)
	defer occupied.Close()
	editFile(t, config.GetServerConfigPath(meeting.directory, "lab-1"), cluster.Servers[0].Listen.Metrics, occupied.Listener.Addr().String())
	reloadServers(t, "returns to the previous one", server)
	waitForReadiness(t, cluster, 0, http.StatusOK)
	meeting.startAttendee(t, nil)
	testutil.WaitUntil(t, "the agent has joined without peering", func() bool {
		return readServerMetric(t, cluster, 0, `meshrelay_attendees{machine="cell-\d+",sharing="peering_off"`) == 1
	})
}

func TestRetiredKeyIsRefusedAfterAReloadDuringARehearsal(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 1)
	servers, operator := startServers(t, meeting, cluster), newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	startRehearsal(t, operator, servers...)
	runCommand(t, "", executable, "deployment", "rotate-key", meeting.directory)
	runCommand(t, "", executable, "deployment", "rotate-key", meeting.directory, "--retire")
	reloadServers(t, "configuration reloaded", servers...)
	waitForInvalidToken(t, operator, "console/session")
}

func waitForInvalidToken(t *testing.T, client console.Client, path string) {
	t.Helper()
	testutil.WaitUntil(t, client.ServerURL+" refuses the link of the retired key", func() bool {
		problem, isProblem := errors.AsType[*httpapi.Problem](client.Call(t.Context(), http.MethodGet, path, nil, &struct{}{}))
		return isProblem && problem.Status == http.StatusUnauthorized
	})
}

func TestRunningAgentsFollowAKeyRotation(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 1)
	servers := startServers(t, meeting, cluster)
	agentConfig, logger := (&localcluster.Cluster{Cluster: cluster}).GetAgentConfig(), slog.New(slog.DiscardHandler)
	attendee, err := daemon.StartAttendeeAgent(t.Context(), agentConfig, daemon.AttendeeOptions{Link: meeting.issueLink(t, "attendee", "bo")}, logger)
	testutil.CheckNoError(t, err)
	defer attendee.Stop()
	oldSpeaker := newConsoleClient(t, meeting, cluster, 0, "speaker", "ann")
	participant, err := daemon.ResolveParticipant(t.Context(), agentConfig, oldSpeaker.Token)
	testutil.CheckNoError(t, err)
	speaker, err := daemon.StartSpeakerAgent(t.Context(), participant, daemon.SpeakerOptions{DataDirectory: t.TempDir()}, logger)
	testutil.CheckNoError(t, err)
	defer speaker.Stop()

	runCommand(t, "", executable, "deployment", "rotate-key", meeting.directory)
	reloadServers(t, "configuration reloaded", servers...)
	newAttendee := newConsoleClient(t, meeting, cluster, 0, "attendee", "bo")
	waitForLink(t, newAttendee)
	testutil.WaitUntil(t, "the agent has joined again", func() bool { return readServerMetric(t, cluster, 0, "meshrelay_joins_total") > 0 })
	newAttendee.ServerURL = attendee.URL
	waitForLink(t, newAttendee)

	runCommand(t, "", executable, "deployment", "rotate-key", meeting.directory, "--retire")
	reloadServers(t, "configuration reloaded", servers...)
	oldSpeaker.ServerURL = speaker.URL
	waitForInvalidToken(t, oldSpeaker, "meeting")
}
