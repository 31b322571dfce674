package native_test

import (
	"bytes"
	"net/netip"
	"testing"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/testbed/testutil"
)

var anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")

// callbackMachine forwards the driver's calls to optional functions.
type callbackMachine struct {
	deadline      clock.Instant // 0 is no deadline.
	handlePacket  func(source node.Endpoint, packet []byte)
	handleTimeout func(now clock.Instant)
	lastArrival   clock.Instant
}

func (machine *callbackMachine) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {
	if machine.lastArrival = now; machine.handlePacket != nil {
		machine.handlePacket(source, packet)
	}
}

func (machine *callbackMachine) HandleTimeout(now clock.Instant) {
	machine.deadline = 0
	machine.handleTimeout(now)
}

func (machine *callbackMachine) GetNextDeadline() clock.Instant {
	if machine.deadline == 0 {
		return clock.Never
	}
	return machine.deadline
}

// testHost is a started host whose machine copies its packets to a channel.
type testHost struct {
	*native.Host
	received chan native.Packet
	machine  *callbackMachine
}

func openHost(tb testing.TB, config native.HostConfig) *native.Host {
	tb.Helper()
	if !config.ListenAddress.IsValid() {
		config.ListenAddress = anyLoopbackPort
	}
	host, err := native.OpenHost(config)
	testutil.CheckNoError(tb, err)
	tb.Cleanup(host.Close)
	return host
}

func startHost(tb testing.TB, config native.HostConfig) *testHost {
	tb.Helper()
	return startRecording(openHost(tb, config))
}

func startRecording(opened *native.Host) *testHost {
	host := &testHost{Host: opened, received: make(chan native.Packet, 4096)}
	host.machine = &callbackMachine{handlePacket: func(source node.Endpoint, packet []byte) {
		host.received <- native.Packet{Source: source, Data: bytes.Clone(packet)}
	}}
	host.Start(host.machine)
	return host
}

func (host *testHost) getEndpoint() node.Endpoint {
	return node.Endpoint{Address: host.Socket.GetAddress()}
}

// sendPackets sends packets in one batch.
func (host *testHost) sendPackets(destination node.Endpoint, packets ...[]byte) {
	host.Call(func(clock.Instant) {
		for _, packet := range packets {
			host.SendPacket(destination, packet)
		}
	})
}

// expectPackets checks that the next packets are expected, and returns the last one's source.
func (host *testHost) expectPackets(tb testing.TB, expected ...[]byte) (source node.Endpoint) {
	tb.Helper()
	for index, data := range expected {
		actual := testutil.Receive(tb, "a packet", host.received)
		if source = actual.Source; !bytes.Equal(actual.Data, data) {
			tb.Fatalf("packet %d is %d bytes starting with %.4x, expected %d bytes starting with %.4x", index, len(actual.Data), actual.Data, len(data), data)
		}
	}
	return source
}

// makePackets returns distinct packets with the given lengths.
func makePackets(lengths ...int) [][]byte {
	packets := make([][]byte, len(lengths))
	for index, length := range lengths {
		packets[index] = bytes.Repeat([]byte{byte(index + 1)}, length)
	}
	return packets
}
