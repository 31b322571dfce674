package webrtcmodel

import (
	"bytes"
	"encoding/binary"
	"net/netip"

	"example.com/meshrelay/internal/link/datachannel"
)

// A packet has the layout of a session's transport packet, so that the checker reads a message as it reads any plaintext:
// 4 bytes of 0xff, the message, and in the position of the tag a trailer with the fields of packet.
const prefixBytes, trailerBytes = 4, 16

var trailerMagic = []byte("RTC")

type packetKind uint8

const (
	checkKind packetKind = iota
	checkResponseKind
	// The value of both handshake kinds is an index of handshakeSteps.
	handshakeKind
	handshakeResponseKind
	// The value of dataKind is its TSN.
	dataKind
	// The value of acknowledgmentKind is the highest TSN received. Bit n of extra is set if the TSN n below it was received.
	acknowledgmentKind
	closeKind
	// forwardKind is a FORWARD-TSN chunk, which abandons all up to the TSN in value.
	forwardKind
)

type packet struct {
	kind     packetKind
	receiver datachannel.AssociationID
	// extra is the sender's association for checkKind.
	value, extra uint32
	message      []byte
}

func (stack *Stack) sendPacket(destination netip.AddrPort, sent packet, wireBytes int) {
	buffer := append(append(stack.buffer[:0], 0xff, 0xff, 0xff, 0xff), sent.message...)
	buffer = append(append(buffer, trailerMagic...), byte(sent.kind))
	for _, field := range [...]uint32{uint32(sent.receiver), sent.value, sent.extra} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	stack.buffer = buffer
	stack.config.SendDatagram(destination, buffer, wireBytes)
}

func parsePacket(data []byte) (parsed packet, isModelled bool) {
	end := len(data) - trailerBytes
	if end < prefixBytes || binary.BigEndian.Uint32(data) != 1<<32-1 || !bytes.HasPrefix(data[end:], trailerMagic) {
		return packet{}, false
	}
	return packet{
		kind: packetKind(data[end+3]), receiver: datachannel.AssociationID(binary.BigEndian.Uint32(data[end+4:])),
		value: binary.BigEndian.Uint32(data[end+8:]), extra: binary.BigEndian.Uint32(data[end+12:]), message: data[prefixBytes:end],
	}, true
}
