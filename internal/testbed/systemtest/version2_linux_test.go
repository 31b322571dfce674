package systemtest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// checkExport expects the files in directory to begin with the packets of those in expectedDirectory, and to have more if isLonger.
func (files *releasedFiles) checkExport(directory, expectedDirectory string, isLonger bool) {
	for _, name := range []string{"programme.mkv", "speakers/Test_speaker.mkv"} {
		for _, streamType := range []string{"v", "a"} {
			expected := listPacketDigests(files.t, files.getPath(expectedDirectory+"/"+name), streamType)
			actual := listPacketDigests(files.t, files.getPath(directory+"/"+name), streamType)
			if len(expected) == 0 || len(actual) > len(expected) != isLonger || !slices.Equal(actual[:min(len(actual), len(expected))], expected) {
				files.t.Errorf("stream %s of %s/%s has %d packets, expected the %d of %s; isLonger is %t",
					streamType, directory, name, len(actual), len(expected), expectedDirectory, isLonger)
			}
		}
	}
}

func TestVersion2DirectoriesOfAnEndedMeetingExportWhole(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version2")
	arguments := []string{"recording", "export", "--meeting=reused", "--no-mp4", "--out", files.getPath("offline")}
	for index := range 3 {
		arguments = append(arguments, "--data-directory", files.getPath(fmt.Sprintf("deployment/servers/europe-%d/data", index+1)))
	}
	startProcess(t, nil, arguments...).expectExit(t, unverifiedExitCode, "has not sealed the meeting")
	files.checkExport("offline", "export-reused", false)
}

func TestVersion2FilesOpenWhole(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version2")
	// Two servers get the tombstone of the first meeting named "reused" back. It must not apply to the second.
	name := segment.FileName{Meeting: segment.GetMeetingID("reused"), Type: segment.TombstoneFile}.String()
	tombstone, err := os.ReadFile(files.getPath("closed-tombstone/" + name))
	testutil.CheckNoError(t, err)
	for _, server := range []string{"europe-1", "europe-2"} {
		testutil.CheckNoError(t, os.WriteFile(files.getPath("deployment/servers/"+server+"/data/"+name), tombstone, 0o600))
	}
	servers := files.startServers()
	speaker := files.startParticipants()
	link := files.readText("operator.link")

	list := runCommand(t, "", executable, "meeting", "list", link)
	for _, pattern := range []string{`all-hands +live \(current\)`, `planned +planned .* Planned meeting`, `reused +ended`, `36500 day`} {
		if !regexp.MustCompile(pattern).MatchString(list) {
			t.Errorf("the list of meetings is %q, expected a match of %q", list, pattern)
		}
	}
	startExport := func(meeting string) *process {
		return startProcess(t, nil, "recording", "export", "--meeting", meeting, "--no-mp4", "--out", files.getPath(meeting), link)
	}
	startExport("deleted").expectExit(t, 1, "the recording was deleted")
	startExport("reused").expectExit(t, 0, "")
	files.checkExport("reused", "export-reused", false)
	runCommand(t, "", executable, "meeting", "end", "all-hands", link)
	acceptLoss(t, "all-hands", "speaker@example.com", link) // The released program was killed on air.
	startExport("all-hands").expectExit(t, 0, "has accepted that loss")
	files.checkExport("all-hands", "export", true)

	reportPaths, err := filepath.Glob(files.getPath("deployment/servers/europe-1/data/reports/reused+*"))
	testutil.CheckNoError(t, err)
	if !slices.ContainsFunc(reportPaths, func(path string) bool {
		contents, err := os.ReadFile(path)
		return err == nil && strings.Contains(string(contents), "attendee@example.com")
	}) {
		t.Errorf("none of %q names attendee@example.com, expected the report of the second meeting named reused", reportPaths)
	}
	checkNoLoggedErrors(t, append(servers, speaker))
}
