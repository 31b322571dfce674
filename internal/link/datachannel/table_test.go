package datachannel_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	stepDuration = 5 * time.Millisecond
	videoStripes = stripe.Mask(0b111_0000)
)

var (
	lanHost     = wire.HostCandidate{IP: netip.MustParseAddr("192.168.1.9"), Port: 5000}
	foreignHost = wire.HostCandidate{IP: netip.MustParseAddr("198.51.100.7"), Port: 53}
)

// network is two attendees and their cell. Every delivery takes one step.
type network struct {
	defersAssociations bool
	now                clock.Instant
	consumer, supplier *end
	pending            []func()
}

// end is the Driver and the Handler of one table. The public port and the fingerprint of an association are its ID.
type end struct {
	editGathering func(gathering *datachannel.Gathering, stunServers []netip.AddrPort)
	*datachannel.Table
	network *network
	other   *end
	key     [32]byte
	// observedCount is the number of different STUN answers that an association gets.
	observedCount   int
	lostSignalCount int
	signals         []wire.Signal
	// remotes has the associations that are not closed, and is nil for those that are not connected.
	remotes             map[datachannel.AssociationID]*datachannel.Remote
	backlogs            map[datachannel.AssociationID]int
	established, closed []*datachannel.Link
	counters            []uint32
}

func newNetwork() *network {
	created := &network{now: clock.Instant(time.Hour)}
	newEnd := func(keyByte byte) *end {
		added := &end{network: created, key: [32]byte{1: keyByte}, observedCount: 1}
		added.remotes, added.backlogs = map[datachannel.AssociationID]*datachannel.Remote{}, map[datachannel.AssociationID]int{}
		added.Table = datachannel.NewTable(datachannel.Config{Driver: added, Handler: added})
		added.BeginEvent(created.now)
		return added
	}
	created.consumer, created.supplier = newEnd(1), newEnd(2)
	created.consumer.other, created.supplier.other = created.supplier, created.consumer
	return created
}

func (network *network) advance(duration time.Duration) {
	for range duration / stepDuration {
		network.now = network.now.Add(stepDuration)
		network.consumer.BeginEvent(network.now)
		network.supplier.BeginEvent(network.now)
		due := network.pending
		network.pending = nil
		for _, task := range due {
			task()
		}
		network.consumer.HandleTick(network.defersAssociations)
		network.supplier.HandleTick(false)
	}
}

func (own *end) schedule(task func()) { own.network.pending = append(own.network.pending, task) }

func (own *end) newDirective(action wire.Action, stripes stripe.Mask, isLocal bool) *wire.Directive {
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, own.key[1]}), 443)
	return &wire.Directive{Action: action, Stripes: stripes, Peer: wire.GetPeerID(own.key), Key: own.key, Address: address, IsLocal: isLocal}
}

func (network *network) dialWithTicket(stripes stripe.Mask, isLocal bool) *datachannel.Link {
	network.supplier.ApplyDirective(network.consumer.newDirective(wire.ServeAction, stripes, isLocal))
	network.supplier.ExpectLink(wire.GetPeerID(network.consumer.key))
	return network.consumer.Dial(network.supplier.newDirective(wire.PullAction, stripes, isLocal), nil)
}

func (own *end) OpenAssociation(id datachannel.AssociationID, _ bool, stunServers []netip.AddrPort) {
	own.remotes[id] = nil
	gathering := datachannel.Gathering{Description: wire.Description{
		Fingerprint: [32]byte{byte(id)}, Username: "user", Password: "passwordpasswordpassword", Hosts: [...]wire.HostCandidate{lanHost, foreignHost},
	}}
	for index := range own.observedCount {
		gathering.Observed = append(gathering.Observed, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(id)+uint16(1000*index)))
	}
	if own.editGathering != nil {
		own.editGathering(&gathering, stunServers)
	}
	own.schedule(func() { own.HandleGathering(id, &gathering) })
}

func (own *end) getRemoteID(id datachannel.AssociationID) datachannel.AssociationID {
	return datachannel.AssociationID(own.remotes[id].Description.Fingerprint[0])
}

func (own *end) ConnectAssociation(id datachannel.AssociationID, remote *datachannel.Remote) {
	own.remotes[id] = new(*remote)
	if remoteID := own.getRemoteID(id); own.other.remotes[remoteID] != nil {
		own.schedule(func() {
			own.HandleAssociationOpen(id)
			own.other.HandleAssociationOpen(remoteID)
		})
	}
}

func (own *end) SendMessage(id datachannel.AssociationID, message []byte) {
	remoteID, data := own.getRemoteID(id), bytes.Clone(message)
	own.schedule(func() { own.other.HandleAssociationMessage(remoteID, data) })
}

func (own *end) SendSignal(signal wire.Signal) {
	own.signals, signal.Peer = append(own.signals, signal), wire.GetPeerID(own.key)
	if len(own.signals) > own.lostSignalCount {
		own.schedule(func() { own.other.HandleSignal(&signal) })
	}
}

func (own *end) GetBacklogBytes(id datachannel.AssociationID) int { return own.backlogs[id] }
func (own *end) CloseAssociation(id datachannel.AssociationID)    { delete(own.remotes, id) }
func (*end) AcceptLink([32]byte) (any, error)                     { return struct{}{}, nil }
func (*end) GetSTUNServer() netip.AddrPort                        { return netip.AddrPort{} }
func (own *end) HandleLinkClosed(link *datachannel.Link)          { own.closed = append(own.closed, link) }

func (own *end) HandleLinkEstablished(link *datachannel.Link) {
	own.established = append(own.established, link)
}

func (own *end) HandleLinkMessage(_ *datachannel.Link, counter uint32, _ []byte) {
	own.counters = append(own.counters, counter)
}

func TestLinkOpensAlthoughSignalsAreLost(t *testing.T) {
	network := newNetwork()
	network.consumer.lostSignalCount, network.supplier.lostSignalCount = 1, 1
	link := network.dialWithTicket(stripe.GetMask(4), false)
	network.advance(2 * datachannel.DialTimeout)
	accepted := network.supplier.established
	if len(network.consumer.established) != 1 || len(accepted) != 1 || len(network.consumer.closed) != 0 {
		t.Fatalf("%d and %d links are established, expected one at each end", len(network.consumer.established), len(accepted))
	}
	if accepted[0].GetRemoteKey() != network.consumer.key || link.GetHandshakeRoundTrip() != 2*stepDuration {
		t.Errorf("key is %x and round trip %v, expected the ticket's and %v",
			accepted[0].GetRemoteKey(), link.GetHandshakeRoundTrip(), 2*stepDuration)
	}
}

func TestSupplierRevealsNothingWithoutATicket(t *testing.T) {
	for name, prepare := range map[string]func(*network){
		"none": func(*network) {},
		"for another": func(network *network) {
			network.supplier.ApplyDirective((&end{key: [32]byte{1: 3}}).newDirective(wire.ServeAction, videoStripes, false))
		},
		"expired": func(network *network) {
			network.supplier.ApplyDirective(network.consumer.newDirective(wire.ServeAction, videoStripes, false))
			network.supplier.ExpectLink(wire.GetPeerID(network.consumer.key))
			network.advance(5 * time.Second)
		},
	} {
		network := newNetwork()
		prepare(network)
		network.consumer.Dial(network.supplier.newDirective(wire.PullAction, videoStripes, false), nil)
		network.advance(datachannel.DialTimeout)
		signalCount, openCount := len(network.supplier.signals), len(network.supplier.remotes)+len(network.consumer.remotes)
		if signalCount != 0 || openCount != 0 || len(network.consumer.closed) != 1 {
			t.Errorf("%s: %d answers, %d associations and %d failed dials, expected 0, 0 and 1",
				name, signalCount, openCount, len(network.consumer.closed))
		}
	}
}

func TestTicketBoundsTheAssociationsThatAConsumerOpens(t *testing.T) {
	network := newNetwork()
	network.supplier.ApplyDirective(network.consumer.newDirective(wire.ServeAction, 0b11_0000, false))
	for range 10 {
		network.consumer.Dial(network.supplier.newDirective(wire.PullAction, ^stripe.Mask(0), false), nil)
		network.advance(200 * time.Millisecond)
	}
	if count := len(network.supplier.remotes); count != 4 {
		t.Errorf("the supplier has %d associations, expected 4: two links with two stripes", count)
	}
}

func TestLocalAddressesStayWithinTheSiteAndNameNoForeignHost(t *testing.T) {
	for isLocal, expectedHosts := range map[bool][wire.MaxHostCount]wire.HostCandidate{false: {}, true: {lanHost}} {
		network := newNetwork()
		network.dialWithTicket(stripe.GetMask(4), isLocal)
		network.advance(time.Second)
		remote := network.consumer.remotes[1]
		if remote.Description.Hosts != expectedHosts || remote.PublicIP.String() != "203.0.113.2" {
			t.Errorf("local %t: remote is %+v, expected the hosts %v and the directive's IP address", isLocal, remote, expectedHosts)
		}
		if sent := network.supplier.signals[0].Description.Hosts[0]; (sent == lanHost) != isLocal {
			t.Errorf("local %t: the answer has the host %v, expected one only within the site", isLocal, sent)
		}
	}
}

func TestLinkGetsAnAssociationPerStripeOutsideALAN(t *testing.T) {
	for isLocal, expectedCount := range map[bool]int{false: 4, true: 3} {
		network := newNetwork()
		network.dialWithTicket(stripe.GetMask(stripe.Base), isLocal)
		network.advance(time.Second)
		network.consumer.ApplyDirective(network.supplier.newDirective(wire.PullAction, videoStripes, isLocal))
		network.advance(100 * time.Millisecond) // The ticket is late.
		network.supplier.ApplyDirective(network.consumer.newDirective(wire.ServeAction, videoStripes, isLocal))
		network.advance(2 * datachannel.DialTimeout)
		if count := len(network.consumer.remotes); count != expectedCount || len(network.supplier.remotes) != count {
			t.Errorf("local %t: %d and %d associations, expected %d", isLocal, count, len(network.supplier.remotes), expectedCount)
		}
	}
}

func TestLongPathGetsTwoAssociationsPerVideoStripe(t *testing.T) {
	network := newNetwork()
	network.dialWithTicket(stripe.GetMask(stripe.Base)|videoStripes, false)
	for range 100 {
		network.now = network.now.Add(40 * time.Millisecond)
		network.advance(stepDuration)
	}
	if count := len(network.consumer.remotes); count != 7 || len(network.supplier.remotes) != count {
		t.Errorf("%d and %d associations at a round trip of 90 ms, expected 7", count, len(network.supplier.remotes))
	}
}

func TestDeferringLinkGetsFurtherAssociationsOnlyOnALAN(t *testing.T) {
	for isLocal, expectedCount := range map[bool]int{false: 1, true: 3} {
		network := newNetwork()
		network.defersAssociations = true
		network.dialWithTicket(stripe.GetMask(stripe.Base)|videoStripes, isLocal)
		network.advance(2 * datachannel.DialTimeout)
		if count := len(network.consumer.remotes); count != expectedCount {
			t.Errorf("local %t: %d associations, expected %d", isLocal, count, expectedCount)
		}
	}
}

func TestVideoAvoidsBacklogsAndNeverDelaysManifests(t *testing.T) {
	network := newNetwork()
	receiver := peerlink.Link{Session: network.dialWithTicket(stripe.GetMask(stripe.Base)|0b11_0000, false)}
	network.advance(time.Second)
	sender, backlogs := network.supplier.established[0], network.supplier.backlogs
	checkPaths := func(expected []int, expectedLossCount int, packets ...bool) {
		t.Helper()
		for _, isVideo := range packets {
			sender.Send([]byte("packet"), isVideo)
		}
		network.advance(stepDuration)
		var paths []int
		lossCount := 0
		for _, counter := range network.consumer.counters {
			path, _ := sender.SplitCounter(counter)
			nack, _ := receiver.NoteReceive(network.now, counter)
			paths, lossCount = append(paths, path), lossCount+int(nack.Count)
		}
		network.consumer.counters = nil
		if !slices.Equal(paths, expected) || lossCount != expectedLossCount {
			t.Errorf("packets took the paths %v with %d losses, expected %v with %d", paths, lossCount, expected, expectedLossCount)
		}
	}
	checkPaths([]int{1, 2, 0, 1, 2}, 0, true, true, false, true, true)
	backlogs[2] = 1000
	checkPaths([]int{2, 2}, 0, true, true)
	backlogs[2], backlogs[3] = 20_000, 20_000
	checkPaths([]int{0}, 0, true, true, false)
	clear(backlogs)
	checkPaths([]int{1, 2}, 2, true, true)
}

func TestLinkEndsWithItsFirstAssociation(t *testing.T) {
	network := newNetwork()
	network.dialWithTicket(videoStripes, false)
	network.advance(time.Second)
	consumer := network.consumer
	consumer.HandleAssociationClosed(2)
	if len(consumer.closed) != 0 {
		t.Fatal("the link has closed with its second association, expected it to use the others")
	}
	consumer.HandleAssociationClosed(1)
	if len(consumer.closed) != 1 || len(consumer.remotes) != 0 {
		t.Errorf("%d links have closed and %d associations remain, expected 1 and 0", len(consumer.closed), len(consumer.remotes))
	}
}

func TestDiscoveryClassifiesTheNATAndTriesAgainWithoutAnAnswer(t *testing.T) {
	for observedCount, expected := range []wire.Reachability{wire.Blocked, wire.Cone, wire.Symmetric} {
		network := newNetwork()
		page := network.consumer
		page.observedCount = 0
		page.StartDiscovery(nil)
		page.observedCount = observedCount
		network.advance(15 * time.Second)
		if actual := page.GetNetwork(); actual.Reachability != expected || actual.LocalIP != lanHost.IP {
			t.Errorf("with %d observed addresses the network is %+v, expected reachability %d", observedCount, actual, expected)
		}
		if isOpen := len(page.remotes) > 0; isOpen != (expected == wire.Blocked) {
			t.Errorf("with %d observed addresses %d associations are open, expected one only without an answer", observedCount, len(page.remotes))
		}
	}
}

func TestRepeatedDiscoveryFindsTheSymmetricNATThatOneAnswerHid(t *testing.T) {
	network := newNetwork()
	page := network.consumer
	page.observedCount = 1
	page.StartDiscovery(nil)
	network.advance(3 * time.Second)
	page.observedCount = 2
	page.RepeatIncompleteDiscovery()
	network.advance(time.Second)
	if actual := page.GetNetwork().Reachability; actual != wire.Symmetric {
		t.Errorf("the reachability is %d, expected %d", actual, wire.Symmetric)
	}
}

func FuzzNeighborMessage(f *testing.F) {
	f.Add([]byte{0, 0xff, 0xff, 0xff, 1})
	f.Add([]byte{1, 0, 0, 1})
	f.Add([]byte{2, 0, 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		network := newNetwork()
		link := network.dialWithTicket(videoStripes, false)
		network.advance(100 * time.Millisecond)
		network.consumer.HandleAssociationMessage(3, message)
		for _, counter := range network.consumer.counters {
			if path, _ := link.SplitCounter(counter); path != 2 {
				t.Errorf("message %x has the path %d, expected 2, on which it arrived", message, path)
			}
		}
	})
}
