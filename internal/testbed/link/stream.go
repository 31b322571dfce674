package link

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/node"
)

const (
	// tcpHeaderBytes is IPv4 and TCP with timestamps. tlsRecordBytes is TLS 1.3 with a 16-byte tag.
	tcpHeaderBytes = 52
	tlsRecordBytes = 22

	// maxUnsentBytes bounds the queue of a connection; further messages are dropped.
	maxUnsentBytes = 1 << 20
	// blockedBytes is a queue of about 500 ms of a full stream.
	blockedBytes = 128_000

	// A segment that is dropped maxFastRetransmissions times, or cannot reach the peer, stops the
	// connection. One probe then repeats with exponential backoff until it passes or the connection ends.
	maxFastRetransmissions           = 4
	minProbeTimeout, maxProbeTimeout = 200 * time.Millisecond, 3200 * time.Millisecond
	maxProbeCount                    = 10
)

// handshakeBytes has the wire bytes of the client's and the server's part of the three round trips
// that open a connection: TCP, TLS 1.3 with a certificate, and the WebSocket upgrade.
var handshakeBytes = [...]struct{ client, server int }{{60, 60}, {350, 1400}, {400, 230}}

const handshakeStepCount = uint32(len(handshakeBytes))

// tlsStep is the index of the TLS round trip in handshakeBytes.
const tlsStep = 1

// HandshakePacer is a Receiver that may delay its answer to a ClientHello.
type HandshakePacer interface {
	// AdmitHandshake reports whether the answer to the host at peerIndex, on the connection between port and remote, is sent now. If not, it calls retry later.
	// state belongs to the pacer, and is nil at the first call for a connection.
	AdmitHandshake(now time.Duration, peerIndex int, port uint16, remote node.Endpoint, state *any, retry func(now time.Duration)) bool
}

// ResetObserver is a Receiver that is told when the other end has closed one of its connections.
type ResetObserver interface {
	NoteStreamReset(port uint16, remote node.Endpoint)
}

// streamKey names a connection as the host's program does: port is the program's own UDP port.
type streamKey struct {
	remote address
	port   uint16
}

// stream is one end of a TCP connection that carries one message per segment.
type stream struct {
	// pacerState is the state of HandshakePacer.AdmitHandshake.
	pacerState any

	host      *Host
	key       streamKey
	local     address
	peerIndex int32

	unsent                       []*Packet
	unsentBytes                  int
	sentCount, acknowledgedCount uint32
	congestion                   congestionControl
	probeCount                   int
	// overheadBytes is the next result of Host.TakeStreamOverhead.
	overheadBytes int
	// stalled holds the segments to retransmit when a probe has passed.
	stalled []*Packet

	// unread holds the received segments that the program has not read, sorted by sequence.
	unread                       []*Packet
	readCount, lastReportedCount uint32
}

// GetUnsentBytes returns the bytes that wait for the window of the connection from port to
// destination. It is 0 for a UDP endpoint.
func (host *Host) GetUnsentBytes(port uint16, destination node.Endpoint) int {
	if !destination.IsStream {
		return 0
	}
	if stream := host.streams[streamKey{remote: toAddress(destination.Address), port: port}]; stream != nil {
		return stream.unsentBytes
	}
	return 0
}

// TakeStreamOverhead is node.Environment.TakeStreamOverhead for the connection from port to destination.
func (host *Host) TakeStreamOverhead(port uint16, destination node.Endpoint) (byteCount int) {
	if stream := host.streams[streamKey{remote: toAddress(destination.Address), port: port}]; stream != nil && destination.IsStream {
		byteCount, stream.overheadBytes = stream.overheadBytes, 0
	}
	return byteCount
}

// GetStreamState is node.Environment.GetStreamState for the connection from port to destination.
func (host *Host) GetStreamState(port uint16, destination node.Endpoint) node.StreamState {
	switch stream := host.streams[streamKey{remote: toAddress(destination.Address), port: port}]; {
	case stream == nil:
		return node.StreamClosed
	case stream.readCount < handshakeStepCount:
		return node.StreamConnecting
	default:
		return node.StreamOpen
	}
}

// CloseStream resets the connection from port to destination and discards its queue.
func (host *Host) CloseStream(now time.Duration, port uint16, destination node.Endpoint) {
	if stream := host.streams[streamKey{remote: toAddress(destination.Address), port: port}]; stream != nil && destination.IsStream {
		delete(host.streams, stream.key)
		stream.transmit(now, newPacket(resetKind, nil, tcpHeaderBytes))
	}
}

func (host *Host) addStream(now time.Duration, key streamKey, local address, peerIndex int32) *stream {
	if host.streams == nil {
		host.streams = map[streamKey]*stream{}
	}
	roundTrip := host.network.getRoundTrip(host.info.Index, peerIndex)
	host.streams[key] = &stream{host: host, key: key, local: local, peerIndex: peerIndex, congestion: newCongestionControl(now, roundTrip)}
	return host.streams[key]
}

// findStream returns the host's end of the connection between two addresses, or nil.
func (host *Host) findStream(local, remote address) *stream {
	key := streamKey{remote: remote, port: ClientPort}
	if host.info.Role == Server {
		key.port = local.port
	}
	if stream := host.streams[key]; stream != nil && stream.local == local {
		return stream
	}
	return nil
}

// isStreamBlocked reports whether over blockedBytes wait for the window of the connection on which the host receives packet.
func (host *Host) isStreamBlocked(packet *Packet) bool {
	stream := host.findStream(packet.destination, packet.source)
	return stream != nil && stream.unsentBytes > blockedBytes
}

func (stream *stream) hasWindow(now time.Duration) bool {
	return stream.probeCount == 0 && stream.sentCount-stream.acknowledgedCount < stream.congestion.getWindow(now, stream.acknowledgedCount)
}

func (host *Host) writeStream(now time.Duration, key streamKey, data []byte) {
	stream, isClient := host.streams[key], host.info.Role != Server
	if stream == nil {
		peerIndex := host.network.findHost(host, key.remote)
		if !isClient && peerIndex != noHost { // The connection has ended, which the program may not know yet.
			discarded := newPacket(segmentKind, data, 0)
			discarded.from, discarded.to = host.info.Index, peerIndex
			host.emulator.noteMessageWritten(now, host, discarded)
			discarded.Release()
		}
		if !isClient || peerIndex == noHost || host.network.routes[peerIndex].info.Role != Server {
			return
		}
		stream = host.addStream(now, key, address{ip: host.publicIP, port: host.allocatePort()}, peerIndex)
		stream.sendHandshakeStep(now)
	}
	if stream.unsentBytes+len(data) > maxUnsentBytes {
		return
	}
	// A WebSocket header has 2 bytes, 2 more for a long message, and a client's mask.
	headerBytes := tcpHeaderBytes + tlsRecordBytes + 2
	if len(data) > 125 {
		headerBytes += 2
	}
	if isClient {
		headerBytes += 4
	}
	if len(data)+headerBytes > int(host.mtu) {
		headerBytes, stream.overheadBytes = headerBytes+tcpHeaderBytes, stream.overheadBytes+tcpHeaderBytes
	}
	packet := newPacket(segmentKind, data, headerBytes)
	packet.from, packet.to = host.info.Index, stream.peerIndex
	host.emulator.noteMessageWritten(now, host, packet)
	stream.unsent, stream.unsentBytes = append(stream.unsent, packet), stream.unsentBytes+len(data)
	stream.sendUnsent(now)
}

func (stream *stream) transmit(now time.Duration, packet *Packet) {
	packet.from, packet.to = stream.host.info.Index, stream.peerIndex
	packet.source, packet.destination = stream.local, stream.key.remote
	if packet.kind != segmentKind || packet.dropCount > 0 {
		stream.overheadBytes += int(packet.wireBytes)
	}
	stream.host.emulator.enterUplink(now, stream.host, packet)
}

func (stream *stream) sendSegment(now time.Duration, packet *Packet) {
	packet.sequence = stream.sentCount
	stream.sentCount++
	if sendTime := stream.congestion.reserveSendTime(now, stream.sentCount-stream.acknowledgedCount); sendTime > now {
		stream.scheduleSegment(sendTime, packet)
	} else {
		stream.transmit(now, packet)
	}
}

func (stream *stream) scheduleSegment(at time.Duration, packet *Packet) {
	packet.from, packet.to = stream.host.info.Index, stream.peerIndex
	packet.source, packet.destination, packet.stage = stream.local, stream.key.remote, transmissionStage
	stream.host.emulator.driver.SchedulePacket(at, packet)
}

func (stream *stream) sendHandshakeStep(now time.Duration) {
	if stream.sentCount >= handshakeStepCount {
		return
	}
	wireBytes := handshakeBytes[stream.sentCount].client
	if stream.host.info.Role == Server {
		wireBytes = handshakeBytes[stream.sentCount].server
	}
	stream.sendSegment(now, newPacket(segmentKind, nil, wireBytes))
}

func (stream *stream) sendUnsent(now time.Duration) {
	count := 0
	for count < len(stream.unsent) && stream.readCount >= handshakeStepCount && stream.hasWindow(now) {
		stream.unsentBytes -= int(stream.unsent[count].length)
		stream.sendSegment(now, stream.unsent[count])
		count++
	}
	stream.unsent = slices.Delete(stream.unsent, 0, count)
}

func (stream *stream) sendAcknowledgment(now time.Duration, kind packetKind) {
	packet := newPacket(kind, nil, tcpHeaderBytes)
	packet.sequence, stream.lastReportedCount = stream.readCount, stream.readCount
	stream.transmit(now, packet)
}

// recoverSegment handles a dropped segment at its sender.
func (host *Host) recoverSegment(now time.Duration, packet *Packet) {
	stream := host.findStream(packet.source, packet.destination)
	switch {
	case stream == nil:
		packet.Release()
	case packet.stage == transmissionStage:
		stream.transmit(now, packet)
	case packet.kind == segmentKind && stream.probeCount > 0:
		stream.stalled = append(stream.stalled, packet)
	case packet.kind == segmentKind && packet.dropCause != unreachable && packet.dropCount <= maxFastRetransmissions:
		stream.congestion.noteLoss(packet, stream.sentCount, stream.acknowledgedCount)
		stream.scheduleSegment(now+lossDetectionDelay+stream.congestion.roundTrip/reorderDivisor, packet)
	case stream.probeCount == maxProbeCount:
		delete(host.streams, stream.key)
		packet.Release()
	default:
		packet.kind = probeKind
		stream.scheduleSegment(now+min(minProbeTimeout<<stream.probeCount, maxProbeTimeout), packet)
		stream.probeCount++
	}
}

func (emulator *Emulator) deliverStreamPacket(now time.Duration, host *Host, packet *Packet) {
	isSegment := packet.kind == segmentKind || packet.kind == probeKind
	if host.receiver == nil {
		if !emulator.dropAtReceiver(now, packet, unreachable) {
			packet.Release()
		}
		return
	}
	if packet.length == 0 {
		emulator.observer.NotePacketReceived(now, emulator.describePacket(host, packet, false))
	}
	key := streamKey{remote: packet.source, port: packet.destination.port}
	connection := host.findStream(packet.destination, packet.source)
	if isSegment && packet.sequence == 0 && host.info.Role == Server {
		connection = host.addStream(now, key, packet.destination, packet.from)
	}
	switch {
	case connection == nil && isSegment:
		closed := stream{host: host, key: key, local: packet.destination, peerIndex: packet.from}
		closed.transmit(now, newPacket(resetKind, nil, tcpHeaderBytes))
	case connection == nil:
	case isSegment:
		connection.receiveSegment(now, packet)
		return
	case packet.kind == resetKind:
		delete(host.streams, connection.key)
		if observer, isObserving := host.receiver.(ResetObserver); isObserving {
			observer.NoteStreamReset(key.port, node.Endpoint{Address: key.remote.toAddrPort(), IsStream: true})
		}
	default:
		connection.receiveAcknowledgment(now, packet)
	}
	packet.Release()
}

func (stream *stream) receiveAcknowledgment(now time.Duration, packet *Packet) {
	if packet.sequence > stream.acknowledgedCount {
		stream.congestion.noteAcknowledged(packet.sequence - stream.acknowledgedCount)
		stream.acknowledgedCount = packet.sequence
	}
	if packet.kind == probeAcknowledgmentKind {
		for _, segment := range stream.stalled {
			segment.dropCount = 1
			stream.transmit(now, segment)
		}
		stream.probeCount, stream.stalled = 0, nil
	}
	stream.sendUnsent(now)
}

func (stream *stream) receiveSegment(now time.Duration, packet *Packet) {
	if packet.kind == probeKind {
		stream.sendAcknowledgment(now, probeAcknowledgmentKind)
	}
	position, _ := slices.BinarySearchFunc(stream.unread, packet.sequence, func(unread *Packet, sequence uint32) int {
		return cmp.Compare(unread.sequence, sequence)
	})
	stream.unread = slices.Insert(stream.unread, position, packet)
	stream.readSegments(now)
}

// readSegments hands the segments that are in order to the program, which may close the connection.
func (stream *stream) readSegments(now time.Duration) {
	host := stream.host
	for len(stream.unread) > 0 && stream.unread[0].sequence == stream.readCount && !host.isPaused {
		packet := stream.unread[0]
		isHandshake := packet.sequence < handshakeStepCount
		if host.stopsStreamRead && !isHandshake || packet.sequence == tlsStep && !stream.admitHandshake(now) {
			return
		}
		stream.unread = slices.Delete(stream.unread, 0, 1)
		stream.readCount++
		if isHandshake {
			stream.sendHandshakeStep(now)
			stream.sendUnsent(now)
		} else {
			host.emulator.observer.NotePacketReceived(now, host.emulator.describePacket(host, packet, true))
			host.receiver.ReceivePacket(now, stream.key.port, node.Endpoint{Address: stream.key.remote.toAddrPort(), IsStream: true}, packet.getData())
		}
		packet.Release()
		if host.streams[stream.key] != stream {
			return
		}
		if stream.readCount-stream.lastReportedCount >= 2 {
			stream.sendAcknowledgment(now, acknowledgmentKind)
		}
	}
}

func (stream *stream) admitHandshake(now time.Duration) bool {
	pacer, isPaced := stream.host.receiver.(HandshakePacer)
	return !isPaced || pacer.AdmitHandshake(now, int(stream.peerIndex), stream.key.port, node.Endpoint{Address: stream.key.remote.toAddrPort(), IsStream: true}, &stream.pacerState, func(now time.Duration) {
		if stream.host.streams[stream.key] == stream {
			stream.readSegments(now)
		}
	})
}

func (host *Host) readAllStreams(now time.Duration) {
	for _, key := range slices.SortedFunc(maps.Keys(host.streams), func(left, right streamKey) int {
		return cmp.Or(cmp.Compare(left.remote.ip, right.remote.ip), cmp.Compare(left.remote.port, right.remote.port), cmp.Compare(left.port, right.port))
	}) {
		if stream := host.streams[key]; stream != nil {
			stream.readSegments(now)
		}
	}
}
