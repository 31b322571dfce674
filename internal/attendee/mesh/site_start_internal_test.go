package mesh

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

func TestRescuesDoNotWaitForTheDialOfADataChannelOnALAN(t *testing.T) {
	for _, usesDataChannel := range []bool{false, true} {
		table := stripeTable{sharedState: &sharedState{}, uplink: &uplinkState{site: sitePath{roundTrip: time.Millisecond}}}
		table.states[stripe.Fallback].supplier = &Supplier{isLocal: true, usesDataChannel: usesDataChannel}
		if isStarting := table.isStartingOnLAN(stripe.Fallback); isStarting == usesDataChannel {
			t.Errorf("isStartingOnLAN is %t during a dial with usesDataChannel %t, expected %t", isStarting, usesDataChannel, !isStarting)
		}
	}
}
