package session

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/node"
)

// ProtocolVersion covers this package's packets and every message that a session carries.
const ProtocolVersion = 11

const (
	// OverheadBytes is what a transport packet adds to its plaintext.
	OverheadBytes = transportHeaderBytes + tagBytes
	// MaxPlaintextBytes is the longest plaintext that Table.Send accepts.
	MaxPlaintextBytes = node.MaxPacketBytes - OverheadBytes
	// MaxCredentialBytes is the longest DialRequest.Credential.
	MaxCredentialBytes = node.MaxPacketBytes - initiationOverheadBytes - binary.MaxVarintLen16
)

// The first byte of a packet is its type. A first byte with the high bit set starts the receiver
// index of a transport packet.
const (
	typeInitiation byte = iota + 1
	typeResponse
	typeCookie
	typeVersionMismatch
	typePathChallenge
	typePathProof
	typePunch
	typeProbe
	typeProbeReply
	transportFlag byte = 0x80
)

const (
	tagBytes             = 16
	keyBytes             = 32
	transportHeaderBytes = 4 + 4 // Receiver index, counter.

	initiationHeaderBytes   = 1 + 1 + 4 + 4 + 8 // Type, version, sender index, timestamp, cookie.
	initiationOverheadBytes = initiationHeaderBytes + keyBytes + keyBytes + tagBytes + tagBytes
	// minInitiationBytes leaves room for a refusal reason of 158 bytes in a response of equal length.
	minInitiationBytes = 224

	responseHeaderBytes   = 1 + 4 + 4 + 8 // Type, receiver index, echoed timestamp, path token.
	responseOverheadBytes = responseHeaderBytes + keyBytes + tagBytes + 1

	pathChallengeBytes = 1 + 4 + 8 // Type, receiver index, path token.
)

// The first byte of a response's encrypted payload.
const (
	statusAccepted byte = iota
	statusRefused
)

// PeekPlaintext returns the body of a transport packet without authenticating it. The result aliases
// packet, and is plaintext only under a suite whose cipher does not encrypt.
func PeekPlaintext(packet []byte) (plaintext []byte, isTransport bool) {
	if len(packet) < OverheadBytes || packet[0]&transportFlag == 0 {
		return nil, false
	}
	return packet[transportHeaderBytes : len(packet)-tagBytes], true
}

// PeekHeader returns the receiver's session index and the counter of a transport packet, which are not encrypted.
func PeekHeader(packet []byte) (index, counter uint32, isTransport bool) {
	if _, isTransport = PeekPlaintext(packet); !isTransport {
		return 0, 0, false
	}
	return binary.BigEndian.Uint32(packet), binary.BigEndian.Uint32(packet[4:]), true
}

// appendHeader appends the type and the session index that most control packets start with.
func appendHeader(buffer []byte, packetType byte, index uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, packetType), index)
}
