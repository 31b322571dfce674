package wire

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"

	"example.com/meshrelay/internal/base/binenc"
)

const (
	// MaxAssociationCount bounds the SCTP associations of one link.
	MaxAssociationCount = 8
	// MaxHostCount is the number of local addresses in a Description, which suffices for IPv4 and IPv6.
	MaxHostCount = 2

	// RFC 8839 sets the least lengths and the characters of ICE credentials. No implementation needs more than maxCredentialBytes.
	minUsernameBytes, minPasswordBytes, maxCredentialBytes = 4, 22, 48

	credentialCharacters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	// hiddenHostKind takes the position of the length of an IP address.
	hiddenHostKind             = 1
	answerFlag, generationFlag = 0x80, 0x40
)

// HostCandidate is an address on an attendee's own network. It is absent if Port is 0.
type HostCandidate struct {
	// IP is invalid if a browser hides it. Name is then the UUID of its mDNS name.
	IP   netip.Addr
	Name [16]byte
	Port uint16
}

// Description is what the other end of an association needs from a session description.
type Description struct {
	// Fingerprint is the SHA-256 hash of the DTLS certificate.
	Fingerprint [32]byte
	// Username and Password are the ICE credentials.
	Username, Password string
	// PublicPort is the port that a STUN server has observed, or 0. The IP address comes from the tracker's Directive, so
	// that an attendee cannot make its neighbors send to an arbitrary host.
	PublicPort uint16
	// Hosts is empty unless the link is within a site.
	Hosts [MaxHostCount]HostCandidate
}

// Validate returns an error unless the credentials can be written into a session description.
func (description *Description) Validate() error {
	for _, field := range [...]struct {
		name, value string
		minBytes    int
	}{{"username", description.Username, minUsernameBytes}, {"password", description.Password, minPasswordBytes}} {
		if length := len(field.value); length < field.minBytes || length > maxCredentialBytes {
			return fmt.Errorf("ICE %s is %d bytes, expected %d to %d", field.name, length, field.minBytes, maxCredentialBytes)
		}
		if rest := strings.TrimLeft(field.value, credentialCharacters); rest != "" {
			return fmt.Errorf("ICE %s has the byte %#02x, expected letters, digits, + and /", field.name, rest[0])
		}
	}
	return nil
}

// Signal carries one end's Description of an association to the other end, through their cell.
type Signal struct {
	// Peer is the recipient on the way to the cell. The cell replaces it with the sender, whom it has authenticated.
	Peer PeerID
	// LinkID is chosen by the consumer, and AssociationIndex is below MaxAssociationCount.
	LinkID           uint16
	AssociationIndex uint8
	// IsAnswer is true from the supplier to the consumer.
	IsAnswer bool
	// IsOddGeneration alternates with each replacement of the association at AssociationIndex.
	IsOddGeneration bool
	Description     Description
}

// AppendTo implements Message.
func (message Signal) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	description, flags := &message.Description, message.AssociationIndex
	if message.IsAnswer {
		flags |= answerFlag
	}
	if message.IsOddGeneration {
		flags |= generationFlag
	}
	buffer = append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, uint64(message.Peer)), message.LinkID), flags)
	buffer = binenc.AppendPrefixedBytes(append(buffer, description.Fingerprint[:]...), []byte(description.Username))
	buffer = binary.BigEndian.AppendUint16(binenc.AppendPrefixedBytes(buffer, []byte(description.Password)), description.PublicPort)
	for _, host := range description.Hosts {
		switch {
		case host.Port == 0:
			continue
		case host.IP.IsValid():
			buffer = binenc.AppendPrefixedBytes(buffer, host.IP.AsSlice())
		default:
			buffer = append(append(buffer, hiddenHostKind), host.Name[:]...)
		}
		buffer = binary.BigEndian.AppendUint16(buffer, host.Port)
	}
	return finishMessage(buffer, start, SignalType)
}

// ParseSignal decodes the body of a Signal.
func ParseSignal(body []byte) (Signal, error) {
	reader := binenc.NewReader(body)
	message := Signal{Peer: PeerID(reader.ReadUint64()), LinkID: reader.ReadUint16()}
	description, flags := &message.Description, reader.ReadUint8()
	message.AssociationIndex, message.IsAnswer, message.IsOddGeneration = flags&^(answerFlag|generationFlag), flags&answerFlag != 0, flags&generationFlag != 0
	copy(description.Fingerprint[:], reader.ReadBytes(len(description.Fingerprint)))
	description.Username, description.Password = string(reader.ReadPrefixedBytes()), string(reader.ReadPrefixedBytes())
	description.PublicPort = reader.ReadUint16()
	for index := 0; index < MaxHostCount && reader.GetRemainingBytes() > 0 && reader.GetError() == nil; index++ {
		host, kind := &description.Hosts[index], int(reader.ReadUint8())
		if kind == hiddenHostKind {
			copy(host.Name[:], reader.ReadBytes(len(host.Name)))
		} else {
			host.IP, _ = netip.AddrFromSlice(reader.ReadBytes(kind))
		}
		host.Port = reader.ReadUint16()
		if reader.GetError() == nil && (host.Port == 0 || kind != hiddenHostKind && !host.IP.IsValid()) {
			return Signal{}, fmt.Errorf("parse signal: host has kind %d and port %d, expected 1, 4 or 16 and a port above 0", kind, host.Port)
		}
	}
	if err := checkReader("signal", &reader); err != nil {
		return Signal{}, err
	}
	if message.AssociationIndex >= MaxAssociationCount {
		return Signal{}, fmt.Errorf("parse signal: association index is %d, expected below %d", message.AssociationIndex, MaxAssociationCount)
	}
	if err := description.Validate(); err != nil {
		return Signal{}, fmt.Errorf("parse signal: %w", err)
	}
	return message, nil
}
