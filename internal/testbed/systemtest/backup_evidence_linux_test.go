package systemtest_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// checkBackup backs up server without --config, and returns the backup's directory.
func (meeting *meeting) checkBackup(t *testing.T, server string, expectedCode int, fragment string) string {
	t.Helper()
	directory := t.TempDir()
	startProcess(t, nil, "recording", "backup", "--data-directory", meeting.getDataDirectory(server), "--out", directory).expectExit(t, expectedCode, fragment)
	return directory
}

// startSettledServers returns once no disk is marked as new.
func startSettledServers(t *testing.T, meeting *meeting, cluster *config.Cluster) []*process {
	t.Helper()
	servers := startServers(t, meeting, cluster)
	for _, server := range cluster.Servers {
		testutil.WaitUntil(t, server.Name+" has marked its disk as current", func() bool {
			_, err := os.Stat(filepath.Join(meeting.getDataDirectory(server.Name), "disk-current"))
			return err == nil
		})
	}
	return servers
}

func TestBackupNeedsTheEvidenceOfAllServersButOne(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers := startSettledServers(t, meeting, cluster)
	killProcesses(t, servers[2])
	newCommandRunner(t, meeting, "revoke")(1, "is pending", "--operator", "bob@example.com")
	meeting.checkBackup(t, "lab-3", unverifiedExitCode, "commands of operators that other servers have")
	producer := waitForMeeting(t, meeting, cluster, 0)
	openPoll(t, producer)
	meeting.checkBackup(t, "lab-3", unverifiedExitCode, "lacks captions, questions, votes or decisions")
	holdMeeting(t, meeting, cluster).sendTermination(t)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.WaitUntil(t, "the ledger has the end", func() bool { return archive.ReadSealGeneration(os.DirFS(meeting.getDataDirectory("lab-1")), "q1") > 0 })
	meeting.checkBackup(t, "lab-1", 0, "q1 is whole")
	meeting.checkBackup(t, "lab-3", unverifiedExitCode, "the copy of meeting q1 lacks")

	killProcesses(t, servers[:2]...)
	meeting.checkBackup(t, "lab-1", 0, "q1 is whole")
	meeting.checkBackup(t, "lab-3", unverifiedExitCode, "the copy of meeting q1 lacks")
	for _, name := range []string{"lab-1", "lab-2"} { // The directories are then as absent as those of other hosts.
		testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory(name)))
	}
	meeting.checkBackup(t, "lab-3", unverifiedExitCode, "can lack meetings and commands that this server has missed")
}

func TestBackupWithoutALateDismissalGivesNoCompleteRestoreOrExport(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers, producer := startSettledServers(t, meeting, cluster), waitForMeeting(t, meeting, cluster, 0)
	holdMeeting(t, meeting, cluster).sendTermination(t)
	_, err := submitText(t.Context(), producer, http.MethodPost, "console/audience", eventtext.SettingsRequest{AcceptsQuestions: true})
	testutil.CheckNoError(t, err)
	question := eventtext.QuestionRequest{Text: "Is this dismissed?", Nonce: "0123456789abcdef"}
	id, err := submitText(t.Context(), newConsoleClient(t, meeting, cluster, 0, "attendee", "val"), http.MethodPost, "audience/questions", question)
	testutil.CheckNoError(t, err)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.WaitUntil(t, "the ledger has the end", func() bool { return archive.ReadSealGeneration(os.DirFS(meeting.getDataDirectory("lab-3")), "q1") > 0 })
	meeting.checkBackup(t, "lab-3", 0, "q1 is whole")
	killProcesses(t, servers[2])
	_, err = submitText(t.Context(), producer, http.MethodPatch, "console/questions", eventtext.StateRequest[board.QuestionState]{ID: id, State: board.Dismissed})
	testutil.CheckNoError(t, err)
	outdated := meeting.checkBackup(t, "lab-3", unverifiedExitCode, "decisions that other servers have")
	current := meeting.checkBackup(t, "lab-1", 0, "q1 is whole")
	checkExport := func(expectedCode int, fragment string, sources ...string) {
		t.Helper()
		startProcess(t, nil, append([]string{"recording", "export", "--meeting=q1", "--no-mp4", "--out", t.TempDir()}, sources...)...).expectExit(t, expectedCode, fragment)
	}
	checkExport(1, "1 captions, questions or votes", "--data-directory", outdated)
	checkExport(0, "Exported every saved chunk", "--data-directory", outdated, "--data-directory", current)

	killProcesses(t, servers[:2]...)
	for _, server := range cluster.Servers {
		testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory(server.Name)))
		startProcess(t, nil, "recording", "restore", "--config", config.GetServerConfigPath(meeting.directory, server.Name), "--from", outdated).
			expectExit(t, unverifiedExitCode, "decisions that other servers had")
	}
	startServers(t, meeting, cluster)
	checkExport(1, "1 captions, questions or votes", meeting.issueLink(t, "operator", "olga"))
}

func TestBackupHasTheReportsThatOnlyOtherServersHave(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	servers := startSettledServers(t, meeting, cluster)
	holdMeeting(t, meeting, cluster).sendTermination(t)
	submitActions(t, waitForMeeting(t, meeting, cluster, 0), control.Action{Kind: control.EndMeeting})
	testutil.WaitUntil(t, "the ledger has the end", func() bool { return archive.ReadSealGeneration(os.DirFS(meeting.getDataDirectory("lab-3")), "q1") > 0 })
	countReports := func(directory string) int {
		paths, _ := filepath.Glob(filepath.Join(directory, "reports", "q1*.report")) // The pattern is valid.
		return len(paths)
	}
	testutil.WaitUntil(t, "a backup has the report of each server", func() bool { return countReports(meeting.checkBackup(t, "lab-3", 0, "q1 is whole")) == 3 })
	killProcesses(t, servers[2])
	testutil.CheckNoError(t, os.RemoveAll(filepath.Join(meeting.getDataDirectory("lab-3"), "reports")))
	expectedCount := countReports(meeting.getDataDirectory("lab-1"))
	if count := countReports(meeting.checkBackup(t, "lab-3", 0, "q1 is whole")); count < max(expectedCount, 2) {
		t.Errorf("the backup has %d reports, expected those of lab-1 and lab-2, and at least the %d on lab-1", count, expectedCount)
	}
}

func TestBackupDuringARehearsalComparesTheMeetings(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 3, requireProducer)
	startSettledServers(t, meeting, cluster)
	startProcess(t, nil, "rehearse", meeting.issueLink(t, "operator", "olga"), "--duration=10m")
	for _, server := range cluster.Servers {
		testutil.WaitUntil(t, server.Name+" records the rehearsal", func() bool {
			paths, _ := filepath.Glob(filepath.Join(meeting.getDataDirectory(server.Name), "rehearsal", "rec-*.seg")) // The pattern is valid.
			return len(paths) > 0
		})
	}
	for _, name := range []string{"lab-2", "lab-3"} { // The backup then finds their directories no more than those of other hosts.
		testutil.CheckNoError(t, os.Remove(config.GetServerConfigPath(meeting.directory, name)))
	}
	meeting.checkBackup(t, "lab-1", 0, "Backed up")
}
