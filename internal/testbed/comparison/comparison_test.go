package comparison_test

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/comparison"
	"example.com/meshrelay/internal/testbed/report"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/testutil"
)

// writeRun writes a report in whose second i two regions together played audioShares[i] of the audio that was due.
func writeRun(t *testing.T, directory, name string, violationCount int64, audioShares ...float64) {
	t.Helper()
	result := &checker.Result{
		Violations: map[string]int64{"audio_stall": violationCount}, TotalTimeline: make([]checker.TimelinePoint, 1),
		Total: checker.Figures{AudioOnTime: checker.Figure(audioShares[0]), MainOnTime: 0.5, GoodSessionShare: 1, EgressBytes: 10, DeliveredBytes: 100},
	}
	for second, share := range audioShares {
		for _, onTimeCount := range []float64{100, 200*share - 100} {
			point := checker.TimelinePoint{Second: second}
			point.DueCounts[stripe.AudioLevel].Due, point.DueCounts[stripe.AudioLevel].OnTime = 100, onTimeCount
			result.Timeline = append(result.Timeline, point)
		}
	}
	testutil.CheckNoError(t, report.New(report.Run{}, result).WriteFiles(filepath.Join(directory, name)))
}

func TestTableSumsOnlyTheRunsThatEveryVersionHas(t *testing.T) {
	before, after := t.TempDir(), t.TempDir()
	writeRun(t, before, "pause", 0, 1, 0.89, 0.91)
	writeRun(t, after, "pause", 0, 1, 1, 1)
	writeRun(t, before, "workload-1", 3, 0.5, 0.5)
	writeRun(t, after, "workload-1", 0, 1, 0.5)
	writeRun(t, before, "workload-2", 1, 0.8)
	writeRun(t, after, "workload-2", 1, 0.8)
	writeRun(t, before, "workload-3", 1, 0.5)
	var table strings.Builder
	testutil.CheckNoError(t, comparison.WriteTable(&table, before, after))
	actual := strings.Join(strings.Fields(table.String()), " ")
	for _, expected := range []string{
		"pause 1 -> 0 0 -> 0 100.00 -> 100.00 50.0 -> 50.0 100 -> 100 10.0 -> 10.0 none -> none",
		"2 workloads 3 -> 2 0 -> 0 65.00 -> 90.00 50.0 -> 50.0 100 -> 100 10.0 -> 10.0 audio_stall in 2 -> audio_stall in 1",
		"Not in every directory: workload-3",
	} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the table is\n%s\nexpected the row %q", &table, expected)
		}
	}
	if err := comparison.WriteTable(io.Discard, before, t.TempDir()); err == nil {
		t.Error("an empty directory gives no error, expected one")
	}
}

func TestShippedSetsNameValidScenarios(t *testing.T) {
	for name, expectedWorkloadCount := range map[string]int{"quick": 15, "full": 100} {
		set, err := comparison.LoadSet("../../../scenarios/sets/" + name + ".yaml")
		testutil.CheckNoError(t, err)
		runs, err := set.ListRuns("--seed=7")
		testutil.CheckNoError(t, err)
		if count := len(runs) - len(set.Scenarios); count != expectedWorkloadCount {
			t.Errorf("set %s has %d workloads, expected %d", name, count, expectedWorkloadCount)
		}
		for _, run := range runs[:len(set.Scenarios)] {
			if _, err := scenario.Load(run.Arguments[1]); err != nil || !slices.Contains(run.Arguments, "--seed=7") {
				t.Errorf("%+v gives the error %v, expected none and the seed", run, err)
			}
		}
	}
}

func TestInvalidSetIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"scenarios: [{name: ../outside}]":          `name is "../outside"`,
		"scenarios: [{name: same}, {name: same}]":  `name is "same"`,
		"scenarios: [{name: workload-1}]":          `name is "workload-1"`,
		"scenarios: [{name: a, scale: 2}]":         "scale",
		"workloads: {count: 1, max_attendees: 10}": "expected wider bounds",
	} {
		path := filepath.Join(t.TempDir(), "set.yaml")
		testutil.CheckNoError(t, os.WriteFile(path, []byte(text), 0o600))
		set, err := comparison.LoadSet(path)
		if err == nil {
			_, err = set.ListRuns()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %q", text, err, expected)
		}
	}
}

func TestRunThatCrashesIsAnErrorDespiteAnEarlierReport(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("needs the program false")
	}
	executor := comparison.Executor{Executable: "false", OutputDirectory: t.TempDir(), JobCount: 1, Progress: io.Discard}
	writeRun(t, executor.OutputDirectory, "pause", 0, 1)
	if err := executor.ExecuteRuns(t.Context(), []comparison.Run{{Name: "pause"}}); err == nil || !strings.Contains(err.Error(), "run pause: no report") {
		t.Errorf("the error is %v, expected one that names the run", err)
	}
}
