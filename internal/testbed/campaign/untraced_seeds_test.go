package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// A speaker's computer returns with an old copy of its disk.
func TestProgrammeHasEachFrameOnceAfterASpeakersDiskIsRestored(t *testing.T) {
	t.Parallel()
	checkSeedsPass(knownbug.ExpectFailure(t, "J-13", `problems\n  wrong_chunk: count is 2\d; at 35\.000 s programme holds frame [^\n]*expected it once\nexpected none$`), 9800598)
}

func TestMainVideoReturnsAfterTheRemovalOfASpeaker(t *testing.T) {
	t.Parallel()
	checkSeedsPass(knownbug.ExpectFailure(t, "n-campaign13", `problems(\n  liveness_main: region[01] has a share of 0\.000 [^\n]*){2}\nexpected none$`), 9800687)
}
