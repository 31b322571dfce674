package gateway

// isClientHello reports whether packet starts with a DTLS ClientHello (RFC 6347, sections 4.1 and 4.2.2).
//
// The UDP sockets send such a packet twice. ffmpeg drops the first, and would then send the media of DTLS's retransmission
// timeout of 1 s ahead of the clock, which attendees hear as delay. That timeout must not be shortened instead: if a repeated
// flight reaches ffmpeg after the end of its handshake, it sends only one packet for each that it receives from then on.
func isClientHello(packet []byte) bool {
	const handshakeRecord, epochOffset, messageTypeOffset, clientHello = 22, 3, 13, 1
	return len(packet) > messageTypeOffset && packet[0] == handshakeRecord &&
		packet[epochOffset] == 0 && packet[epochOffset+1] == 0 && packet[messageTypeOffset] == clientHello
}
