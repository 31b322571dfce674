package cell_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/servertest"
)

// joinAsPage has client join with what a page knows. localIP is invalid if its browser hides it.
func joinAsPage(meeting *servertest.Meeting, client *servertest.Client, localIP, observedIP netip.Addr) {
	join := wire.Join{ID: 1, IsPage: true, Reachability: wire.Cone, LocalAddress: netip.AddrPortFrom(localIP, 0), ObservedIP: observedIP}
	client.SendMessages(join, wire.Report{MaxLevel: stripe.FullLevel, UploadLimit: 1 << 20})
	meeting.RunFor(2 * roundTrip)
}

func TestSubnetMapRestrictsPagesWhoseAddressIsHidden(t *testing.T) {
	const vpnRow = "10.8.0.0/16,vpn,off\n"
	for _, test := range []struct {
		name, rows    string
		localIP       netip.Addr
		isBehindProxy bool
		expected      cell.Sharing
	}{
		{name: "no restriction", rows: "10.1.0.0/16,berlin,on\n", expected: cell.CanShare},
		{name: "hidden", rows: vpnRow + "10.9.0.0/16,guests,receive-only\n", expected: cell.PeeringOff},
		{name: "hidden, receive-only range", rows: "10.9.0.0/16,guests,receive-only\n", expected: cell.ReceiveOnly},
		{name: "hidden, only a public range is off", rows: "203.0.113.0/24,vpn,off\n", expected: cell.CanShare},
		{name: "hidden, public address has a row", rows: vpnRow + "192.0.2.0/24,berlin,on\n", expected: cell.CanShare},
		{name: "known, on the VPN", rows: vpnRow, localIP: netip.MustParseAddr("10.8.0.5"), expected: cell.PeeringOff},
		{name: "known, elsewhere", rows: vpnRow, localIP: netip.MustParseAddr("192.168.1.5"), expected: cell.CanShare},
		{name: "STUN reports another address", isBehindProxy: true, expected: cell.UDPBlocked},
	} {
		meeting := servertest.StartMeetingWithSubnets(t, 1, test.rows)
		meeting.RunFor(servertest.WarmupDuration)
		client, server := meeting.StartClient(), meeting.Servers[0]
		client.DialHost(server.CellHost, server.StaticKey, meeting.IssueAttendeeToken())
		meeting.RunFor(2 * roundTrip)
		observedIP := client.Address.Addr()
		if test.isBehindProxy {
			observedIP = netip.MustParseAddr("203.0.113.9")
		}
		joinAsPage(meeting, client, test.localIP, observedIP)
		if actual := server.Cells[0].AppendAttendees(meeting.Now, nil); len(actual) != 1 || actual[0].Sharing != test.expected {
			t.Errorf("%s: attendees are %+v, expected one with sharing %v", test.name, actual, test.expected)
		}
	}
}

func TestCellRelaysBoundedSignalsBetweenMembersAndNamesTheSender(t *testing.T) {
	meeting, clients := startClients(t, 3, 0)
	sender, recipient, standby := clients[0], clients[1], clients[2]
	for _, member := range clients[:2] {
		joinAsPage(meeting, member, netip.Addr{}, member.Address.Addr())
	}
	signal := wire.Signal{Peer: recipient.ID, Description: wire.Description{Username: "user", Password: "passwordpasswordpassword"}}
	const sentCount, burstCount = 1000, 200
	for range sentCount {
		sender.SendMessages(signal)
		standby.SendMessages(signal)
	}
	relayedCount := 0
	for _, message := range selectMessages(meeting.RecordMessages(roundTrip), wire.SignalType) {
		relayedCount++
		if actual := servertest.ParseMessage(message, wire.ParseSignal); message.To != recipient.Host || actual.Peer != sender.ID {
			t.Fatalf("signal to %v names %d, expected it to go to %v and name %d", message.To.Address, actual.Peer, recipient.Address, sender.ID)
		}
	}
	if relayedCount < burstCount || relayedCount > burstCount+1 {
		t.Errorf("the cell relayed %d of %d signals, expected %d", relayedCount, sentCount, burstCount)
	}
}

func TestAddressInTheOtherIPFamilyIsPassedOnOnlyAfterASTUNRequestFromIt(t *testing.T) {
	meeting := servertest.StartMeeting(t, 1)
	meeting.RunFor(servertest.WarmupDuration)
	server, browserUDP := meeting.Servers[0], meeting.StartClient()
	sender, recipient := meeting.StartClientAt(netip.MustParseAddrPort("[2001:db8::1]:5000")), meeting.StartClient()
	for index, observedIP := range []netip.Addr{browserUDP.Address.Addr(), recipient.Address.Addr()} {
		member := []*servertest.Client{sender, recipient}[index]
		member.DialHost(server.CellHost, server.StaticKey, meeting.IssueAttendeeToken())
		meeting.RunFor(2 * roundTrip)
		joinAsPage(meeting, member, netip.Addr{}, observedIP)
	}
	for _, attendee := range server.Cells[0].AppendAttendees(meeting.Now, nil) {
		if attendee.Sharing != cell.CanShare {
			t.Errorf("the sharing of %s is %v, expected %v", attendee.Subject, attendee.Sharing, cell.CanShare)
		}
	}
	checkSignal := func(port uint16, isPassedOn bool) {
		t.Helper()
		sent := wire.Description{Username: "user", Password: "passwordpasswordpassword", PublicPort: port}
		sent.Hosts[0] = wire.HostCandidate{IP: browserUDP.Address.Addr(), Port: port}
		sender.SendMessages(wire.Signal{Peer: recipient.ID, Description: sent})
		expected := wire.Description{Username: sent.Username, Password: sent.Password}
		if isPassedOn {
			expected = sent
		}
		signals := selectMessages(meeting.RecordMessages(roundTrip), wire.SignalType)
		if len(signals) != 1 {
			t.Fatalf("the cell relayed %d signals, expected 1", len(signals))
		}
		if actual := servertest.ParseMessage(signals[0], wire.ParseSignal).Description; actual != expected {
			t.Errorf("the relayed description is %+v, expected %+v", actual, expected)
		}
	}
	port := browserUDP.Address.Port()
	checkSignal(port, false)
	browserUDP.SendPacket(node.Endpoint{Address: server.CellHost.Address}, []byte("\x00\x01\x00\x00\x21\x12\xa4\x42transaction."))
	meeting.RunFor(roundTrip)
	checkSignal(port+1, false)
	checkSignal(port, true)
	checkSignal(port+1, true)
}

func TestSTUNAnswersStayWithinTheFloor(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	cellHost, request := meeting.Servers[0].CellHost, []byte("\x00\x01\x00\x00\x21\x12\xa4\x42transaction.")
	before := cellHost.SentBytes
	for range capWindow / time.Millisecond {
		for range 100 {
			clients[0].SendPacket(node.Endpoint{Address: cellHost.Address}, request)
		}
		meeting.RunFor(time.Millisecond)
	}
	if sentBytes, limit := cellHost.SentBytes-before, int(capWindow.Seconds()*floorBytesPerSecond); sentBytes < limit/100 || sentBytes > limit {
		t.Errorf("the cell answered with %d bytes in %v, expected %d to %d", sentBytes, capWindow, limit/100, limit)
	}
}

func TestJoinThatFollowsAnotherAtOnceIsNotConfirmedUntilItIsApplied(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	joinAsPage(meeting, clients[0], netip.Addr{}, netip.Addr{})
	clients[0].SendMessages(wire.Join{ID: 2, IsPage: true}, wire.Report{}, wire.Ping{IsToPrimary: true})
	statuses := selectMessages(meeting.RecordMessages(roundTrip), wire.StatusType)
	if len(statuses) != 1 || servertest.ParseMessage(statuses[0], wire.ParseStatus).Standing != wire.StandbyStanding {
		t.Errorf("the cell answered with %+v, expected one status of a standby client, which repeats its join", statuses)
	}
}
