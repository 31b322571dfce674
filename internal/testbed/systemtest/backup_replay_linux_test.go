package systemtest_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestBackupWithoutAnIntactPublishedReplayIsUnverified(t *testing.T) {
	t.Parallel()
	testutil.FindProgram(t, "ffmpeg")
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	servers, producer := startServers(t, meeting, cluster), waitForMeeting(t, meeting, cluster, 0)
	recordClips(t, meeting, cluster, producer, time.Second)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, producer.Call(t.Context(), http.MethodPost, replayPath, console.ReplayRequest{}, &struct{}{}))
	downloadReplay(t, newConsoleClient(t, meeting, cluster, 0, "attendee", "val"))
	checkBackup := func(expectedStatus int, expectedText string) {
		t.Helper()
		startProcess(t, nil, "recording", "backup", "--config", config.GetServerConfigPath(meeting.directory, "lab-1"), "--out", t.TempDir()).
			expectExit(t, expectedStatus, expectedText)
	}
	checkBackup(0, "q1 is whole and sealed")

	killProcesses(t, servers[0])
	videoPath := meeting.listReplayVideos("lab-1")[0]
	testutil.CheckNoError(t, os.Truncate(videoPath, 10))
	checkBackup(3, filepath.Base(videoPath)+" is absent or damaged")
	testutil.CheckNoError(t, os.RemoveAll(filepath.Dir(videoPath)))
	checkBackup(3, archive.ReplayManifestName+" is absent or damaged")

	meeting.startServer(t, nil, 0)
	downloadReplay(t, newConsoleClient(t, meeting, cluster, 0, "attendee", "val"))
	checkBackup(0, "q1 is whole and sealed")
}
