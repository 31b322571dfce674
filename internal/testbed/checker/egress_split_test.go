package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestTimelineSplitsTheEgressThatAServerCannotRefuse(t *testing.T) {
	h := newHistory(t, newPlan(), true)
	primarySeed, secondSeed := h.addViewer(), h.addViewer()
	h.scheduleTask(12*time.Second, func() {
		h.sendMessages(primarySeed.host, eastServer, wire.Demand{Stripes: stripe.Manifests})
		h.sendMessages(secondSeed.host, eastServer, wire.Demand{Stripes: stripe.GetMask(stripe.SecondBase)})
		for _, seed := range []*viewer{primarySeed, primarySeed, secondSeed} {
			h.sendMessages(eastServer, seed.host, wire.Manifest{Cause: wire.SeedCause, Encoded: []byte{1}})
		}
		h.sendMessages(eastServer, primarySeed.host, wire.Status{Layout: stripe.Layout{ThumbnailCount: 1, MainCount: 2}})
		h.sendMessages(eastServer, primarySeed.host, wire.Offer{})
		h.shard.NotePacketSent(eastServer, primarySeed.host, 52, nil)
		h.shard.NotePacketSent(eastServer, primarySeed.host, 60, []byte{1, 1})
	})
	var actual [5]int64
	for _, point := range h.evaluateRun().TotalTimeline {
		for index, byteCount := range []int64{point.PrimaryAudioBytes, point.StatusBytes, point.TCPBytes, point.SessionlessBytes, point.ControlBytes} {
			actual[index] += byteCount
		}
	}
	if expected := [5]int64{2000, 1000, 52, 60, 2112}; actual != expected {
		t.Errorf("the bytes of primary audio, Status, TCP, packets outside sessions and all control are %v, expected %v", actual, expected)
	}
}
