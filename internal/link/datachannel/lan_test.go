package datachannel_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
)

func TestNewLinkOnALANTakesItsFirstVideoBesideTheManifests(t *testing.T) {
	const catchUpBytes, maxStepCount = 50_000, 50
	network := newNetwork()
	network.dialWithTicket(stripe.GetMask(stripe.Base)|videoStripes, true)
	for step := 0; len(network.consumer.established) == 0; step++ {
		if step == maxStepCount {
			t.Fatalf("no link is established after %d steps, expected one", step)
		}
		network.advance(stepDuration)
	}
	for id := range network.supplier.remotes {
		network.supplier.backlogs[id] = catchUpBytes
	}
	sender := network.supplier.established[0]
	pathIndex, _ := sender.SplitCounter(sender.Send([]byte("video"), true))
	network.advance(stepDuration)
	if pathIndex == 0 || len(network.consumer.counters) != 1 {
		t.Errorf("%d packets of video arrived on association %d, expected 1 on another than the first", len(network.consumer.counters), pathIndex)
	}
}

func TestLocalLinkCorrectsTheRoundTripOfASlowStart(t *testing.T) {
	network := newNetwork()
	link := network.dialWithTicket(stripe.GetMask(stripe.Base), true)
	for range 60 {
		network.now = network.now.Add(40 * time.Millisecond)
		network.advance(stepDuration)
	}
	initial := link.GetHandshakeRoundTrip()
	network.advance(2 * time.Second)
	if actual := max(link.GetHandshakeRoundTrip(), network.supplier.established[0].GetHandshakeRoundTrip()); actual >= initial || actual > 3*stepDuration {
		t.Errorf("the round trip is %v after initially %v, expected about %v at both ends", actual, initial, 2*stepDuration)
	}
}
