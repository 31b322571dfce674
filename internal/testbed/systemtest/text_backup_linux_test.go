package systemtest_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestBackupAndExportFailWithoutTheWholeTextAndAServerRepairsIt(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	startServers(t, meeting, cluster)
	producer, directory := waitForMeeting(t, meeting, cluster, 0), meeting.getDataDirectory("lab-1")
	_, err := submitText(t.Context(), producer, http.MethodPost, "audience/votes", eventtext.VoteRequest{ID: openPoll(t, producer), Choice: new(1)})
	testutil.CheckNoError(t, err)
	listReports := func(directory string) []string {
		paths, _ := filepath.Glob(filepath.Join(directory, "reports", "*.report")) // The pattern is valid.
		return paths
	}
	testutil.WaitUntil(t, "the server has a report", func() bool { return len(listReports(directory)) > 0 })
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	backupDirectory := t.TempDir()
	testutil.WaitUntil(t, "the ledger has the end", func() bool { return archive.ReadSealGeneration(os.DirFS(directory), "q1") > 0 })
	runCommand(t, "", executable, "recording", "backup", "--data-directory", directory, "--out", backupDirectory)
	runCommand(t, "", executable, "recording", "export", "--meeting", "q1", "--no-mp4", "--data-directory", backupDirectory, "--out", t.TempDir())
	zeroBytes := func(path, text string) {
		data, err := os.ReadFile(path)
		testutil.CheckNoError(t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		testutil.CheckNoError(t, err)
		_, err = file.WriteAt(make([]byte, len(text)), int64(bytes.Index(data, []byte(text))))
		testutil.CheckNoError(t, err)
		testutil.CheckNoError(t, file.Close())
	}
	checkCommand := func(expectedCode int, fragment string, arguments ...string) {
		t.Helper()
		startProcess(t, nil, append(append([]string{"recording"}, arguments...), "--data-directory", backupDirectory, "--out", t.TempDir())...).expectExit(t, expectedCode, fragment)
	}
	path := filepath.Join(backupDirectory, textlog.GetFilePath("q1"))
	zeroBytes(path, "Lunch?")
	checkCommand(1, "wrong checksum", "backup")
	checkCommand(1, "1 captions, questions or votes", "export", "--meeting", "q1", "--no-mp4")
	testutil.CheckNoError(t, os.Remove(path))
	checkCommand(3, "has not sealed the captions", "export", "--meeting", "q1", "--no-mp4")
	checkCommand(3, "no seal of the captions", "backup")
	testutil.CheckNoError(t, os.Remove(filepath.Join(backupDirectory, textlog.MarkerPath))) // An earlier release wrote no log without text.
	checkCommand(3, "files of the backup are absent", "backup")
	identity, err := archive.ReadIdentity(os.DirFS(backupDirectory))
	testutil.CheckNoError(t, err)
	identity.BackupFiles = nil // Nor did it list a backup's files.
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(backupDirectory, segment.IdentityFileName), segment.EncodeIdentity(identity), 0o600))
	checkCommand(0, "", "backup")
	zeroBytes(listReports(backupDirectory)[0], "lab")
	checkCommand(1, ".report", "backup")

	zeroBytes(filepath.Join(directory, textlog.GetFilePath("q1")), "Lunch?")
	testutil.WaitUntil(t, "the server has counted and repaired its text log", func() bool {
		data, _ := os.ReadFile(filepath.Join(directory, textlog.GetFilePath("q1"))) // The next call reads it again.
		summary, _ := textlog.SummarizeFile(data, "lab")
		return summary.Damage == nil && summary.MissingCount == 0 && readServerMetric(t, cluster, 0, "meshrelay_recording_damaged_files_total") == 1
	})
}

func TestRegionThatIsRestoredWithoutItsTextStaysUnverified(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers := startServers(t, meeting, cluster)
	producer, directory, backupDirectory := waitForMeeting(t, meeting, cluster, 0), meeting.getDataDirectory("lab-1"), t.TempDir()
	openPoll(t, producer)
	submitActions(t, producer, control.Action{Kind: control.EndMeeting})
	testutil.WaitUntil(t, "the ledger has the end", func() bool { return archive.ReadSealGeneration(os.DirFS(directory), "q1") > 0 })
	runCommand(t, "", executable, "recording", "backup", "--data-directory", directory, "--out", backupDirectory)
	testutil.CheckNoError(t, os.Remove(filepath.Join(backupDirectory, textlog.GetFilePath("q1"))))
	killProcesses(t, servers...)
	for _, server := range cluster.Servers {
		testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory(server.Name)))
		startProcess(t, nil, "recording", "restore", "--config", config.GetServerConfigPath(meeting.directory, server.Name), "--from", backupDirectory).
			expectExit(t, 3, "no seal of the captions")
	}
	for _, server := range startServers(t, meeting, cluster) {
		server.waitForLog(t, "recording reconciled with all siblings")
	}
	// The backup waits for a seal, so the servers have had the time to add one before the export.
	startProcess(t, nil, "recording", "backup", "--data-directory", directory, "--out", t.TempDir()).expectExit(t, 3, "no seal of the captions")
	startProcess(t, nil, "recording", "export", issueLink(t, meeting.directory, "operator", "olga"), "--no-mp4", "--out", t.TempDir()).
		expectExit(t, 3, "has not sealed the captions")
}
