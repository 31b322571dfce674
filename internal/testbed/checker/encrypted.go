package checker

import (
	"crypto/cipher"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/wire"
)

// encryptedEgress splits egress by cause in a shard whose packets are not readable. A session's packet counts when the attendee
// decrypts it, so one that is lost has no cause. Every other packet counts when it is sent.
type encryptedEgress struct {
	decoder *packetDecoder
	// arrivedPacket is a copy of the packet from a server that an attendee is handling, and arrivedBytes its wire bytes, or 0.
	arrivedPacket []byte
	arrivedBytes  int
}

func (egress *encryptedEgress) noteSentPacket(to Host, wireBytes int, packet []byte) {
	if _, isTransport := session.PeekPlaintext(packet); !isTransport {
		egress.decoder.decodeEgressPacket(to, wireBytes, packet)
	}
}

// NoteEncryptedArrival precedes the delivery of a packet of wireBytes to an attendee that uses WrapSuite.
func (shard *Shard) NoteEncryptedArrival(from Host, wireBytes int, packet []byte) {
	if egress := shard.encryptedEgress; egress != nil {
		if egress.arrivedBytes = 0; from.Role == RoleServer {
			egress.arrivedPacket, egress.arrivedBytes = append(egress.arrivedPacket[:0], packet...), wireBytes
		}
	}
}

func (egress *encryptedEgress) noteDecryption(to Host, plaintext []byte) {
	if body, isTransport := session.PeekPlaintext(egress.arrivedPacket); isTransport && egress.arrivedBytes > 0 && len(body) == len(plaintext) {
		copy(body, plaintext)
		egress.decoder.decodeEgressPacket(to, egress.arrivedBytes, egress.arrivedPacket)
		egress.arrivedBytes = 0
	}
}

// WrapSuite returns primitives that pass what the attendee decrypts to the checker. A driver whose
// packets are not readable gives them to the attendee.
func (attendee *Attendee) WrapSuite(primitives suite.Suite) suite.Suite {
	return observedSuite{primitives, attendee}
}

type observedSuite struct {
	suite.Suite
	attendee *Attendee
}

func (observed observedSuite) NewAEAD(key [32]byte) cipher.AEAD {
	return observedCipher{observed.Suite.NewAEAD(key), observed.attendee}
}

type observedCipher struct {
	cipher.AEAD
	attendee *Attendee
}

func (observed observedCipher) Open(destination, nonce, ciphertext, additionalData []byte) ([]byte, error) {
	result, err := observed.AEAD.Open(destination, nonce, ciphertext, additionalData)
	if err != nil {
		return nil, err
	}
	shard, host, plaintext := observed.attendee.shard, observed.attendee.record.Host, result[len(destination):]
	reader := wire.NewPacketReader(plaintext)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		if messageType == wire.RefusalType {
			shard.checkRefusal(host, body)
		}
	}
	if shard.encryptedEgress != nil {
		shard.encryptedEgress.noteDecryption(host, plaintext)
	}
	return result, nil
}
