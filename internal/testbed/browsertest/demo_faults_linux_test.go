package browsertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// findChildProcess returns the ID of a child of the process with parentID whose command line has fragment.
func findChildProcess(t *testing.T, parentID int, fragment string) int {
	t.Helper()
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parentID))
	testutil.CheckNoError(t, err)
	for _, path := range paths {
		children, _ := os.ReadFile(path) // A thread can end.
		for child := range strings.FieldsSeq(string(children)) {
			if commandLine, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.Contains(string(commandLine), fragment) {
				id, err := strconv.Atoi(child)
				testutil.CheckNoError(t, err)
				return id
			}
		}
	}
	t.Fatalf("process %d has no child with %q in its command line", parentID, fragment)
	return 0
}

func TestDemoOutlastsAKilledServerAndReservesItsSpeakerIDs(t *testing.T) {
	runInParallel(t)
	directory := filepath.Join(t.TempDir(), "demo")
	command, readOutput := startDemo(t, "--directory", directory)
	link, err := exec.CommandContext(t.Context(), getProgram(t), "token", directory, "--role", "speaker", "--subject", "ann", "--region", "europe").Output()
	testutil.CheckNoError(t, err)
	_, token, _ := strings.Cut(strings.TrimSpace(string(link)), "#token=")
	if claims, err := auth.ReadClaims(token); err != nil || claims.Speaker <= 5 {
		t.Errorf("the new link has the speaker ID %d with the error %v, expected one above those of the demo's 5 speakers", claims.Speaker, err)
	}
	testutil.CheckNoError(t, syscall.Kill(findChildProcess(t, command.Process.Pid, "asia-3"), syscall.SIGKILL))
	time.Sleep(2 * time.Second) // The demo looks at its servers twice a second.
	testutil.CheckNoError(t, command.Process.Signal(os.Interrupt))
	if err := command.Wait(); err != nil || !strings.Contains(readOutput(), "Stopped:  asia-3\nNo promise was broken") {
		t.Errorf("the demo ended with %v, expected success:\n%s", err, readOutput())
	}
}
