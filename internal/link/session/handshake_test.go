package session_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/testbed/standin"
)

var testSuites = map[string]suite.Suite{"standard": suite.Standard{}, "standin": standin.Suite{}}

func TestHandshakeAuthenticatesBothSides(t *testing.T) {
	for name, primitives := range testSuites {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(primitives)
			client, server := network.addHost("192.0.2.1:1000", false), network.addHost("[2001:db8::2]:2000", true)
			initiator, responder := connectHosts(t, client, server)
			assertEqual(t, "credentials", fmt.Sprint(server.credentials), "[token]")
			assertEqual(t, "owner", responder.Owner, any("owner"))
			assertEqual(t, "remote key", responder.GetRemoteKey(), client.keypair.Public)
			assertEqual(t, "derived keypair", suite.DeriveKeypair(primitives, client.keypair.Private), client.keypair)
			assertEqual(t, "responder round trip", responder.GetHandshakeRoundTrip(), 2*network.delay)
			longest := strings.Repeat("x", session.MaxPlaintextBytes)
			server.table.Send(responder, []byte(longest))
			assertEqual(t, "packet length", len(network.getLastPacket().data), node.MaxPacketBytes)
			assertEqual(t, "plaintext is readable", bytes.Contains(network.getLastPacket().data, []byte("xxxxxxxx")), name == "standin")
			client.table.Send(initiator, nil)
			network.advanceTime(time.Minute)
			assertEqual(t, "client messages", strings.Join(client.messages, ","), longest)
			assertEqual(t, "server message count", len(server.messages), 1)
			assertEqual(t, "deadline", min(client.table.GetNextDeadline(), server.table.GetNextDeadline()), clock.Never)
		})
	}
}

func TestRetransmissionsCreateOneSession(t *testing.T) {
	for seed := range uint64(200) {
		network, client, server := newPair()
		network.delay = 170 * time.Millisecond
		random := rand.New(rand.NewPCG(seed, 0))
		lossCount := 0
		network.filter = func(*datagram) bool {
			if lossCount < 4 && random.IntN(2) == 0 {
				lossCount++
				return false
			}
			return true
		}
		initiator := client.dialHost(server)
		network.advanceTime(2 * time.Second)
		counts := [4]int{len(server.credentials), len(server.established), server.table.GetSessionCount(), len(client.established)}
		assertEqual(t, fmt.Sprintf("seed %d: accept, established, session and dial counts", seed), counts, [4]int{1, 1, 1, 1})
		assertEqual(t, "round trip", initiator.GetHandshakeRoundTrip().Round(time.Millisecond), 2*network.delay)
	}
}

func TestReplayedInitiationDoesNotDisturbSession(t *testing.T) {
	network, client, server := newPair()
	_, responder := connectHosts(t, client, server)
	replay := network.history[0]
	replay.source = parseEndpoint("192.0.2.9:9")
	for _, wait := range []time.Duration{0, time.Hour} {
		network.advanceTime(wait)
		network.deliverPacket(replay)
	}
	assertEqual(t, "accept count", len(server.credentials), 1)
	assertEqual(t, "bytes to the replaying host", network.countBytesTo(replay.source), 0)
	assertEqual(t, "endpoint", responder.GetEndpoint(), client.endpoint)

	server.table.Close(responder)
	for _, packet := range network.history {
		network.deliverPacket(packet)
	}
	network.advanceTime(time.Minute)
	assertEqual(t, "established count after a replay of every packet", len(server.established), 1)
	assertEqual(t, "expired half-open count", server.table.GetCounters().HalfOpenExpired, 1)
	assertEqual(t, "session count", server.table.GetSessionCount(), 0)
}

func TestRefusalReachesInitiatorWithoutAmplification(t *testing.T) {
	network, client, server := newPair()
	network.delay = 170 * time.Millisecond
	server.refusal = errors.New("token has expired" + strings.Repeat("é", 500))
	client.dialHost(server)
	network.advanceTime(time.Minute)
	assertEqual(t, "close count", len(client.closeErrors), 1)
	assertEqual(t, "accept count", len(server.credentials), 1)
	var refused *session.RefusedError
	if !errors.As(client.closeErrors[0], &refused) || !strings.HasPrefix(refused.Reason, "token has expired") || !strings.HasSuffix(refused.Reason, "é") {
		t.Fatalf("error is %v, expected a refusal truncated at a character boundary", client.closeErrors[0])
	}
	if sent, received := network.countBytesTo(client.endpoint), network.countBytesTo(server.endpoint); sent > received {
		t.Fatalf("server sent %d bytes, expected at most the %d that it received", sent, received)
	}
}

func TestIgnoredInitiationIsAcceptedLater(t *testing.T) {
	network, client, server := newPair()
	server.refusal = session.ErrIgnore
	initiator := client.dialHost(server)
	network.advanceTime(time.Second)
	assertEqual(t, "bytes to the client", network.countBytesTo(client.endpoint), 0)
	server.refusal = nil
	network.advanceTime(time.Second)
	assertEqual(t, "established", initiator.IsEstablished(), true)
}

func TestFailedDialReportsCause(t *testing.T) {
	testCases := map[string]struct {
		modify   func(*testNetwork, *session.DialRequest)
		expected string
	}{
		"wrong key":   {func(_ *testNetwork, request *session.DialRequest) { request.RemoteKey[0] ^= 8 }, "no handshake response from 192.0.2.2:2000 within 5s"},
		"zero key":    {func(_ *testNetwork, request *session.DialRequest) { request.RemoteKey = [32]byte{} }, "dial remote key 0000"},
		"no endpoint": {func(_ *testNetwork, request *session.DialRequest) { request.Endpoints = nil }, "endpoint count is 0"},
		"long credential": {func(_ *testNetwork, request *session.DialRequest) {
			request.Credential = make([]byte, session.MaxCredentialBytes+1)
		}, "credential is 1116 bytes"},
		"other version": {func(network *testNetwork, _ *session.DialRequest) {
			network.filter = func(packet *datagram) bool {
				if packet.data[0] == 1 {
					packet.data[1]++
				}
				return true
			}
		}, "its protocol version is"},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(suite.Standard{})
			client, server := network.addHost("192.0.2.1:1000", false), network.addHost("192.0.2.2:2000", true)
			request := session.DialRequest{RemoteKey: server.keypair.Public, Endpoints: []node.Endpoint{server.endpoint}}
			testCase.modify(network, &request)
			client.table.Dial(network.now, request)
			assertEqual(t, "close count inside Dial", len(client.closeErrors), 0)
			network.advanceTime(session.DefaultDialTimeout)
			if len(client.closeErrors) != 1 || !strings.Contains(client.closeErrors[0].Error(), testCase.expected) {
				t.Fatalf("errors are %v, expected one that contains %q", client.closeErrors, testCase.expected)
			}
			assertEqual(t, "session count", client.table.GetSessionCount()+server.table.GetSessionCount(), 0)
		})
	}
}

func TestLongestCredentialFitsOnePacket(t *testing.T) {
	network, client, server := newPair()
	client.table.Dial(network.now, session.DialRequest{RemoteKey: server.keypair.Public, Endpoints: []node.Endpoint{server.endpoint}, Credential: make([]byte, session.MaxCredentialBytes)})
	network.advanceTime(time.Second)
	assertEqual(t, "credential length", len(server.credentials[0]), session.MaxCredentialBytes)
}

func TestDialToleratesBoundedForgedResponses(t *testing.T) {
	network := newNetwork(suite.Standard{})
	client, server := network.addHost("192.0.2.1:1000", false), network.addHost("192.0.2.2:2000", true)
	initiator := client.dialHost(server)
	network.advanceTime(network.delay)
	forged := network.getLastPacket()
	forged.data = bytes.Clone(forged.data)
	clear(forged.data[17:49]) // An ephemeral key of low order makes X25519 fail.
	network.deliverPacket(forged)
	network.advanceTime(network.delay)
	assertEqual(t, "failed authentication count", client.table.GetCounters().FailedAuthentication, 1)
	assertEqual(t, "established", initiator.IsEstablished(), true)

	client.dialHost(server)
	copy(forged.data[1:5], network.getLastPacket().data[2:])
	for range 100 {
		network.deliverPacket(forged)
	}
	assertEqual(t, "errors after 100 forged responses", fmt.Sprint(client.closeErrors), "[16 handshake responses from 192.0.2.2:2000 failed authentication]")
}

func TestSimultaneousDialsCreateTwoSessions(t *testing.T) {
	network, first, second := newPair()
	first.dialHost(second)
	second.dialHost(first)
	network.advanceTime(time.Second)
	assertEqual(t, "established counts", [2]int{len(first.established), len(second.established)}, [2]int{2, 2})
}

func TestHandlersMayCallTable(t *testing.T) {
	network, client, server := newPair()
	client.onEstablished = func(initiator *session.Session) {
		client.table.Send(initiator, []byte("request"))
		if len(client.established) < 3 {
			client.table.Close(initiator)
			client.dialHost(server)
		}
	}
	server.onEstablished = func(responder *session.Session) {
		if len(server.established) == 1 {
			server.table.Close(responder)
		}
	}
	server.onMessage = func(responder *session.Session) {
		server.table.Send(responder, []byte("reply"))
		server.table.Close(responder)
		server.table.Close(responder)
	}
	network.advanceTime(time.Second)
	client.dialHost(server)
	network.advanceTime(time.Minute)
	assertEqual(t, "server messages", fmt.Sprint(server.messages), "[request request]")
	assertEqual(t, "client messages", fmt.Sprint(client.messages), "[reply]")
	assertEqual(t, "session counts", [2]int{client.table.GetSessionCount(), server.table.GetSessionCount()}, [2]int{1, 0})
}

func TestCloseCancelsDial(t *testing.T) {
	network, client, server := newPair()
	client.table.Close(client.dialHost(server))
	client.table.Close(client.table.Dial(network.now, session.DialRequest{}))
	network.advanceTime(time.Minute)
	assertEqual(t, "callback count", len(client.closeErrors)+len(client.established)+len(server.established), 0)
}

func TestServerAdmitsTwoThousandJoinsPerSecond(t *testing.T) {
	network, client, server := newPair()
	for range 6000 {
		client.dialHost(server)
		network.advanceTime(time.Second / 2000)
	}
	network.advanceTime(5 * network.delay)
	assertEqual(t, "established count", len(server.established), 6000)
}

func TestRepeatedInitiationsCannotFillResponseCache(t *testing.T) {
	network, client, server := newPair()
	flooder := network.addHost("198.51.100.1:1", false)
	network.filter = func(packet *datagram) bool { return packet.destination != flooder.endpoint }
	server.refusal = errors.New("no token")
	var initiations []datagram
	for range 45 {
		for range 400 {
			flooder.table.Close(flooder.dialHost(server))
			initiations = append(initiations, network.getLastPacket())
			network.advanceTime(time.Second / 400)
		}
		for _, packet := range initiations {
			network.deliverPacket(packet)
		}
		network.history = nil
	}
	server.refusal = nil
	client.dialHost(server)
	network.advanceTime(6 * network.delay)
	assertEqual(t, "established count", len(server.established), 1)
}

func TestInitiationFloodLeavesRoomForJoins(t *testing.T) {
	for _, returnsCookies := range []bool{false, true} {
		network, client, server := newPair()
		flooder := network.addHost("198.51.100.1:1", false)
		flooder.table.Close(flooder.dialHost(server))
		flood := network.getLastPacket()
		network.filter = func(packet *datagram) bool {
			if returnsCookies && packet.destination == flood.source && len(packet.data) == 21 {
				copy(flood.data[10:18], packet.data[13:])
			}
			return packet.destination != flood.source
		}
		const floodCount = 20000
		for index := range floodCount {
			flood.data[30], flood.data[31] = byte(index), byte(index>>8)
			network.deliverPacket(flood)
			if index%2000 == 0 {
				client.dialHost(server)
			}
			network.advanceTime(time.Second / floodCount)
		}
		network.advanceTime(5 * network.delay)
		assertEqual(t, "established count", len(server.established), 10)
		maxHandshakes := map[bool]uint64{false: 751, true: 3300}[returnsCookies]
		if counters := server.table.GetCounters(); counters.FailedAuthentication > maxHandshakes || returnsCookies != (counters.Overloaded > 0) {
			t.Fatalf("returnsCookies %t: counters are %+v, expected at most %d handshakes", returnsCookies, counters, maxHandshakes)
		}
	}
}
