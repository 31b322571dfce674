package cell

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

func TestClientSetKeepsItsIndexesAfterARemoval(t *testing.T) {
	clients := newClientSet()
	first, second, other := &client{key: [32]byte{1}, subject: "a"}, &client{key: [32]byte{2}, subject: "a"}, &client{key: [32]byte{3}, subject: "b"}
	for _, attendee := range []*client{first, second, other} {
		clients.addClient(attendee)
	}
	clients.removeClient(first)
	clients.removeClient(other)
	if expected := []*client{second}; !slices.Equal(clients.list, expected) || !slices.Equal(clients.bySubject["a"], expected) || second.index != 0 {
		t.Errorf("list is %v, bySubject %v and index %d, expected only the second client, at index 0", clients.list, clients.bySubject, second.index)
	}
	if len(clients.byKey) != 1 || len(clients.bySubject) != 1 {
		t.Errorf("byKey has %d entries and bySubject %d, expected 1 each", len(clients.byKey), len(clients.bySubject))
	}
}

func TestWaitDirectiveReplacesTheUnacknowledgedOnes(t *testing.T) {
	outbox, attendee := directiveSender{}, &client{}
	outbox.queueDirective(attendee, wire.Directive{Action: wire.SetLevelAction})
	outbox.queueDirective(attendee, wire.Directive{Action: wire.WaitAction})
	attendee.acknowledgeDirectives(wire.DirectiveAck{NextSequence: 1})
	if len(attendee.directives) != 1 || attendee.directives[0].Sequence != 1 || len(outbox.unsent) != 1 {
		t.Errorf("directives is %+v with %d unsent clients, expected only sequence 1 and one client", attendee.directives, len(outbox.unsent))
	}
}

func TestFeederEndsAnExpiredLease(t *testing.T) {
	attendee := &client{subscription: subscription{granted: stripe.Manifests, isSubscriber: true, demandExpiry: 5}}
	feeds := feeder{cellState: &cellState{now: 5}, subscribers: []*client{attendee}}
	if feeds.feedSubscribers(nil, true); len(feeds.subscribers) > 0 || attendee.granted != 0 {
		t.Errorf("%d subscribers remain and granted is %v, expected none", len(feeds.subscribers), attendee.granted)
	}
}

func TestRescuerForgetsTheRefusedLeaseOfARemovedAttendee(t *testing.T) {
	rescues := rescuer{cellState: &cellState{}, refusedLeases: []refusedLease{{client: &client{isRevoked: true}}}}
	if rescues.backfillRefusedLeases(); len(rescues.refusedLeases) > 0 {
		t.Errorf("%d refused leases remain, expected none", len(rescues.refusedLeases))
	}
}
