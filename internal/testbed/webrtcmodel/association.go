package webrtcmodel

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	pionstun "github.com/pion/stun/v4"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/datachannel"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// creationDelay and connectDelay are the browser's time from each call to its first packet.
	creationDelay, connectDelay = 15 * time.Millisecond, 15 * time.Millisecond
	// An unanswered STUN request is repeated after stunTimeout, and twice as long each time. An answered one keeps the mapping alive.
	stunTimeout, stunKeepaliveInterval = 250 * time.Millisecond, 10 * time.Second
	checkInterval, consentInterval     = 50 * time.Millisecond, 2650 * time.Millisecond
	// The first earlyConsentCount consent checks have earlyConsentInterval.
	earlyConsentCount, earlyConsentInterval = 4, 900 * time.Millisecond
	// The lengths on the wire.
	stunRequestBytes, checkBytes, checkResponseBytes, closeBytes = 48, 126, 92, 52
)

// handshakeSteps holds the round trips after that of ICE: one of DTLS 1.3, and two of SCTP. The DTLS client starts each.
var handshakeSteps = [...]struct {
	// requestBytes and responseBytes hold the length of each packet on the wire.
	requestBytes, responseBytes []int
	timeout                     time.Duration
}{
	{[]int{1228, 291}, []int{1227, 547}, 100 * time.Millisecond},
	{[]int{485, 94}, []int{68, 94, 146}, time.Second},
	{[]int{146, 114, 66}, []int{114, 66}, time.Second},
}

type timerIndex int

const (
	stunTimer timerIndex = iota
	checkTimer
	handshakeTimer
	acknowledgmentTimer
	retransmissionTimer
	closeTimer
	timerCount
)

// association is one end of a peer connection.
type association struct {
	stack  *Stack
	id     datachannel.AssociationID
	timers [timerCount]clock.Instant

	stunServers []netip.AddrPort
	// answeredServers is a subset of stunServers.
	answeredServers []netip.AddrPort
	stunInterval    time.Duration
	gathering       datachannel.Gathering

	remoteID datachannel.AssociationID
	// candidates are the addresses to check. path is the first that has answered.
	candidates                         []netip.AddrPort
	path                               netip.AddrPort
	hasRemote, isClient, isOpen        bool
	handshakeStep, handshakeRetryCount int
	consentCount                       int
	sctp                               sctpState
}

func (own *association) getWireID() uint32 { return uint32(own.id + own.stack.wireIDOffset) }

func (own *association) setTimer(index timerIndex, delay time.Duration) {
	own.stack.setTimer(&own.timers[index], delay)
}

func (own *association) runTimers() {
	for index := range timerCount {
		if own.timers[index] > own.stack.now {
			own.stack.deadline = min(own.stack.deadline, own.timers[index])
			continue
		}
		own.timers[index] = clock.Never
		switch index {
		case stunTimer:
			own.sendSTUNRequests()
		case checkTimer:
			own.sendChecks()
		case handshakeTimer:
			own.handshakeRetryCount++
			own.sendHandshakeStep()
		case acknowledgmentTimer:
			own.sendAcknowledgment()
		case retransmissionTimer:
			own.handleRetransmissionTimeout()
		default:
			if own.isOpen {
				own.sendPacket(packet{kind: closeKind}, closeBytes)
			}
			own.stack.associations = slices.DeleteFunc(own.stack.associations, func(other *association) bool { return other == own })
		}
	}
}

func (own *association) sendPacket(sent packet, wireBytes int) {
	sent.receiver = own.remoteID
	own.stack.sendPacket(own.path, sent, wireBytes)
}

func (own *association) sendSTUNRequests() {
	isFirst, isKeepalive := own.stunInterval == 0, len(own.answeredServers) == len(own.stunServers)
	own.stunInterval = min(max(2*own.stunInterval, stunTimeout), stunKeepaliveInterval)
	own.setTimer(stunTimer, own.stunInterval)
	var transactionID [pionstun.TransactionIDSize]byte
	binary.BigEndian.PutUint32(transactionID[:], own.getWireID())
	request := pionstun.MustBuild(pionstun.BindingRequest, pionstun.NewTransactionIDSetter(transactionID)).Raw
	for _, server := range own.stunServers {
		if isKeepalive || !slices.Contains(own.answeredServers, server) {
			own.stack.config.SendDatagram(server, request, stunRequestBytes)
		}
	}
	if isFirst {
		own.gathering.Description = own.describeHost()
		own.stack.Machine.HandleGathering(own.stack.now, own.id, &own.gathering)
	}
}

// describeHost has credentials of Chromium's lengths. The fingerprint holds the association's ID, and an mDNS name the address.
func (own *association) describeHost() wire.Description {
	local := own.stack.config.GetLocalAddress()
	description := wire.Description{Username: "user", Password: "passwordpasswordpassword"}
	description.Hosts[0] = wire.HostCandidate{IP: local.Addr(), Port: local.Port()}
	if own.stack.config.HidesAddress {
		description.Hosts[0] = wire.HostCandidate{Name: local.Addr().As16(), Port: local.Port()}
	}
	binary.BigEndian.PutUint32(description.Fingerprint[:], own.getWireID())
	return description
}

func (own *association) handleSTUNResponse(server netip.AddrPort, data []byte) {
	var mapped pionstun.XORMappedAddress
	response := &pionstun.Message{Raw: data}
	if slices.Contains(own.answeredServers, server) || response.Decode() != nil || mapped.GetFrom(response) != nil {
		return
	}
	ip, _ := netip.AddrFromSlice(mapped.IP)
	if observed := netip.AddrPortFrom(ip.Unmap(), uint16(mapped.Port)); !slices.Contains(own.gathering.Observed, observed) {
		own.gathering.Observed = append(own.gathering.Observed, observed)
	}
	own.answeredServers = append(own.answeredServers, server)
	own.gathering.IsComplete = len(own.answeredServers) == len(own.stunServers)
	if own.gathering.IsComplete {
		own.stunInterval = stunKeepaliveInterval
		own.setTimer(stunTimer, stunKeepaliveInterval)
	}
	own.stack.Machine.HandleGathering(own.stack.now, own.id, &own.gathering)
}

func (own *association) setRemote(remote *datachannel.Remote) {
	description := &remote.Description
	own.remoteID = datachannel.AssociationID(binary.BigEndian.Uint32(description.Fingerprint[:]))
	own.hasRemote, own.isClient = true, remote.IsOfferer
	for _, host := range description.Hosts {
		if !host.IP.IsValid() && own.stack.config.ResolvesNames {
			host.IP = netip.AddrFrom16(host.Name).Unmap()
		}
		if host.IP.IsValid() && host.Port != 0 {
			own.addCandidate(netip.AddrPortFrom(host.IP, host.Port))
		}
	}
	if description.PublicPort != 0 {
		own.addCandidate(netip.AddrPortFrom(remote.PublicIP, description.PublicPort))
	}
	own.setTimer(checkTimer, connectDelay)
}

func (own *association) addCandidate(address netip.AddrPort) {
	if !slices.Contains(own.candidates, address) {
		own.candidates = append(own.candidates, address)
	}
}

func (own *association) sendChecks() {
	check := packet{kind: checkKind, receiver: own.remoteID, extra: own.getWireID()}
	if own.path.IsValid() {
		own.sendPacket(check, checkBytes)
		own.scheduleConsentCheck()
		return
	}
	for _, candidate := range own.candidates {
		own.stack.sendPacket(candidate, check, checkBytes)
	}
	own.setTimer(checkTimer, checkInterval)
}

func (own *association) scheduleConsentCheck() {
	own.consentCount++
	if own.consentCount <= earlyConsentCount {
		own.setTimer(checkTimer, earlyConsentInterval)
	} else {
		own.setTimer(checkTimer, consentInterval)
	}
}

func (own *association) sendHandshakeStep() {
	step := &handshakeSteps[own.handshakeStep]
	own.sendFlight(own.path, handshakeKind, own.handshakeStep, step.requestBytes)
	own.setTimer(handshakeTimer, step.timeout<<min(own.handshakeRetryCount, 4))
}

// sendFlight sends packets of which the receiver acts on the last.
func (own *association) sendFlight(destination netip.AddrPort, kind packetKind, step int, lengths []int) {
	for index, wireBytes := range lengths {
		sent := packet{kind: kind, receiver: own.remoteID, value: uint32(step), extra: uint32(len(lengths) - 1 - index)}
		own.stack.sendPacket(destination, sent, wireBytes)
	}
}

func (own *association) markOpen() {
	if !own.isOpen {
		own.isOpen = true
		own.stack.Machine.HandleAssociationOpen(own.stack.now, own.id)
	}
}

func (own *association) handlePacket(source netip.AddrPort, received *packet) {
	switch step := int(received.value); {
	case received.kind == checkKind:
		own.stack.sendPacket(source, packet{kind: checkResponseKind, receiver: datachannel.AssociationID(received.extra)}, checkResponseBytes)
		own.addCandidate(source)
	case received.kind == checkResponseKind && !own.path.IsValid():
		own.path = source
		own.scheduleConsentCheck()
		if own.isClient {
			own.sendHandshakeStep()
		}
	case received.kind == handshakeKind && received.extra == 0 && own.hasRemote:
		if !own.path.IsValid() {
			own.path = source
		}
		own.sendFlight(source, handshakeResponseKind, step, handshakeSteps[step].responseBytes)
		if step == len(handshakeSteps)-1 {
			own.markOpen()
		}
	case received.kind == handshakeResponseKind && received.extra == 0 && step == own.handshakeStep:
		own.handshakeStep, own.handshakeRetryCount, own.timers[handshakeTimer] = step+1, 0, clock.Never
		if own.handshakeStep == len(handshakeSteps) {
			own.markOpen()
		} else {
			own.sendHandshakeStep()
		}
	case !own.isOpen:
	case received.kind == dataKind:
		own.handleData(received)
	case received.kind == acknowledgmentKind:
		own.handleAcknowledgment(received)
	case received.kind == forwardKind:
		own.handleForward(received)
	case received.kind == closeKind:
		own.isOpen = false
		own.stack.Machine.HandleAssociationClosed(own.stack.now, own.id)
	}
}
