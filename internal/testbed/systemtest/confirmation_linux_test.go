package systemtest_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/testbed/testutil"
)

// openPrompt runs a command until it asks for confirmation. The result types "q1", and expects a refusal.
func openPrompt(t *testing.T, arguments ...string) (expectRefusal func()) {
	t.Helper()
	inputPath := filepath.Join(t.TempDir(), "input")
	testutil.CheckNoError(t, syscall.Mkfifo(inputPath, 0o600))
	input, err := os.OpenFile(inputPath, os.O_RDWR, 0)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { testutil.CheckNoError(t, input.Close()) })
	command := startProcess(t, []string{"sh", "-c", `exec "$@" <"$0"`, inputPath}, arguments...)
	command.waitForLog(t, "Type the meeting's name")
	return func() {
		t.Helper()
		_, err := input.WriteString("q1\n")
		testutil.CheckNoError(t, err)
		command.expectExit(t, 1, "has changed since")
	}
}

// waitUntilDeletable waits until every server agrees to a deletion of q1.
func waitUntilDeletable(t *testing.T, meeting *meeting, cluster *config.Cluster) {
	t.Helper()
	operator := newConsoleClient(t, meeting, cluster, 0, "operator", "olga")
	servers := archive.GetServerSources(&cluster.Deployment.Deployment, operator.Token, operator.HTTPClient)
	testutil.WaitUntil(t, "the servers agree to a deletion", func() bool {
		_, err := archive.PrepareDeletion(t.Context(), "q1", servers)
		return err == nil
	})
}

func TestConfirmationDoesNotDeleteAMeetingHeldAfterThePrompt(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"recording delete --meeting q1", "meeting delete q1"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
			startServers(t, meeting, cluster)
			speaker, directory := meeting.startSpeaker(t, nil), meeting.getDataDirectory("lab-2")
			testutil.WaitUntil(t, "the sound check is recorded", func() bool { return len(readStoredChunks(t, "q1", directory)) > 0 })
			speaker.sendTermination(t)
			speaker.expectExit(t, 0, "")
			waitUntilDeletable(t, meeting, cluster)
			expectRefusal := openPrompt(t, append(strings.Fields(command), meeting.issueLink(t, "operator", "olga"))...)

			holdMeeting(t, meeting, cluster)
			newCommandRunner(t, meeting, "meeting")(0, "has ended", "end", "q1")
			waitUntilDeletable(t, meeting, cluster)
			expected := readStoredChunks(t, "q1", directory)
			expectRefusal()
			if deleted := expected.GetDifference(readStoredChunks(t, "q1", directory)); len(deleted) > 0 {
				t.Errorf("%v were deleted, expected no chunks", deleted)
			}
		})
	}
}
