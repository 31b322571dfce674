package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

func TestExportIsCompleteAfterAPowerLossUndoesADeletion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9500391)
}

// In this trial the only server with some backstage chunks loses its disk, and so does their speaker.
func TestExportIsCompleteWithoutChunksThatOneServerHadAcknowledged(t *testing.T) {
	t.Parallel()
	checkSeedsPass(knownbug.ExpectFailure(t, "n-campaign14",
		`problems\n  wrong_export_status: count is 2; at [\d.]+ s export has every saved chunk, and is not complete [^\n]*acknowledged chunks of speaker 1's[^\n]*\nexpected none$`), 9501196)
}

// In this trial a spool loses chunks that its speaker had marked as off air, in a period that the control log has on air.
func TestExportIsCompleteWithoutMarkedChunksOfADamagedSpool(t *testing.T) {
	t.Parallel()
	checkSeedsPass(knownbug.ExpectFailure(t, "n-campaign14",
		`problems\n  wrong_export_status: count is 2; at [\d.]+ s export has every saved chunk, and is not complete [^\n]*speaker 2 in epoch [^\n]*\nexpected none$`), 9501545)
}
