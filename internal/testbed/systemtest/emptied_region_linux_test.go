package systemtest_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestExportIsNotCompleteWithoutTheTurnOfARegionThatStartedEmpty(t *testing.T) {
	t.Parallel()
	const readyText = "recording reconciled with all siblings"
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	servers := meeting.startNamedServers(t, readyText, "lab-1", "lab-2", "far-1", "far-2")
	producer := waitForMeeting(t, meeting, cluster, 0)
	cluster.Agent.Region = "far"
	farProducer := producer
	farProducer.ServerURL = cluster.Deployment.Regions[1].Servers[0].URL
	submitActions(t, farProducer, control.Action{Kind: control.GoLive})

	killProcesses(t, servers[:2]...)
	recordClips(t, meeting, cluster, farProducer, time.Second)
	killProcesses(t, servers[2:]...)
	for _, name := range []string{"far-1", "far-2"} {
		if len(readStoredChunks(t, "q1", meeting.getDataDirectory(name))) == 0 {
			t.Fatalf("%s has no chunk, expected the speaker's turn", name)
		}
		testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory(name)))
	}
	meeting.startNamedServers(t, readyText, "lab-1", "lab-2", "far-1", "far-2")
	cluster.Agent.Region = "lab"
	waitForStatus(t, farProducer, "console/session", http.StatusOK)
	recordClips(t, meeting, cluster, waitForMeeting(t, meeting, cluster, 0), time.Second)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	startProcess(t, nil, "recording", "export", issueLink(t, meeting.directory, "operator", "olga"), "--no-mp4", "--out", t.TempDir()).
		expectExit(t, 3, "region far lost all its disks")
}

// The region issues no command and has one server, so only its new data directory shows the loss.
func TestExportIsNotCompleteAfterTheOnlyServerOfARegionStartedEmpty(t *testing.T) {
	t.Parallel()
	const readyText = "region is reachable"
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 1, requireProducer)
	servers := meeting.startNamedServers(t, readyText, "lab-1", "far-1")
	producer := waitForMeeting(t, meeting, cluster, 0)
	farProducer := producer
	farProducer.ServerURL, cluster.Agent.Region = cluster.Deployment.Regions[1].Servers[0].URL, "lab"
	waitForStatus(t, farProducer, "console/session", http.StatusOK)
	recordClips(t, meeting, cluster, producer, time.Second)
	killProcesses(t, servers[1])
	testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory("far-1")))
	meeting.startNamedServers(t, readyText, "far-1")
	waitForStatus(t, farProducer, "console/session", http.StatusOK)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	startProcess(t, nil, "recording", "export", issueLink(t, meeting.directory, "operator", "olga"), "--no-mp4", "--out", t.TempDir()).
		expectExit(t, 3, "region far lost all its disks")
}
