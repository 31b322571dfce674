package cell

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

// Savings above the cost of a manifest would give copies of audio a negative rate.
func TestSavingsOfIdleManifestsDoNotCountInTheFirstSecondOfMedia(t *testing.T) {
	const idleSavingBytes, activeSavingBytes = 256, 9000
	feed, mask := &feeder{cellState: &cellState{}}, stripe.GetMask(int(stripe.AudioLevel))
	for range 600 {
		feed.excerpts.savings.AddBytes(mask, idleSavingBytes)
		feed.updateExcerptSavings()
	}
	feed.excerpts.savings.AddBytes(mask, activeSavingBytes)
	if feed.excerpts.savings.CloseSecond(); feed.excerpts.savings.GetRate(mask) != activeSavingBytes {
		t.Errorf("the saving is %d bytes per second, expected %d", feed.excerpts.savings.GetRate(mask), activeSavingBytes)
	}
}
