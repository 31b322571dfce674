package cell

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// discardingSession is on UDP.
type discardingSession struct{ peerlink.Session }

func (discardingSession) GetEndpoint() node.Endpoint  { return node.Endpoint{} }
func (discardingSession) GetPacketFormat() (int, int) { return 1200, 0 }
func (discardingSession) Send([]byte, bool) uint32    { return 0 }

type ignoringOutbox struct{}

func (ignoringOutbox) SendDirective(*tracker.Member, wire.Directive) {}

// A tick queues directives before it resends the overdue ones.
func TestOnlyDirectivesThatWereSentCountAsLostOnTheLinkOfASite(t *testing.T) {
	shared := &cellState{now: clock.Instant(time.Hour), sender: &peerlink.Sender{}}
	shared.tracker = tracker.New(settings.GetDefaults(), rand.New(rand.NewPCG(1, 1)), ignoringOutbox{})
	outbox := directiveSender{cellState: shared, gate: &egressGate{cellState: shared}}
	var attendee *client
	for index := range byte(100) {
		attendee = &client{link: peerlink.Link{Session: discardingSession{}, LastReceive: shared.now}}
		profile := tracker.Profile{Key: [32]byte{index + 1}, Site: "office", LocalAddress: netip.MustParseAddrPort("10.0.0.1:4000")}
		attendee.member = shared.tracker.AddMember(shared.now, attendee, profile, &wire.Join{}, &wire.Report{})
		outbox.queueDirective(attendee, wire.Directive{Action: wire.SetLevelAction})
	}
	if outbox.resendDirectives(); attendee.member.IsSiteCongested(shared.now) {
		t.Fatal("the site is congested after the first transmissions, expected no loss")
	}
	shared.now = shared.now.Add(2 * directiveTimeout)
	if outbox.resendDirectives(); !attendee.member.IsSiteCongested(shared.now) {
		t.Error("the site is not congested after no directive was acknowledged, expected that")
	}
}
