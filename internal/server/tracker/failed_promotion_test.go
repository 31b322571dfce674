package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
)

// Some of these allowances pay for only a part of the stripes of the next level, so each promotion fails halfway.
func TestFailedPromotionLeavesNobodyAStripeThatNobodyPlays(t *testing.T) {
	defaults := settings.GetDefaults()
	layout := defaults.GetStripeLayout()
	for allowance := 300e3; allowance <= 900e3; allowance += 25e3 {
		meeting, unusedCount := newCell(t, 1, allowance), 0
		meeting.addPeersInTurn(4, wire.Blocked, 10e6)
		meeting.addPeersInTurn(3, wire.Cone, 10e6)
		for range 50 {
			meeting.runTicks(1)
			for _, member := range meeting.peers {
				played := layout.GetLevelStripes(member.level) | stripe.Manifests
				for index, supplier := range member.suppliers {
					if supplier != wire.NoSupplier && !played.Contains(index) && member.member.GetWeight(index) <= 1 {
						unusedCount++
					}
				}
			}
		}
		if unusedCount > 0 {
			t.Errorf("with an allowance of %.0f, members received stripes that they neither play nor pass on %d times in 50 ticks, expected never", allowance, unusedCount)
		}
	}
}
