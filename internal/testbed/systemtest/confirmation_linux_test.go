package systemtest_test

import (
	"os"
	"path/filepath"
	"slices"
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
	for _, command := range []string{"recording clear --meeting q1", "meeting delete q1"} {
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

func TestConfirmationDoesNotDeleteTheReportOfALaterIdleMeeting(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers, link := startServers(t, meeting, cluster), meeting.issueLink(t, "operator", "olga")
	selectMeeting := func(name string) {
		killProcesses(t, servers...)
		cluster.Deployment.Meeting = name
		testutil.CheckNoError(t, (&config.Directory{Path: meeting.directory, Deployment: cluster.Deployment}).WriteDeployment())
		servers = startServers(t, meeting, cluster)
	}
	runCommand(t, "", executable, "meeting", "schedule", "q1", "--title=First quarter", link)
	selectMeeting("q2")
	waitUntilDeletable(t, meeting, cluster)
	refusalChecks := []func(){openPrompt(t, "recording", "delete", "--meeting", "q1", link), openPrompt(t, "meeting", "delete", "q1", link)}

	selectMeeting("q1")
	attendee := meeting.startAttendee(t, nil)
	hasReport := func() bool {
		paths, err := filepath.Glob(filepath.Join(meeting.getDataDirectory("*"), "*", "q1+*.report")) // A kill loses a temporary file.
		testutil.CheckNoError(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			contents, err := os.ReadFile(path)
			return err == nil && strings.Contains(string(contents), "attendee-1")
		})
	}
	testutil.WaitUntil(t, "the report has the attendee", hasReport)
	killProcesses(t, attendee)
	selectMeeting("q2")
	waitUntilDeletable(t, meeting, cluster)
	for _, expectRefusal := range refusalChecks {
		expectRefusal()
	}
	if !hasReport() {
		t.Error("no file has attendee-1, expected the report of the later meeting")
	}
}
