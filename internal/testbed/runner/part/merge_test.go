package part_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/runner/part"
	"example.com/meshrelay/internal/testbed/scenario"
)

// writeParts writes the two parts of a run, after change has edited the second, and returns their directory.
func writeParts(t *testing.T, change func(second *part.Part)) string {
	t.Helper()
	source, err := scenario.Load("../../../../scenarios/home-day.yaml")
	if err == nil {
		source, err = source.ApplyScale(0.001)
	}
	if err != nil {
		t.Fatal(err)
	}
	encodedScenario, err := json.Marshal(source)
	if err != nil {
		t.Fatal(err)
	}
	var summary bytes.Buffer
	if err := checker.NewSummary().Encode(&summary); err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	for worker := range 2 {
		written := &part.Part{
			RunID: 7, WorkerCount: 2, Scenario: encodedScenario, Summary: summary.Bytes(),
			Statistics: part.Statistics{Worker: worker, SentCount: 1000, ReceivedCount: 1000},
		}
		if worker == 1 {
			change(written)
		}
		if err := written.WriteFile(directory); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestMergeMarksIncompleteRunsInvalid(t *testing.T) {
	for expected, change := range map[string]func(*part.Part){
		"":                                   func(*part.Part) {},
		"workers are missing, among them [1": func(second *part.Part) { second.Statistics.Worker = 2 },
		"real sockets lost 1.50%":            func(second *part.Part) { second.Statistics.ReceivedCount = 970 },
		"worker 1 was ready 1s after":        func(second *part.Part) { second.StartDelay = time.Second },
		"links of servers ran 11 ms late":    func(second *part.Part) { second.Lags.AddSample(part.ServerLag, 11*time.Millisecond) },
		"other workers arrived 11 ms late":   func(second *part.Part) { second.Lags.AddSample(part.TransferLag, 11*time.Millisecond) },
		"worker 1: the server ended":         func(second *part.Part) { second.Problems = []string{"the server ended"} },
	} {
		merged, err := part.Merge([]string{writeParts(t, change)})
		if err != nil {
			t.Fatal(err)
		}
		if reasons := strings.Join(merged.InvalidReasons, "; "); merged.IsValid != (expected == "") || !strings.Contains(reasons, expected) {
			t.Errorf("valid is %t with the reasons %q, expected the reason %q", merged.IsValid, reasons, expected)
		}
	}
}

func TestMergeRejectsPartsThatDoNotBelongTogether(t *testing.T) {
	intact, truncated := writeParts(t, func(*part.Part) {}), writeParts(t, func(*part.Part) {})
	if err := os.Truncate(filepath.Join(truncated, "worker-0001.part"), 500); err != nil {
		t.Fatal(err)
	}
	for expected, paths := range map[string][]string{
		"parts of different runs":          {writeParts(t, func(second *part.Part) { second.RunID++ })},
		"both parts of worker 0":           {intact, intact},
		"holds no .part file":              {t.TempDir()},
		"worker-0001.part: unexpected EOF": {truncated},
	} {
		if _, err := part.Merge(paths); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}
