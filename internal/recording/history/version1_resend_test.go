package history_test

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// The speaker is removed at 6 s. An attendee's removal leaves the same files, so a fix needs the speakers' subjects as another input.
func TestVersion1RemovalAppliesToASpeakerWhomNoServerMissed(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "n-restore2", `verdicts are "o{16}"`)
	for name, starts := range map[string][2]string{"offline speaker": {"ooo", "ooo"}, "cut-off region without media": {"oooooooooooooooo", "oooo"}} {
		if actual := judgeVersion1Removal(t, starts[0], starts[1:]); strings.Contains(actual[6:], "o") {
			bug.Errorf("%s: verdicts are %q, expected none on air from 6 s on", name, actual)
		}
	}
}
