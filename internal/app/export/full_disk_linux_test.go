package export_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/testbed/testutil"
)

// TestFailedWriteLeavesNoCutOffFile runs in a child process, because it limits the size of the whole process's files. Those of the
// parent include the log that the go command keeps for its cache.
func TestFailedWriteLeavesNoCutOffFile(t *testing.T) {
	const childVariable = "MESHRELAY_TEST_FILE_SIZE_LIMIT"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("--- PASS")) {
			t.Errorf("the child process ended with the error %v, expected a pass:\n%s", err, output)
		}
		return
	}
	var original syscall.Rlimit
	testutil.CheckNoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	signal.Ignore(syscall.SIGXFSZ)
	defer signal.Reset(syscall.SIGXFSZ)
	directory := t.TempDir()
	_, err := export.WriteFiles(t.Context(), writeOverlappingVoices(t, 0).openArchive(), export.Options{
		OutputDirectory: directory,
		ReportProgress: func(stage export.Stage, percent int) {
			if stage == export.SortingStage && percent == 100 {
				testutil.CheckNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 4096, Max: original.Max}))
			}
		},
	})
	testutil.CheckNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original))
	if actual := listFiles(t, directory); err == nil || len(actual) > 0 {
		t.Errorf("the error is %v and the files are %q, expected an error and no file", err, actual)
	}
}

func TestFailedFFmpegLeavesNoCutOffMP4(t *testing.T) {
	checkFailedFFmpeg(t, "#!/bin/sh\ntrap '' XFSZ\nulimit -f 8\nexec '%s' \"$@\"\n")
}

// ffmpeg 5 exits with 0 if only the end of its file was not written.
func TestFFmpegThatHidesItsFailureLeavesNoCutOffMP4(t *testing.T) {
	checkFailedFFmpeg(t, "#!/bin/sh\ntrap '' XFSZ\nulimit -f 8\n'%s' \"$@\"\nexit 0\n")
}

// checkFailedFFmpeg exports with the script that scriptFormat makes of ffmpeg's path.
func checkFailedFFmpeg(t *testing.T, scriptFormat string) {
	directory, scriptPath := t.TempDir(), filepath.Join(t.TempDir(), "ffmpeg")
	script := fmt.Sprintf(scriptFormat, testutil.FindProgram(t, "ffmpeg"))
	testutil.CheckNoError(t, os.WriteFile(scriptPath, []byte(script), 0o700))
	options := export.Options{OutputDirectory: directory, FFmpegPath: scriptPath}
	_, err := export.WriteFiles(t.Context(), writeOverlappingVoices(t, 0).openArchive(), options)
	if _, hasStatus := errors.AsType[*exec.ExitError](err); hasStatus {
		t.Errorf("the error %q has ffmpeg's exit status, expected none, since the command would exit with it", err)
	}
	expected := []string{export.SummaryFileName, "programme.mkv", "speakers/speaker-1.mkv", "speakers/speaker-2.webm"}
	if actual := listFiles(t, directory); err == nil || !slices.Equal(actual, expected) {
		t.Errorf("the error is %v and the files are %q, expected an error and %q", err, actual, expected)
	}
}
