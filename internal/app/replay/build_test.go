package replay

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOnlyAReplayThatIsNotProvenCompleteKeepsItsProblems(t *testing.T) {
	for isComplete, expectedCount := range map[bool]int{true: 0, false: 1} {
		directory, summary := t.TempDir(), export.Summary{IsComplete: isComplete}
		summary.Problems = []string{"europe-2: server is unreachable"}
		testutil.CheckNoError(t, os.WriteFile(filepath.Join(directory, export.MixedFileName), []byte("video"), 0o600))
		contents, _, err := convertExport(t.Context(), directory, summary)
		if testutil.CheckNoError(t, err); len(contents.Problems) != expectedCount {
			t.Errorf("with IsComplete %v, the problems are %q, expected %d", isComplete, contents.Problems, expectedCount)
		}
	}
}
