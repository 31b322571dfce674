package systemtest_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRestoredRegionDoesNotSealAMeetingThatOpenedAfterItsBackup(t *testing.T) {
	t.Parallel()
	for _, restoredNames := range [][]string{{"far-1", "far-2"}, {"far-2"}} {
		t.Run(strings.Join(restoredNames, " "), func(t *testing.T) { checkRestoreOfAnEarlierBackup(t, restoredNames) })
	}
}

// checkRestoreOfAnEarlierBackup starts the region's other servers empty.
func checkRestoreOfAnEarlierBackup(t *testing.T, restoredNames []string) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab", "far"}, 2, requireProducer)
	servers, backupDirectory := meeting.startNamedServers(t, "recording reconciled with all siblings", "lab-1", "lab-2", "far-1", "far-2"), t.TempDir()
	submitActions(t, waitForMeeting(t, meeting, cluster, 0), control.Action{Kind: control.EndMeeting})
	runCommand(t, "", executable, "recording", "backup", "--data-directory", meeting.getDataDirectory("far-1"), "--out", backupDirectory)
	run := newCommandRunner(t, meeting, "meeting")
	waitForAllServers := func() {
		client := newConsoleClient(t, meeting, cluster, 0, "producer", "producer")
		for _, client.ServerURL = range cluster.Deployment.GetServerURLs() {
			waitForStatus(t, client, "console/session", http.StatusOK)
		}
	}
	holdMeeting := func(name string) {
		run(0, "Created", "create", name)
		run(0, "is open", "start", name, "--force")
		meeting.name = name
		waitForAllServers()
		cluster.Agent.Region = "lab"
		recordClips(t, meeting, cluster, waitForMeeting(t, meeting, cluster, 0), time.Second)
	}
	endAndExport := func(expectedStatus int, expectedText string) {
		run(0, "has ended", "end", meeting.name)
		startProcess(t, nil, "recording", "export", issueLink(t, meeting.directory, "operator", "olga"), "--meeting", meeting.name, "--no-mp4", "--out", t.TempDir()).
			expectExit(t, expectedStatus, expectedText)
	}

	holdMeeting("q2")
	killProcesses(t, servers[2:]...)
	for _, name := range []string{"far-1", "far-2"} {
		testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory(name)))
	}
	for _, name := range restoredNames {
		runCommand(t, "", executable, "recording", "restore", "--config", config.GetServerConfigPath(meeting.directory, name), "--from", backupDirectory)
	}
	meeting.startNamedServers(t, "recording reconciled with all siblings", "far-1", "far-2")
	waitForAllServers()
	testutil.WaitUntil(t, "the ledger of far-1 has the restore", func() bool {
		listing, err := archive.DirectorySource{Files: os.DirFS(meeting.getDataDirectory("far-1"))}.ListFiles(t.Context(), "q2")
		return err == nil && listing.IsRestored
	})
	endAndExport(3, "region far was restored from a backup")

	holdMeeting("q3")
	endAndExport(0, "")
}
