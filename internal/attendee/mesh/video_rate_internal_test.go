package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
)

// The tracker may give an attendee less than fits its downlink.
func TestPictureAloneMayTakeAllThatAudioLeavesOfALimitedDownlink(t *testing.T) {
	const limit, stripeRate = 150_000, 20_000
	shared := &sharedState{store: &store.Store{Layout: stripe.Layout{ThumbnailCount: 2, MainCount: 4}}}
	suppliers := supplierSet{sharedState: shared, downlink: &downlinkState{sharedState: shared, limit: limit}, table: &stripeTable{sharedState: shared}, consumers: &consumerSet{}}
	suppliers.downlink.costs.duration = time.Second
	for index := range shared.store.Layout.GetCount() {
		suppliers.downlink.costs.byteCounts[index] = stripeRate
	}
	suppliers.table.states[stripe.Fallback].planned = wire.ServerSupplier
	for _, level := range []stripe.Level{stripe.PictureLevel, stripe.ThumbnailLevel, stripe.FullLevel} {
		suppliers.downlink.level = level
		rate, expected := suppliers.getVideoRateLimit(&Supplier{}, stripe.GetMask(stripe.Fallback)), limit-audioReservePercent*stripeRate/100
		if rate != expected {
			t.Errorf("the picture's limit is %d bytes/s if level %d fits, expected %d", rate, level, expected)
		}
	}
}
