package systemtest_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

var (
	syncPattern   = regexp.MustCompile(`fsync\(\d+<([^>]+)>`)
	createPattern = regexp.MustCompile(`mkdirat\([^"]*"([^"]+)"|openat\([^"]*"([^"]+)", [A-Z_|]*O_CREAT`)
	renamePattern = regexp.MustCompile(`renameat2?\([^"]*"([^"]+)"[^"]*"([^"]+)"`)
)

// checkDurability runs meshrelay with arguments, and fails unless it syncs each file and directory that it changes below root.
func checkDurability(t *testing.T, root string, expectedCode int, arguments ...string) {
	t.Helper()
	tracePath := filepath.Join(t.TempDir(), "trace")
	tracer := []string{testutil.FindProgram(t, "strace"), "-f", "-y", "-o", tracePath, "-e", "trace=fsync,openat,mkdirat,/^renameat"}
	startProcess(t, tracer, arguments...).expectExit(t, expectedCode, "")
	trace, err := os.ReadFile(tracePath)
	testutil.CheckNoError(t, err)
	isUnsynced := map[string]bool{}
	for line := range strings.Lines(string(trace)) {
		if match := syncPattern.FindStringSubmatch(line); match != nil {
			isUnsynced[match[1]] = false
		} else if match := createPattern.FindStringSubmatch(line); match != nil {
			path := match[1] + match[2]
			isUnsynced[path], isUnsynced[filepath.Dir(path)] = true, true
		} else if match := renamePattern.FindStringSubmatch(line); match != nil {
			isUnsynced[match[2]], isUnsynced[filepath.Dir(match[2])] = isUnsynced[match[1]], true
		}
	}
	changedCount := 0
	testutil.CheckNoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if _, isChanged := isUnsynced[path]; isChanged {
			changedCount++
		}
		if isUnsynced[path] {
			t.Errorf("%s has not synced %s after its last change, expected an fsync", arguments[0], path)
		}
		return err
	}))
	if changedCount == 0 {
		t.Errorf("the trace of %s shows no change below %s, expected some", arguments[0], root)
	}
}

func TestCommandsSyncTheirFilesBeforeTheyExit(t *testing.T) {
	t.Parallel()
	root, err := filepath.EvalSymlinks(t.TempDir())
	testutil.CheckNoError(t, err)
	directory := filepath.Join(root, "new", "deployment")
	checkDurability(t, root, 0, "init", directory, "--no-tls", "--region=lab=127.0.0.1,127.0.0.2")
	checkDurability(t, root, 0, "token", directory, "--role=speaker", "--subject=ann", "--out", filepath.Join(root, "link"))
	checkDurability(t, root, 0, "deployment", "add-server", directory, "lab", "127.0.0.3", "--no-tls")
	arguments := []string{"recording", "export", "--meeting=all-hands", "--no-mp4", "--raw-chunks", "--out", filepath.Join(root, "exports", "first")}
	paths, err := filepath.Glob("testdata/version1/deployment/servers/*/data")
	testutil.CheckNoError(t, err)
	for _, path := range paths {
		arguments = append(arguments, "--data-directory", path)
	}
	checkDurability(t, root, unverifiedExitCode, arguments...) // The recorded meeting has not ended.
	checkDurability(t, root, unverifiedExitCode, "recording", "backup", "--data-directory", paths[0], "--out", filepath.Join(root, "backups", "first"))
}

func TestInitLeavesNothingAfterAFailedWrite(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	arguments := []string{"init", filepath.Join(root, "deployment"), "--no-tls", "--region=lab=127.0.0.1,127.0.0.2"}
	startProcess(t, []string{"sh", "-c", `trap '' XFSZ; ulimit -f 1; exec "$@"`, "sh"}, arguments...).expectExit(t, 1, "file too large")
	if entries, err := os.ReadDir(root); err != nil || len(entries) > 0 {
		t.Errorf("the directory has %v with the error %v, expected nothing", entries, err)
	}
	startProcess(t, nil, arguments...).expectExit(t, 0, "Wrote meeting")
}
