package systemtest_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// writeLoopbackMeeting writes a live meeting with serverCount servers on free loopback ports.
func writeLoopbackMeeting(tb testing.TB, serverCount int) (*meeting, *config.Cluster) {
	tb.Helper()
	return writeLoopbackRegions(tb, []string{"lab"}, serverCount)
}

func writeLoopbackRegions(tb testing.TB, regionNames []string, serverCount int, edits ...func(*config.Cluster)) (*meeting, *config.Cluster) {
	tb.Helper()
	return writeLoopbackCluster(tb, localcluster.Config{Meeting: "q1", RegionNames: regionNames, ServersPerRegion: serverCount}, edits...)
}

func writeLoopbackCluster(tb testing.TB, layout localcluster.Config, edits ...func(*config.Cluster)) (*meeting, *config.Cluster) {
	tb.Helper()
	spec, err := localcluster.BuildSpec(layout)
	testutil.CheckNoError(tb, err)
	cluster, err := config.NewCluster(spec)
	testutil.CheckNoError(tb, err)
	testutil.CheckNoError(tb, cluster.Deployment.SetFallbackRegions(layout.FallbackRegions))
	for index := range cluster.Servers {
		server := &cluster.Servers[index]
		server.StartLive, server.Listen.Metrics = true, cluster.Deployment.GetServer(server.ID).CellAddresses[0].String()
	}
	for _, edit := range edits {
		edit(cluster)
	}
	written := &meeting{directory: tb.TempDir()}
	testutil.CheckNoError(tb, cluster.Write(written.directory))
	return written, cluster
}

func waitForReadiness(tb testing.TB, cluster *config.Cluster, index, expectedStatus int) {
	tb.Helper()
	testutil.WaitUntil(tb, fmt.Sprintf("the readiness of server %d is %d", index, expectedStatus), func() bool {
		response, err := http.Head(cluster.Deployment.Regions[0].Servers[index].URL + daemon.ReadinessPath)
		return err == nil && response.Body.Close() == nil && response.StatusCode == expectedStatus
	})
}

func startServers(tb testing.TB, meeting *meeting, cluster *config.Cluster, arguments ...string) (servers []*process) {
	tb.Helper()
	for index := range cluster.Servers {
		servers = append(servers, meeting.startServer(tb, nil, index, arguments...))
	}
	for index := range servers {
		waitForReadiness(tb, cluster, index, http.StatusOK)
	}
	return servers
}

func TestRollingRestartCostsNoAudio(t *testing.T) {
	hasStalled := testutil.WatchForStall(t)
	meeting, cluster := writeLoopbackMeeting(t, 3)
	const drainFlag = "--drain-timeout=30s"
	servers, speaker := startServers(t, meeting, cluster, drainFlag), meeting.startSpeaker(t, nil)
	var attendees []*process
	for range 4 {
		attendees = append(attendees, meeting.startAttendee(t, nil))
	}
	waitForAudio := func() {
		for _, attendee := range attendees {
			before := attendee.readStatus(t)
			testutil.WaitUntil(t, "the attendee plays more audio", func() bool { return attendee.readStatus(t).AudioFrames >= before.AudioFrames+10 })
		}
	}
	for index, server := range servers {
		waitForAudio()
		server.sendTermination(t)
		waitForReadiness(t, cluster, index, http.StatusServiceUnavailable)
		server.expectExit(t, 0, `"remaining_attendee_count":0`)
		meeting.startServer(t, nil, index, drainFlag).waitForLog(t, "recording reconciled")
	}
	waitForAudio()
	for _, attendee := range attendees {
		attendee.sendTermination(t)
		attendee.expectExit(t, 0, `"state":"left"`)
		attendee.checkNoAudioLoss(t, hasStalled)
	}
	speaker.sendTermination(t)
	speaker.expectExit(t, 0, "")
}

func TestCommandsExitWithTheCauseOfARefusal(t *testing.T) {
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	badPath := filepath.Join(t.TempDir(), "bad.yaml")
	testutil.CheckNoError(t, os.WriteFile(badPath, []byte("version: 1\nhost: lab-1\n"), 0o600))
	link := issueLink(t, meeting.directory, "attendee", "a")
	expiredToken, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{Meeting: "q1", Subject: "b", Role: auth.Attendee, Expiry: time.Now().Add(-time.Hour)})
	testutil.CheckNoError(t, err)
	expiredLink := config.FormatLink(cluster.Agent.Servers[0], expiredToken)
	serverPath := config.GetServerConfigPath(meeting.directory, "lab-1")
	for arguments, expected := range map[string]string{
		"server --config " + badPath:                                         `bad.yaml:2: unknown key "host"`,
		"server --config " + serverPath:                                      "another process is using it",
		"server --data-directory " + t.TempDir() + " --config " + serverPath: "address already in use",
		"server --set playout.delay=9s --config " + serverPath:               "playout.delay is 9s",
		"attendee": "no server is known",
		"attendee --listen-http=127.0.0.1:0 " + expiredLink:        "token has expired",
		"attendee --listen-http=127.0.0.1:0 " + link[:len(link)-4]: "truncated",
		"speaker --synthetic " + link:                              "role is attendee, expected speaker",
		"init --region lab=127.0.0.1 " + meeting.directory:         "deployment.yaml exists",
	} {
		startProcess(t, nil, strings.Fields(arguments)...).expectExit(t, 1, expected)
	}
}
