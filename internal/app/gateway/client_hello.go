package gateway

import (
	"net"
	"sync/atomic"
)

// A DTLS record with a handshake message has the message's header at messageTypeOffset (RFC 6347, sections 4.1 and 4.2.2).
const messageTypeOffset, messageHeaderBytes = 13, 12

// isPlaintextHandshake reports whether packet starts with a handshake record of epoch 0.
func isPlaintextHandshake(packet []byte) bool {
	const handshakeRecord, epochOffset = 22, 3
	return len(packet) >= messageTypeOffset+messageHeaderBytes && packet[0] == handshakeRecord && packet[epochOffset] == 0 && packet[epochOffset+1] == 0
}

// isClientHello reports whether packet starts with a DTLS ClientHello.
//
// The UDP sockets send such a packet three times. ffmpeg drops the first, and would then send the media of DTLS's retransmission
// timeout of 1 s ahead of the clock, which attendees hear as delay. That timeout must not be shortened instead: if a repeated
// flight reaches ffmpeg after the end of its handshake, it sends only one packet for each that it receives from then on.
func isClientHello(packet []byte) bool {
	const clientHello = 1
	return isPlaintextHandshake(packet) && packet[messageTypeOffset] == clientHello
}

// lastFlightFilter detects the retransmissions of a session's last DTLS flight to an address of this machine.
// No network can have lost that flight, so it is in the receive buffer of a stalled process.
type lastFlightFilter struct {
	firstHeader atomic.Pointer[[messageHeaderBytes]byte]
}

// isRedundant must be called once with each packet before it is sent.
func (filter *lastFlightFilter) isRedundant(packet []byte, destination net.Addr) bool {
	const clientKeyExchange = 16 // It starts the flight only if the peer requests no certificate, as ffmpeg does.
	if !isPlaintextHandshake(packet) || packet[messageTypeOffset] != clientKeyExchange {
		return false
	}
	header := [messageHeaderBytes]byte(packet[messageTypeOffset:])
	address, isUDP := destination.(*net.UDPAddr)
	return isUDP && isLocalIP(address.IP) && !filter.firstHeader.CompareAndSwap(nil, &header) && *filter.firstHeader.Load() == header
}

// getExtraCopyCount returns how often a UDP socket repeats packet. ffmpeg drops the first ClientHello, and the path may lose another.
func getExtraCopyCount(packet []byte) int {
	if isClientHello(packet) {
		return 2
	}
	return 0
}
