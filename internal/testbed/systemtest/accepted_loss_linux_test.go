package systemtest_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func acceptLoss(t *testing.T, meeting, subject, link string) {
	t.Helper()
	runCommand(t, "", executable, "recording", "accept-loss", "--meeting", meeting, subject, link)
}

// exportSummary exports meeting from sources to a new directory.
func exportSummary(t *testing.T, meeting string, expectedCode int, sources ...string) (directory string, summary export.Summary) {
	t.Helper()
	directory = t.TempDir()
	startProcess(t, nil, append([]string{"recording", "export", "--meeting", meeting, "--no-mp4", "--out", directory}, sources...)...).expectExit(t, expectedCode, "")
	data, err := os.ReadFile(filepath.Join(directory, export.SummaryFileName))
	testutil.CheckNoError(t, err)
	testutil.CheckNoError(t, json.Unmarshal(data, &summary))
	return directory, summary
}

func TestAcceptedLossOutlastsItsMeetingAndARestore(t *testing.T) {
	t.Parallel()
	meeting, cluster := writeLoopbackRegions(t, []string{"lab"}, 2, requireProducer)
	servers, link, run := startServers(t, meeting, cluster), meeting.issueLink(t, "operator", "olga"), newCommandRunner(t, meeting, "meeting")
	producer, speaker := waitForMeeting(t, meeting, cluster, 0), meeting.startSpeaker(t, nil)
	submitActions(t, producer, control.Action{Kind: control.MoveOnStage, Subject: "speaker"}, control.Action{Kind: control.GoLive})
	meeting.startAttendee(t, nil).waitForPlayout(t)
	killProcesses(t, speaker)
	checkStatus := func(name, body string, expected int) {
		t.Helper()
		if actual := requestStatus(t, producer, http.MethodPost, "console/meetings/"+name+"/accepted-losses", body); actual != expected {
			t.Errorf("the acceptance %s for %s has the status %d, expected %d", body, name, actual, expected)
		}
	}
	checkStatus("q1", `{"subject":"speaker"}`, http.StatusConflict)
	run(0, "has ended", "end", "q1")
	checkStatus("q1", `{"subject":" "}`, http.StatusBadRequest)
	checkStatus("q2", `{"subject":"speaker"}`, http.StatusForbidden)
	checkStatus("q1", `{"subject":"other"}`, http.StatusOK)
	run(0, "Created", "create", "q2")
	run(0, "is open", "start", "q2", "--force")
	meeting.name = "q2"
	waitForMeeting(t, meeting, cluster, 0)
	waitForMeeting(t, meeting, cluster, 1)
	exportSummary(t, "q1", unverifiedExitCode, link)
	startProcess(t, nil, "recording", "accept-loss", "--meeting=q3", "speaker", link).expectExit(t, 1, "no meeting named")

	acceptLoss(t, "q1", "speaker", link)
	backupDirectory := meeting.checkBackup(t, "lab-1", 0, "olga has accepted that loss")
	killProcesses(t, servers...)
	testutil.CheckNoError(t, os.RemoveAll(meeting.getDataDirectory("lab-2")))
	runCommand(t, "", executable, "recording", "restore", "--config", config.GetServerConfigPath(meeting.directory, "lab-2"), "--from", backupDirectory)
	_, summary := exportSummary(t, "q1", 0, "--data-directory", meeting.getDataDirectory("lab-2"))
	if losses := summary.AcceptedLosses; len(losses) != 1 || losses[0].Subject != "speaker" || losses[0].AcceptedBy != "olga" {
		t.Errorf("the accepted losses are %+v, expected that of speaker by olga", losses)
	}
}

func TestRecordingsWithoutClosingRecordsKeepTheirStatusAndTheirMedia(t *testing.T) {
	t.Parallel()
	_, summary := exportSummary(t, "all-hands", unverifiedExitCode, "--data-directory", "testdata/version4/backup-unverified")
	if expected := []string{`"dan"`, `"eve"`}; !slices.EqualFunc(summary.Problems, expected, strings.Contains) {
		t.Errorf("the problems are %q, expected one for each of %s", summary.Problems, expected)
	}
	directory, _ := exportSummary(t, "all-hands", 0, "--data-directory", "testdata/version4/backup")
	for _, name := range []string{"programme.mkv", "speakers/ann.mkv", "speakers/bob.mkv", "speakers/cat.mkv", "speakers/dan.mkv"} {
		for _, streamType := range []string{"v", "a"} {
			expected := listPacketDigests(t, "testdata/version4/export/"+name, streamType)
			if actual := listPacketDigests(t, filepath.Join(directory, name), streamType); len(expected) == 0 || !slices.Equal(actual, expected) {
				t.Errorf("stream %s of %s has %d packets, expected the %d of the released program's", streamType, name, len(actual), len(expected))
			}
		}
	}
}
