package gateway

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
// timeout of 1 s ahead of the clock, which attendees hear as delay. A shorter timeout would block ffmpeg; see frameAcknowledger.
func isClientHello(packet []byte) bool {
	const clientHello = 1
	return isPlaintextHandshake(packet) && packet[messageTypeOffset] == clientHello
}

// getExtraCopyCount returns how often a UDP socket repeats packet. ffmpeg drops the first ClientHello, and the path may lose another.
func getExtraCopyCount(packet []byte) int {
	if isClientHello(packet) {
		return 2
	}
	return 0
}
