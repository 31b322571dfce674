package systemtest_test

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// listFilesWithKeys returns the files below directory that contain a private key of keyFile.
func listFilesWithKeys(directory string, keyFile []byte) (paths []string) {
	keys := regexp.MustCompile(`private_key: (\S+)`).FindAllStringSubmatch(string(keyFile), -1)
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		contents, _ := os.ReadFile(path) // A running server replaces its files.
		if slices.ContainsFunc(keys, func(match []string) bool { return strings.Contains(string(contents), match[1]) }) {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestCopyOfTheRunningKeysStaysInItsDirectoryUntilTheEnd(t *testing.T) {
	t.Parallel()
	const name = ".running-server.key"
	meeting, cluster := writeLoopbackMeeting(t, 2)
	servers, directory := startServers(t, meeting, cluster), meeting.getDataDirectory("lab-1")
	meeting.startSpeaker(t, nil)
	var keyFile []byte
	testutil.WaitUntil(t, "lab-1 has stored its keys and media", func() bool {
		keyFile, _ = os.ReadFile(filepath.Join(directory, name)) // It does not exist at first.
		return len(keyFile) > 0 && len(readStoredChunks(t, "q1", directory)) > 0
	})
	if info, err := os.Stat(filepath.Join(directory, name)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("%s is %+v with the error %v, expected the mode 0600", name, info, err)
	}
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, ".replace-"+name), keyFile, 0o600)) // A crash can leave this file.
	if paths := listFilesWithKeys(directory, keyFile); len(paths) != 2 {
		t.Fatalf("setup: the keys are in %q, expected 2 files", paths)
	}

	killProcesses(t, servers[1])
	refill, backup, export := meeting.getDataDirectory("lab-2"), t.TempDir(), t.TempDir()
	testutil.CheckNoError(t, os.RemoveAll(refill))
	meeting.startServer(t, nil, 1).waitForLog(t, "recording reconciled with all siblings")
	link := issueLink(t, meeting.directory, "operator", "operator")
	startProcess(t, nil, "recording", "backup", "--data-directory", directory, "--out", backup).expectExit(t, unverifiedExitCode, "Backed up")
	<-startProcess(t, nil, "recording", "export", "--no-mp4", "--raw-chunks", "--out", export, link).exited
	_, err := os.Stat(filepath.Join(export, "export.json"))
	testutil.CheckNoError(t, err)
	for _, copied := range []string{refill, backup, export} {
		if paths := listFilesWithKeys(copied, keyFile); len(paths) > 0 {
			t.Errorf("the keys of lab-1 are in %q, expected no such file", paths)
		}
	}
	_, token, _ := strings.Cut(link, "#token=")
	for _, prefix := range []string{archive.PathPrefix + "q1/", archive.PathPrefix + "q1/.%2F"} {
		response, err := httpapi.SendRequest(t.Context(), http.DefaultClient, http.MethodGet, cluster.Deployment.GetServerURLs()[0]+prefix+name, token, nil)
		if err == nil {
			_ = response.Body.Close()
		}
		if problem, isProblem := errors.AsType[*httpapi.Problem](err); !isProblem || problem.Status != http.StatusNotFound {
			t.Errorf("GET %s returned the error %v, expected the status 404", prefix+name, err)
		}
	}

	waitForReadiness(t, cluster, 0, http.StatusOK)
	_, err = newConsoleClient(t, meeting, cluster, 0, "producer", "ann").SubmitCommand(t.Context(), control.Action{Kind: control.EndMeeting})
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "no file of lab-1's data directory has its keys", func() bool { return len(listFilesWithKeys(directory, keyFile)) == 0 })
}
