package link

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/node"
)

// Driver owns the timers of one Emulator and the paths to the others. Each call passes the ownership
// of packet. Packets with equal times keep the order of the calls.
type Driver interface {
	// SchedulePacket asks for AdvancePacket on the same Emulator at the given time.
	SchedulePacket(at time.Duration, packet *Packet)
	// ForwardPacket asks for AdvancePacket on the Emulator of packet.GetNextHost(), which may be the
	// same one, at the given time plus that side's Network.GetArrivalDelay.
	ForwardPacket(at time.Duration, packet *Packet)
}

// Transfer describes one packet to an Observer, which must not retain it.
type Transfer struct {
	// To is the sender itself if no host has the destination address.
	From, To HostInfo
	// WireBytes includes the IP and UDP headers, or the IP, TCP, TLS and WebSocket headers.
	WireBytes int
	// QueueDelay is the time that the packet waits in the sender's uplink. It is set when sending.
	QueueDelay time.Duration
	// IsStreamBlocked is true if a server receives the packet on a TCP connection on which over
	// blockedBytes wait for the window.
	IsStreamBlocked bool
	// Data is the program's message. It is nil for TCP's handshake, acknowledgments and retransmissions.
	Data []byte
}

// Observer counts at the links of one Emulator.
type Observer interface {
	// NoteMessageWritten reports a message that a server's program passes to its host, or any program to a TCP connection. There it can
	// wait for the window long before NotePacketSent.
	NoteMessageWritten(now time.Duration, transfer *Transfer)
	// NotePacketSent reports a packet that a host offers to its uplink, before any loss.
	NotePacketSent(now time.Duration, transfer *Transfer)
	// NotePacketReceived reports a packet just before the program receives it, and TCP's own packets.
	NotePacketReceived(now time.Duration, transfer *Transfer)
	// NotePacketUndeliverable reports a datagram for a detached host.
	NotePacketUndeliverable(now time.Duration, transfer *Transfer)
	// NoteSiteIngress reports a packet that has crossed a site's downlink.
	NoteSiteIngress(now time.Duration, site int, wireBytes int)
}

// Emulator moves the packets of the hosts that one goroutine owns.
type Emulator struct {
	network  *Network
	driver   Driver
	observer Observer
	transfer Transfer
	// prefetchSum keeps the compiler from removing the reads of PrefetchPackets.
	prefetchSum int
}

// NewEmulator returns an emulator without hosts.
func (network *Network) NewEmulator(driver Driver, observer Observer) *Emulator {
	return &Emulator{network: network, driver: driver, observer: observer}
}

// AttachHost starts the program receiver on the host at index, until Host.Detach.
func (emulator *Emulator) AttachHost(index int, receiver Receiver) *Host {
	host := &emulator.network.hosts[index]
	host.emulator, host.receiver = emulator, receiver
	return host
}

// GetArrivalDelay returns the part of a forwarded packet's delay that the receiving side adds: the
// constant delay of its access link.
func (network *Network) GetArrivalDelay(packet *Packet) time.Duration {
	return network.routes[packet.GetNextHost()].delay
}

// AdvancePacket runs the next stage of a scheduled or forwarded packet, and takes its ownership. now
// is the time that was requested, even if the driver is late.
func (emulator *Emulator) AdvancePacket(now time.Duration, packet *Packet) {
	hosts := emulator.network.hosts
	switch packet.stage {
	case siteUplinkStage:
		emulator.enterSiteUplink(now, &hosts[packet.from], packet)
	case arrivalStage:
		if host := &hosts[packet.to]; host.site != nil {
			emulator.enterSiteDownlink(now, host, packet)
		} else {
			emulator.enterDownlink(now, host, packet)
		}
	case downlinkStage:
		emulator.enterDownlink(now, &hosts[packet.to], packet)
	case deliveryStage:
		if packet.kind == datagramKind {
			emulator.deliverDatagram(now, &hosts[packet.to], packet)
		} else {
			emulator.deliverStreamPacket(now, &hosts[packet.to], packet)
		}
	case lossNoticeStage, transmissionStage:
		hosts[packet.from].recoverSegment(now, packet)
	}
}

// describePacket returns the transfer of a packet from or to host. It reads only the other end's route.
func (emulator *Emulator) describePacket(host *Host, packet *Packet, hasData bool) *Transfer {
	routes, transfer := emulator.network.routes, &emulator.transfer
	transfer.From, transfer.To, transfer.WireBytes, transfer.QueueDelay, transfer.Data = host.info, host.info, int(packet.wireBytes), 0, nil
	if packet.from != host.info.Index {
		transfer.From = routes[packet.from].info
	} else if packet.to != noHost {
		transfer.To = routes[packet.to].info
	}
	transfer.IsStreamBlocked = packet.kind == segmentKind && host.info.Role == Server && packet.to == host.info.Index && host.isStreamBlocked(packet)
	if hasData {
		transfer.Data = packet.getData()
	}
	return transfer
}

func (emulator *Emulator) noteMessageWritten(now time.Duration, host *Host, packet *Packet) {
	if host.info.Role == Server || packet.kind == segmentKind {
		emulator.observer.NoteMessageWritten(now, emulator.describePacket(host, packet, true))
	}
}

func (emulator *Emulator) enterUplink(now time.Duration, host *Host, packet *Packet) {
	departure, queueDelay, result := host.uplink.transmit(now, int(packet.wireBytes), &host.random)
	host.uploadedBytes += int64(packet.wireBytes)
	transfer := emulator.describePacket(host, packet, packet.length > 0 && packet.dropCount == 0)
	transfer.QueueDelay = queueDelay
	emulator.observer.NotePacketSent(now, transfer)

	if packet.to == noHost || packet.kind == datagramKind && (host.isBlockedByFirewall(packet.to) || int32(packet.wireBytes) > host.mtu) {
		packet.Release()
		return
	}
	if host.isPoliced && packet.kind == datagramKind && !host.uplinkPolicer.admitPacket(now, int(packet.wireBytes), host.access.UDPRate) {
		result = lost
	}
	if host.blocksOutgoing || host.isCutFrom(packet.to) || host.hasBlockedPeers && slices.Contains(host.blockedPeers, packet.to) {
		result = unreachable
	}
	if result != passed && emulator.dropAtSender(now, packet, result) {
		return
	}
	switch receiver := &emulator.network.routes[packet.to]; {
	case host.site == nil:
		emulator.enterCore(departure, host, packet)
	case receiver.info.Site == host.info.Site:
		packet.stage = downlinkStage
		emulator.driver.SchedulePacket(departure+host.delay+receiver.delay, packet)
	default:
		packet.stage = siteUplinkStage
		emulator.driver.SchedulePacket(departure, packet)
	}
}

func (emulator *Emulator) enterSiteUplink(now time.Duration, host *Host, packet *Packet) {
	departure, _, result := host.site.link.uplink.transmit(now, int(packet.wireBytes), nil)
	if result == passed || !emulator.dropAtSender(now, packet, result) {
		emulator.enterCore(departure, host, packet)
	}
}

func (emulator *Emulator) enterCore(departure time.Duration, host *Host, packet *Packet) {
	network := emulator.network
	receiver := &network.routes[packet.to]
	if receiver.info.Region != host.info.Region {
		backbone := &network.backbone[host.info.Region][receiver.info.Region]
		var result outcome
		// Only servers share the backbone's queue. Other hosts may be on other goroutines.
		if host.info.Role == Server {
			departure, _, result = backbone.channel.enqueuePacket(departure, int(packet.wireBytes), backbone.random)
		} else {
			departure, result = host.crossBackbone(departure, &backbone.channel)
		}
		if backbone.isPartitioned {
			result = unreachable
		}
		if result != passed && emulator.dropAtSender(departure, packet, result) {
			return
		}
	}
	packet.stage = arrivalStage
	emulator.driver.ForwardPacket(departure+host.delay+network.getCoreDelay(&host.route, receiver), packet)
}

func (emulator *Emulator) enterSiteDownlink(now time.Duration, host *Host, packet *Packet) {
	departure, _, result := host.site.link.downlink.transmit(now, int(packet.wireBytes), nil)
	if result != passed && emulator.dropAtReceiver(now, packet, result) {
		return
	}
	emulator.observer.NoteSiteIngress(now, int(host.info.Site), int(packet.wireBytes))
	packet.stage = downlinkStage
	emulator.driver.SchedulePacket(departure, packet)
}

func (emulator *Emulator) enterDownlink(now time.Duration, host *Host, packet *Packet) {
	isDatagram := packet.kind == datagramKind
	if isDatagram && host.receiver == nil {
		emulator.deliverDatagram(now, host, packet)
		return
	}
	departure, result := now, unreachable
	isAccepted := isDatagram && int32(packet.wireBytes) <= host.mtu && host.acceptsDatagram(now, packet) ||
		!isDatagram && host.receiver != nil && packet.destination.ip == host.publicIP
	if isAccepted && isDatagram && host.isPoliced {
		isAccepted = host.downlinkPolicer.admitPacket(now, int(packet.wireBytes), host.access.UDPRate)
	}
	if isAccepted && !host.blocksIncoming && !host.isCutFrom(packet.from) {
		departure, _, result = host.downlink.transmit(now, int(packet.wireBytes), &host.random)
	}
	if result != passed && emulator.dropAtReceiver(now, packet, result) {
		return
	}
	packet.stage = deliveryStage
	if host.isImpaired && isDatagram {
		departure = emulator.applyImpairment(departure, host, packet)
	}
	emulator.driver.SchedulePacket(departure, packet)
}

// applyImpairment may schedule a duplicate of packet, and returns the packet's own delivery time.
func (emulator *Emulator) applyImpairment(departure time.Duration, host *Host, packet *Packet) time.Duration {
	impairment := &host.impairment
	drawDelay := func() time.Duration { return time.Duration(host.random.Float64() * float64(impairment.ReorderDelay)) }
	if host.random.Float64() < impairment.DuplicateShare {
		duplicate := newPacket(datagramKind, nil, 0)
		*duplicate = *packet
		emulator.driver.SchedulePacket(departure+drawDelay(), duplicate)
	}
	if host.random.Float64() < impairment.ReorderShare {
		departure += drawDelay()
	}
	return departure
}

func (emulator *Emulator) deliverDatagram(now time.Duration, host *Host, packet *Packet) {
	switch {
	case host.receiver == nil:
		emulator.observer.NotePacketUndeliverable(now, emulator.describePacket(host, packet, true))
	case !host.isPaused:
		port := uint16(ClientPort)
		if host.info.Role == Server {
			port = packet.destination.port
		}
		emulator.observer.NotePacketReceived(now, emulator.describePacket(host, packet, true))
		host.receiver.ReceivePacket(now, port, node.Endpoint{Address: packet.source.toAddrPort()}, packet.getData())
	case host.bufferedBytes+int(packet.wireBytes) <= socketBufferBytes:
		host.buffered, host.bufferedBytes = append(host.buffered, packet), host.bufferedBytes+int(packet.wireBytes)
		return
	}
	packet.Release()
}

// dropAtSender drops a packet that has not reached the core. A segment returns to its sender one
// round trip after now. The result is false for an acknowledgment, which goes on.
func (emulator *Emulator) dropAtSender(now time.Duration, packet *Packet, cause outcome) (isDropped bool) {
	isDropped, needsNotice := packet.markDropped(cause)
	if needsNotice {
		emulator.driver.SchedulePacket(now+emulator.network.getRoundTrip(packet.from, packet.to), packet)
	}
	return isDropped
}

// dropAtReceiver is dropAtSender for a packet that has crossed the core, which takes the other half of
// the round trip.
func (emulator *Emulator) dropAtReceiver(now time.Duration, packet *Packet, cause outcome) (isDropped bool) {
	isDropped, needsNotice := packet.markDropped(cause)
	if needsNotice {
		sender, receiver := &emulator.network.routes[packet.from], &emulator.network.routes[packet.to]
		emulator.driver.ForwardPacket(now+receiver.delay+emulator.network.getCoreDelay(receiver, sender), packet)
	}
	return isDropped
}

// markDropped turns a segment into a loss notice, and releases a datagram or a reset. The model has no
// timer to recover from lost acknowledgments, so it never drops one.
func (packet *Packet) markDropped(cause outcome) (isDropped, needsNotice bool) {
	switch packet.kind {
	case acknowledgmentKind, probeAcknowledgmentKind:
		return false, false
	case segmentKind, probeKind:
		packet.stage, packet.dropCause = lossNoticeStage, cause
		packet.dropCount++
		return true, true
	default:
		packet.Release()
		return true, false
	}
}
