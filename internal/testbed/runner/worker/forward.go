//go:build linux

package worker

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

// A packet between two hosts has this header on real sockets: the low 32 bits of the run ID, the time
// of the next stage, and whether the receiver adds its arrival delay. link.AppendPacket writes the rest.
const envelopeBytes = 4 + 8 + 1

// A packet that goes over TCP waits for others up to maxBundleDelay, but leaves transitMargin before it is due.
const maxBundleDelay, transitMargin = 10 * time.Millisecond, 2 * time.Millisecond

// arrival is a packet from another host, and the time of its next stage.
type arrival struct {
	at          time.Duration
	isForwarded bool
	packet      *link.Packet
}

// SchedulePacket implements link.Driver. A packet inside a site crosses real sockets too.
func (loop *loop) SchedulePacket(at time.Duration, packet *link.Packet) {
	hop := loop.worker.network.DescribeHop(packet)
	if hop.IsLocalTransfer {
		loop.sendArrival(hop, arrival{at, false, packet})
	} else {
		loop.queue.pushEvent(event{at: at, packet: packet})
	}
}

// ForwardPacket implements link.Driver.
func (loop *loop) ForwardPacket(at time.Duration, packet *link.Packet) {
	loop.sendArrival(loop.worker.network.DescribeHop(packet), arrival{at, true, packet})
}

func (loop *loop) sendArrival(hop link.Hop, sent arrival) {
	worker := loop.worker
	loop.statistics.SentCount++
	if target := worker.hosts[hop.Owner]; target != nil && target.server != nil && worker.hosts[hop.Peer].server != nil {
		target.loop.postPacket(sent) // It crosses the real sockets of both server processes anyway.
		return
	}
	encoded := binary.BigEndian.AppendUint32(loop.output.getBuffer(), uint32(worker.runID))
	encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(sent.at)), 0)
	if sent.isForwarded {
		encoded[envelopeBytes-1] = 1
	}
	encoded = link.AppendPacket(encoded, sent.packet)
	// A machine with a server would spend most of its time on the small datagrams of thousands of attendees.
	serverCount := len(worker.Plan.Servers)
	if hop.IsStream || worker.ServerWorkerCount > 0 && (hop.Owner < serverCount) != (hop.Peer < serverCount) {
		deadline := min(sent.at+worker.network.GetArrivalDelay(sent.packet)-transitMargin, loop.now+maxBundleDelay)
		loop.sendMessage(worker.placement.Workers[hop.Owner], packetMessage, encoded, deadline)
	} else {
		loop.output.addDatagram(worker.hosts[hop.Peer].socket, worker.getSocketAddress(hop.Owner), encoded)
	}
	sent.packet.Release()
}

// sendMessage sends body over TCP, together with the other messages for that worker up to deadline.
func (loop *loop) sendMessage(worker int, messageType byte, body []byte, deadline time.Duration) {
	deadline = max(deadline, loop.now)
	if loop.worker.peers.queueMessage(worker, messageType, body, deadline) {
		loop.queue.pushEvent(event{at: deadline, peer: worker})
	}
}

// parseArrival returns the loop that owns the packet's next stage, or nil for anything but a packet of
// this run for a host of this worker.
func (worker *worker) parseArrival(encoded []byte) (parsed arrival, owner *loop) {
	if len(encoded) < envelopeBytes || binary.BigEndian.Uint32(encoded) != uint32(worker.runID) {
		return arrival{}, nil
	}
	packet, err := worker.network.ParsePacket(encoded[envelopeBytes:])
	if err != nil {
		return arrival{}, nil
	}
	if host := worker.hosts[packet.GetNextHost()]; host != nil {
		owner = host.loop
	}
	return arrival{time.Duration(binary.BigEndian.Uint64(encoded[4:])), encoded[envelopeBytes-1] == 1, packet}, owner
}

// receiveArrival handles a datagram on a host's socket.
func (loop *loop) receiveArrival(encoded []byte) {
	if received, owner := loop.worker.parseArrival(encoded); owner == loop {
		loop.acceptArrival(received)
	}
}

func (loop *loop) acceptArrival(received arrival) {
	loop.statistics.ReceivedCount++
	if received.isForwarded {
		received.at += loop.worker.network.GetArrivalDelay(received.packet)
	}
	loop.queue.pushEvent(event{at: received.at, packet: received.packet})
}
