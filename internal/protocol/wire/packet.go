// Package wire encodes the messages between attendees, and between an attendee and a cell.
//
// The plaintext of a packet is the sender's 2-byte timestamp followed by messages. A message is a
// 2-byte header, with the type in 5 bits and the body length in 11, followed by the body. Parsed
// slices alias the packet. docs/design/protocol.md describes the exchanges.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
)

// Type identifies a message.
type Type uint8

// The message types. Each has a struct of the same name without the suffix.
const (
	ManifestType Type = iota + 1
	ChunkType
	DemandType
	OfferType
	NackType
	ChunkRequestType
	ManifestRequestType
	RefusalType
	AvailabilityType
	GoodbyeType
	PingType
	StatusType
	JoinType
	ReportType
	DirectiveType
	DirectiveAckType
	FaultType
	TrainPacketType
	TrainResultType
	ViewType
	ParityRequestType
	ParityType
	DelayNoticeType
	CancelType
	AssignmentType
	HealthType
	SignalType
	ConsumerListType
	TimelineType
	PaddingType
	UninformedServersType
)

const (
	// PacketHeaderBytes is the length of the timestamp that starts a packet.
	PacketHeaderBytes = 2
	// TimestampUnit is the resolution of packet timestamps, which wrap after 6.5 s.
	TimestampUnit = 100 * time.Microsecond

	lengthBits = 11
)

// Message is implemented by every message struct.
type Message interface {
	// AppendTo appends the message with its header.
	AppendTo(buffer []byte) []byte
}

// GetTimestamp returns the packet timestamp of now.
func GetTimestamp(now clock.Instant) uint16 { return uint16(now / clock.Instant(TimestampUnit)) }

// AppendPacketHeader starts a packet that is sent at now.
func AppendPacketHeader(buffer []byte, now clock.Instant) []byte {
	return binary.BigEndian.AppendUint16(buffer, GetTimestamp(now))
}

// PacketReader iterates over the messages of a packet.
type PacketReader struct {
	// Timestamp is the sender's local clock in TimestampUnit.
	Timestamp uint16
	reader    binenc.Reader
}

// NewPacketReader returns a reader of plaintext.
func NewPacketReader(plaintext []byte) PacketReader {
	reader := binenc.NewReader(plaintext)
	return PacketReader{Timestamp: reader.ReadUint16(), reader: reader}
}

// ReadMessage returns the next message. At the end, or at a truncated message, isPresent is false.
func (packet *PacketReader) ReadMessage() (messageType Type, body []byte, isPresent bool) {
	if packet.reader.GetRemainingBytes() == 0 {
		return 0, nil, false
	}
	header := packet.reader.ReadUint16()
	body = packet.reader.ReadBytes(int(header & (1<<lengthBits - 1)))
	return Type(header >> lengthBits), body, packet.reader.GetError() == nil
}

// GetError returns an error if the packet ended inside a message.
func (packet *PacketReader) GetError() error { return checkReader("packet", &packet.reader) }

// beginMessage reserves a message header and returns its offset for finishMessage.
func beginMessage(buffer []byte) (extended []byte, start int) {
	return append(buffer, 0, 0), len(buffer)
}

func finishMessage(buffer []byte, start int, messageType Type) []byte {
	binary.BigEndian.PutUint16(buffer[start:], uint16(messageType)<<lengthBits|uint16(len(buffer)-start-2))
	return buffer
}

func checkReader(name string, reader *binenc.Reader) error {
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("parse %s: %w", name, err)
	}
	return nil
}

func appendInstant(buffer []byte, instant clock.Instant) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(instant))
}

func readInstant(reader *binenc.Reader) clock.Instant { return clock.Instant(reader.ReadUint64()) }

// appendMilliseconds appends duration as 2 bytes, limited to the range from 0 to 65 s.
func appendMilliseconds(buffer []byte, duration time.Duration) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(min(max(duration.Milliseconds(), 0), 0xffff)))
}

func readMilliseconds(reader *binenc.Reader) time.Duration {
	return time.Duration(reader.ReadUint16()) * time.Millisecond
}

// appendCount appends a byte count or rate as a varint.
func appendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(max(count, 0)))
}

func readCount(reader *binenc.Reader) int { return int(min(reader.ReadUvarint(), 1<<31-1)) }

func appendAddress(buffer []byte, address netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint16(binenc.AppendPrefixedBytes(buffer, address.Addr().AsSlice()), address.Port())
}

// readAddress returns an invalid address if the IP has neither 4 nor 16 bytes.
func readAddress(reader *binenc.Reader) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(reader.ReadPrefixedBytes())
	return netip.AddrPortFrom(ip, reader.ReadUint16())
}

// ErrUnexpectedType reports a message type that is unknown, or not valid in its direction.
var ErrUnexpectedType = errors.New("unexpected message type")

// Dispatch parses body and passes the message to handle, unless it is malformed.
func Dispatch[M any](body []byte, parse func([]byte) (M, error), handle func(M)) error {
	message, err := parse(body)
	if err == nil {
		handle(message)
	}
	return err
}
