package wire

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
)

// Cause tells why a manifest or chunk was sent.
type Cause uint8

// The causes. Only servers use the last three.
const (
	// StandingCause is a neighbor's standing request.
	StandingCause Cause = iota
	// RequestCause answers a ChunkRequest or ManifestRequest. From a server it is a rescue.
	RequestCause
	// ResendCause answers a Nack.
	ResendCause
	// SeedCause is a stripe for an attendee that passes it on.
	SeedCause
	// ServerFedCause is a stripe for an attendee that no peer can supply.
	ServerFedCause
	// LeaseCause is a stripe for an attendee whose supplier has failed.
	LeaseCause
	CauseCount = 6
)

// ContiguousCause is the encoding of StandingCause with Chunk.IsContiguous. ParseChunk never returns it.
const ContiguousCause = StandingCause | 0x80

func (cause Cause) String() string {
	if cause >= CauseCount {
		return "unknown"
	}
	return [CauseCount]string{"standing", "request", "resend", "seed", "server_fed", "lease"}[cause]
}

// Manifest carries an encoded manifest, and with it audio.
type Manifest struct {
	Cause   Cause
	Encoded []byte
}

// AppendTo implements Message.
func (message Manifest) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(append(append(buffer, byte(message.Cause)), message.Encoded...), start, ManifestType)
}

// ParseManifest decodes the body of a Manifest.
func ParseManifest(body []byte) (Manifest, error) {
	reader := binenc.NewReader(body)
	message := Manifest{Cause: Cause(reader.ReadUint8()), Encoded: reader.ReadRest()}
	return message, checkReader("manifest message", &reader)
}

// Chunk carries a video chunk.
type Chunk struct {
	Cause Cause
	Key   media.ChunkKey
	Body  []byte
	// IsContiguous is an availability map of one bit: the sender holds every chunk of this one's stripes from earlier
	// manifests. It requires StandingCause.
	IsContiguous bool
}

// AppendTo implements Message.
func (message Chunk) AppendTo(buffer []byte) []byte {
	if message.IsContiguous {
		message.Cause = ContiguousCause
	}
	buffer, start := beginMessage(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(message.Cause)), uint32(message.Key))
	return finishMessage(append(buffer, message.Body...), start, ChunkType)
}

// ParseChunk decodes the body of a Chunk.
func ParseChunk(body []byte) (Chunk, error) {
	reader := binenc.NewReader(body)
	message := Chunk{Cause: Cause(reader.ReadUint8()), Key: media.ChunkKey(reader.ReadUint32()), Body: reader.ReadRest()}
	if message.Cause == ContiguousCause {
		message.Cause, message.IsContiguous = StandingCause, true
	}
	return message, checkReader("chunk", &reader)
}

// IsStanding reports whether a neighbor sends the media under a standing request.
func (cause Cause) IsStanding() bool { return cause == StandingCause || cause == ContiguousCause }
