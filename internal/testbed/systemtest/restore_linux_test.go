package systemtest_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestRestoredRecordingOfADeletedMeetingIsDeletedAgain(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"delete", "q1", "--yes"}, {"retention", "30"}} {
		t.Run(arguments[0], func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackMeeting(t, 2)
			servers, speaker, directory := startServers(t, meeting, cluster), meeting.startSpeaker(t, nil), meeting.getDataDirectory("lab-2")
			testutil.WaitUntil(t, "the meeting is recorded", func() bool { return len(readStoredChunks(t, "q1", directory)) > 0 })
			killProcesses(t, append(servers, speaker)...)
			editFile(t, filepath.Join(meeting.directory, config.DeploymentFileName), "meeting: q1", "meeting: q2")
			endTime := time.Now().AddDate(0, 0, -31)
			log := control.EncodeFile(control.File{Entries: []control.Entry{
				{Action: control.Action{Kind: control.RecordEnd, Meeting: "q1"}, Time: endTime},
			}})
			testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, control.InstallationFileName), log, 0o600))
			backup := t.TempDir()
			testutil.CheckNoError(t, os.CopyFS(backup, os.DirFS(directory)))
			servers = meeting.startNamedServers(t, "recording reconciled with all siblings", "lab-1", "lab-2")
			meeting.name = "q2"
			waitForMeeting(t, meeting, cluster, 0)
			waitForMeeting(t, meeting, cluster, 1)
			run := newCommandRunner(t, meeting, "meeting")
			run(0, "Deleted", "delete", "q1", "--yes")
			killProcesses(t, servers...)

			// A restored region gets the installation's log from the other regions, and no tombstone.
			testutil.CheckNoError(t, os.Rename(filepath.Join(directory, control.InstallationFileName), filepath.Join(backup, control.InstallationFileName)))
			testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory("lab-1")))
			testutil.CheckNoError(t, os.RemoveAll(directory))
			testutil.CheckNoError(t, os.Rename(backup, directory))
			meeting.startNamedServers(t, "recording reconciled with all siblings", "lab-1", "lab-2")
			waitForMeeting(t, meeting, cluster, 0)
			waitForMeeting(t, meeting, cluster, 1)
			if len(readStoredChunks(t, "q1", directory)) == 0 {
				t.Fatal("the restored directory has no chunks, expected those of the backup")
			}
			run(0, "", arguments...)
			testutil.WaitUntil(t, "the restored segments are deleted", func() bool {
				listing, err := archive.DirectorySource{Files: os.DirFS(directory)}.ListFiles(t.Context(), "q1")
				return err == nil && listing.IsDeleted && len(listing.Segments) == 0
			})
		})
	}
}
