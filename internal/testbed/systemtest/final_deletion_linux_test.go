package systemtest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestDeletedMeetingCannotRunAgain(t *testing.T) {
	t.Parallel()
	for _, isLogLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isLogLost=", isLogLost), func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackMeeting(t, 2)
			servers, speaker, directory := startServers(t, meeting, cluster), meeting.startSpeaker(t, nil), meeting.getDataDirectory("lab-2")
			testutil.WaitUntil(t, "the meeting is recorded", func() bool { return len(readStoredChunks(t, "q1", directory)) > 0 })
			killProcesses(t, append(servers, speaker)...)
			deploymentPath := filepath.Join(meeting.directory, config.DeploymentFileName)
			editFile(t, deploymentPath, "meeting: q1", "meeting: q2")
			servers = startRegionServers(t, meeting, cluster, 0, "q2")
			waitUntilDeletable(t, meeting, cluster)
			run := newCommandRunner(t, meeting, "recording")
			run(1, "has ended or was replaced", "clear", "--meeting", "q1", "--yes")
			run(0, "also ends meeting", "delete", "--meeting", "q1", "--yes")
			newCommandRunner(t, meeting, "meeting")(0, "ended", "list")

			killProcesses(t, servers...)
			if isLogLost {
				for _, server := range cluster.Servers {
					testutil.CheckNoError(t, os.RemoveAll(filepath.Join(meeting.getDataDirectory(server.Name), control.InstallationFileName)))
				}
			}
			editFile(t, deploymentPath, "meeting: q2", "meeting: q1")
			startRegionServers(t, meeting, cluster, 0, "q1")
			operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
			testutil.WaitUntil(t, "q1 has ended", func() bool {
				list, err := operator.ListMeetings(t.Context())
				return err == nil && list.Meetings[0].State == "ended"
			})
			if !archive.IsMeetingDeleted(os.DirFS(directory), "q1") {
				t.Error("IsMeetingDeleted is false after deployment.yaml has named q1 again, expected true")
			}
		})
	}
}
