//go:build linux

package runner_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/report"
)

// TestBenchRunKeepsThePromises runs the program on real sockets. A violation always fails it. The
// quality figures count only if the machine kept up, which the report's validity tells.
func TestBenchRunKeepsThePromises(t *testing.T) { checkBenchRun(t, "testdata/small.yaml") }

// The checker reports media before go_live_at as a violation, and the figures need media after it.
func TestBenchRunGoesLiveAtTheScenariosTime(t *testing.T) { checkBenchRun(t, "testdata/waiting.yaml") }

// Only neighbors on data channels can keep the egress of pages under what they receive.
func TestBenchRunLetsPagesSupplyEachOther(t *testing.T) {
	result := checkBenchRun(t, "testdata/pages.yaml")
	if share := result.Classes["home"].EgressShare; !(share < 0.6) || result.PageBytes == 0 {
		t.Errorf("the pages at home have an egress share of %v and a download of %d bytes, expected under 0.6 and above 0", share, result.PageBytes)
	}
	// Only packets that were lost or were still on their way have no cause.
	causes := result.Total.EgressByCause
	if sum := causes.Seeds + causes.Rescues + causes.Leases + causes.ServerFed + causes.Control; !(sum/result.Total.EgressShare > 0.9 && sum/result.Total.EgressShare < 1.1) ||
		!(causes.TCP > 0 && causes.TCP < causes.Control && causes.Control < causes.Seeds+causes.ServerFed) {
		t.Errorf("the causes of egress are %+v, expected mostly media, some of TCP's own bytes, and a sum within 10%% of %v", *causes, result.Total.EgressShare)
	}
	if !(result.Total.AttendeesPerServerCore > 0) {
		t.Errorf("attendees per server core are %v, expected above 0", result.Total.AttendeesPerServerCore)
	}
}

func checkBenchRun(t *testing.T, scenarioPath string) *report.Report {
	t.Helper()
	// The test cache does not see what `go build` reads, but it does see the directories that a test lists.
	for _, sourceDirectory := range []string{"../../../cmd", "../../../internal"} {
		if err := filepath.WalkDir(sourceDirectory, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	executable := filepath.Join(directory, "meshrelay")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executable, "example.com/meshrelay/cmd/meshrelay").CombinedOutput(); err != nil {
		t.Fatalf("build failed: %v\n%s", err, output)
	}
	scale := min(max(runtime.GOMAXPROCS(0)/4, 1), 4)
	output, runError := exec.CommandContext(t.Context(), executable, "bench", "run", scenarioPath, "--workers=3", fmt.Sprint("--scale=", scale), "--out", directory).CombinedOutput()
	t.Logf("%s", output)
	result, err := report.ReadFile(filepath.Join(directory, "report.json"))
	if err != nil {
		t.Fatal(errors.Join(runError, err))
	}
	if (runError == nil) != (result.GetError() == nil) {
		t.Errorf("the command ended with %v and the report says %v, expected both or neither to be an error", runError, result.GetError())
	}
	if table, err := os.ReadFile(filepath.Join(directory, "time.md")); err != nil || !strings.Contains(string(table), "| Capture to saved on two disks |") {
		t.Errorf("time.md is %q (%v), expected a row for saving", table, err)
	}
	if result.CountViolations() > 0 {
		t.Fatalf("violations are %v, expected none: %+v", result.Violations, result.Examples)
	}
	if problems, hasProblems := result.Extra["failures"]; hasProblems {
		t.Fatalf("the run failed: %v", problems)
	}
	if !result.IsValid {
		t.Skipf("no promise was broken, but the machine is too busy to judge quality: %v", result.InvalidReasons)
	}
	for name, figures := range result.Classes {
		if !(figures.AudioOnTime > 0.8 && figures.PictureOnTime > 0.5) {
			t.Errorf("class %s has %v of its audio and %v of its picture on time, expected above 0.8 and 0.5", name, figures.AudioOnTime, figures.PictureOnTime)
		}
	}
	if total := result.Total; !(total.SavedShare > 0.9 && total.ServerCPUSeconds > 0 && total.ServerMaxResidentBytes > 0) {
		t.Errorf("saved share is %v, and servers used %v s and %v bytes, expected above 0.9, 0 and 0", total.SavedShare, total.ServerCPUSeconds, total.ServerMaxResidentBytes)
	}
	return result
}
