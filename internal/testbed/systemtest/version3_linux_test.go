package systemtest_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/testbed/testutil"
)

// checkVersion3Export exports sources with the exit status 0, and compares the media and the text with the released program's export.
func (files *releasedFiles) checkVersion3Export(directory string, sources ...string) {
	t := files.t
	t.Helper()
	startProcess(t, nil, append([]string{"recording", "export", "--meeting=all-hands", "--no-mp4", "--out", files.getPath(directory)}, sources...)...).expectExit(t, 0, "")
	files.checkExport(directory, "export", false)
	for _, name := range []string{"/questions.csv", "/polls.csv", "/captions.en.vtt"} {
		if actual, expected := files.readText(directory+name), files.readText("export"+name); actual != expected {
			t.Errorf("%s%s is %q, expected %q", directory, name, actual, expected)
		}
	}
}

// hasComputableID reports whether the text log in directory has a voter's ID that the sender of a poll or question can compute.
func (files *releasedFiles) hasComputableID(directory string) (isFound bool) {
	var mask board.VoterMask
	data, err := os.ReadFile(files.getPath(directory + "/" + textlog.GetFilePath("all-hands")))
	testutil.CheckNoError(files.t, err)
	_, err = textlog.RedactFile(data, func(name [12]byte, payload []byte) []byte {
		isFound = isFound || !bytes.Equal(mask.MaskRecord(name, payload), payload)
		return payload
	})
	testutil.CheckNoError(files.t, err)
	return isFound
}

func (files *releasedFiles) waitUntilVotersAreMasked(directory string) {
	if !files.hasComputableID("backup") {
		files.t.Fatal("the released backup has no computable ID, expected some")
	}
	testutil.WaitUntil(files.t, directory+" has no computable ID of a voter", func() bool { return !files.hasComputableID(directory) })
}

func TestVersion3DirectoriesExportWhole(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version3")
	files.checkVersion3Export("offline", "--data-directory", files.getPath("backup"), "--data-directory", files.getPath("deployment/servers/europe-2/data"))
}

func TestVersion3FilesAndBackupOpenWhole(t *testing.T) {
	t.Parallel()
	for name, isRestored := range map[string]bool{"upgraded": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files := copyReleasedFiles(t, "version3")
			for index := 1; isRestored && index <= 3; index++ {
				server := fmt.Sprint("europe-", index)
				testutil.CheckNoError(t, os.RemoveAll(files.getPath("deployment/servers/"+server+"/data")))
				startProcess(t, nil, "recording", "restore", "--config", config.GetServerConfigPath(files.getPath("deployment"), server), "--from", files.getPath("backup"), "--keep-replays").
					expectExit(t, 0, "all-hands is whole and sealed")
			}
			servers := files.startServers()
			files.checkVersion3Export("online", files.readText("operator.link"))
			files.waitUntilVotersAreMasked("deployment/servers/europe-2/data")
			files.checkVersion3Export("mixed", "--data-directory", files.getPath("backup"), "--data-directory", files.getPath("deployment/servers/europe-2/data"))
			startProcess(t, nil, "recording", "backup", "--data-directory", files.getPath("deployment/servers/europe-2/data"), "--out", files.getPath("new-backup")).
				expectExit(t, 0, "all-hands is whole and sealed")

			_, token, _ := strings.Cut(files.readText("attendee.link"), "#token=")
			video, _ := downloadReplay(t, console.Client{ServerURL: "http://" + files.network + "1:7480", Token: token, HTTPClient: http.DefaultClient})
			paths, err := filepath.Glob(files.getPath("backup/replays/*/programme.mp4"))
			testutil.CheckNoError(t, err)
			expected, err := os.ReadFile(paths[0])
			if testutil.CheckNoError(t, err); !bytes.Equal(video, expected) {
				t.Errorf("the replay has %d bytes, expected the %d of the released program's", len(video), len(expected))
			}
			if choices, _ := filepath.Glob(files.getPath("new-backup/server-only/*")); len(choices) != 1 { // The pattern is valid.
				t.Errorf("the new backup has the sharing choices %q, expected the attendee's", choices)
			}
			checkNoLoggedErrors(t, servers)
		})
	}
}

func TestRestoreWithdrawsTheReplaysOfTheBackupByDefault(t *testing.T) {
	t.Parallel()
	files := copyReleasedFiles(t, "version3")
	for index := 1; index <= 3; index++ {
		server := fmt.Sprint("europe-", index)
		testutil.CheckNoError(t, os.RemoveAll(files.getPath("deployment/servers/"+server+"/data")))
		startProcess(t, nil, "recording", "restore", "--config", config.GetServerConfigPath(files.getPath("deployment"), server), "--from", files.getPath("backup")).
			expectExit(t, 0, "withdraw the replay of meeting all-hands")
	}
	files.startServers()
	testutil.WaitUntil(t, "no server has a file of the replay", func() bool {
		paths, _ := filepath.Glob(files.getPath("deployment/servers/*/data/replays/*/programme.mp4")) // The pattern is valid.
		return len(paths) == 0
	})
}
