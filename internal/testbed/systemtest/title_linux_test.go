package systemtest_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestMeetingsKeepTheirTitlesAndADelayIsLogged(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer, func(cluster *config.Cluster) { cluster.Deployment.Title = "First title" })
	servers, run := startServers(t, meeting, cluster), newCommandRunner(t, meeting, "meeting")
	run(0, "Created", "create", "q2", "--title", "Second title")
	run(0, "is open", "start", "q2")
	meeting.name = "q2"
	waitForMeeting(t, meeting, cluster, 1)
	producer := waitForMeeting(t, meeting, cluster, 0)
	run(0, "First title", "list")

	submitActions(t, producer, control.Action{Kind: control.GoLive})
	run(0, "Created", "create", "q3", "--at", time.Now().UTC().Add(5*time.Minute).Format("2006-01-02 15:04 UTC"))
	servers[0].waitForLog(t, "the schedule is delayed")

	// Without its sibling, the server does not catch up.
	killProcesses(t, servers...)
	meeting.startServer(t, nil, 0)
	waitForReadiness(t, cluster, 0, http.StatusServiceUnavailable)
	attendee := newConsoleClient(t, meeting, cluster, 0, "attendee", "zoe")
	var response struct {
		Name string `json:"name"`
	}
	testutil.CheckNoError(t, attendee.Call(t.Context(), http.MethodGet, "meeting", nil, &response))
	if response.Name != "Second title" {
		t.Errorf("the first answer has the name %q, expected %q", response.Name, "Second title")
	}
}

func TestExportOfABackupHasTheTitleOfItsMeeting(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer, func(cluster *config.Cluster) { cluster.Deployment.Title = "First title" })
	startServers(t, meeting, cluster)
	holdMeeting(t, meeting, cluster).sendTermination(t)
	submitActions(t, waitForMeeting(t, meeting, cluster, 0), control.Action{Kind: control.EndMeeting})
	files := os.DirFS(meeting.getDataDirectory("lab-1"))
	testutil.WaitUntil(t, "lab-1 has stored the end and the title", func() bool {
		return archive.ReadSealGeneration(files, "q1") > 0 && archive.ReadTitle(files, "q1") != ""
	})
	backupDirectory, outputDirectory := meeting.checkBackup(t, "lab-1", 0, "q1 is whole"), t.TempDir()
	runCommand(t, "", executable, "recording", "export", "--meeting=q1", "--no-mp4", "--data-directory", backupDirectory, "--out", outputDirectory)
	expectText(t, "export.json", runCommand(t, "", "cat", outputDirectory+"/export.json"), `"title": *"First title"`)
}
