package campaign_test

import "testing"

func TestExportIsCompleteAfterAPowerLossUndoesADeletion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9500391)
}

// In this trial the only server with some backstage chunks loses its disk, and so does their speaker.
func TestExportIsCompleteWithoutChunksThatOneServerHadAcknowledged(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9501196)
}

// In this trial a spool loses chunks that its speaker had marked as off air, in a period that the control log has on air.
func TestExportIsCompleteWithoutMarkedChunksOfADamagedSpool(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9501545)
}
