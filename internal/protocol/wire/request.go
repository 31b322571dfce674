package wire

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// ChunkRequest asks a neighbor or a server for one video chunk.
type ChunkRequest struct {
	Key media.ChunkKey
}

// AppendTo implements Message.
func (message ChunkRequest) AppendTo(buffer []byte) []byte {
	return appendKeyMessage(buffer, ChunkRequestType, message.Key)
}

// ParseChunkRequest decodes the body of a ChunkRequest.
func ParseChunkRequest(body []byte) (ChunkRequest, error) {
	key, err := parseKeyMessage("chunk request", body)
	return ChunkRequest{Key: key}, err
}

// appendKeyMessage appends a message whose body is only key.
func appendKeyMessage(buffer []byte, messageType Type, key media.ChunkKey) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(binary.BigEndian.AppendUint32(buffer, uint32(key)), start, messageType)
}

func parseKeyMessage(name string, body []byte) (media.ChunkKey, error) {
	reader := binenc.NewReader(body)
	key := media.ChunkKey(reader.ReadUint32())
	return key, checkReader(name, &reader)
}

// ManifestRequest asks for the manifests, and so the audio, whose intervals overlap the region times
// after Start up to End.
type ManifestRequest struct {
	Start, End clock.Instant
	// Languages is Demand.Languages.
	Languages media.LanguageSet
}

// AppendTo implements Message.
func (message ManifestRequest) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	return finishMessage(appendLanguages(appendInstant(appendInstant(buffer, message.Start), message.End), message.Languages), start, ManifestRequestType)
}

// ParseManifestRequest decodes the body of a ManifestRequest.
func ParseManifestRequest(body []byte) (ManifestRequest, error) {
	reader := binenc.NewReader(body)
	message := ManifestRequest{Start: readInstant(&reader), End: readInstant(&reader), Languages: readLanguages(&reader)}
	return message, checkReader("manifest request", &reader)
}

// RefusalReason tells why a request was refused.
type RefusalReason uint8

// The reasons for a refusal.
const (
	// Unavailable means that the sender does not hold what was requested.
	Unavailable RefusalReason = iota
	// OverBudget means that the server's egress budget, or the neighbor's uplink, is spent.
	OverBudget
	// OverShare means that the requester has spent its fair share.
	OverShare
	// AudioLeaseEnded is OverBudget for a lease of manifests, which ends with all other leases.
	AudioLeaseEnded
)

// Refusal answers a request that is not served.
type Refusal struct {
	Reason RefusalReason
	// RetryAfter is at least 20 ms.
	RetryAfter time.Duration
	// Key is the first refused chunk of the request packet, or 0 for manifests and leases.
	Key media.ChunkKey
	// Stripes holds the refused leases, or stripe.Base for a ManifestRequest.
	Stripes stripe.Mask
}

// AppendTo implements Message.
func (message Refusal) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	buffer = binary.BigEndian.AppendUint32(appendMilliseconds(append(buffer, byte(message.Reason)), message.RetryAfter), uint32(message.Key))
	return finishMessage(binary.BigEndian.AppendUint16(buffer, uint16(message.Stripes)), start, RefusalType)
}

// ParseRefusal decodes the body of a Refusal.
func ParseRefusal(body []byte) (Refusal, error) {
	reader := binenc.NewReader(body)
	message := Refusal{Reason: RefusalReason(reader.ReadUint8()), RetryAfter: readMilliseconds(&reader), Key: media.ChunkKey(reader.ReadUint32()), Stripes: stripe.Mask(reader.ReadUint16())}
	return message, checkReader("refusal", &reader)
}

// MaxMapStreamCount bounds the video streams in one availability map.
const MaxMapStreamCount = 12

// StreamMap lists held chunks of one stream: bit n of Held is the chunk n positions before Newest.
type StreamMap struct {
	Newest media.ChunkKey
	Held   uint64
}

// Availability is a map of what the sender holds.
type Availability struct {
	// ManifestEnd is the End of the newest manifest that the sender holds.
	ManifestEnd clock.Instant
	StreamCount int
	Streams     [MaxMapStreamCount]StreamMap
}

// HasChunk reports whether the map lists key.
func (message *Availability) HasChunk(key media.ChunkKey) bool {
	for _, stream := range message.Streams[:message.StreamCount] {
		if offset, isSameStream := stream.Newest.GetOffsetFrom(key); isSameStream && offset >= 0 && stream.Held>>offset&1 != 0 {
			return true
		}
	}
	return false
}

// AppendTo implements Message.
func (message *Availability) AppendTo(buffer []byte) []byte {
	buffer, start := beginMessage(buffer)
	buffer = appendInstant(buffer, message.ManifestEnd)
	for _, stream := range message.Streams[:message.StreamCount] {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, uint32(stream.Newest)), stream.Held)
	}
	return finishMessage(buffer, start, AvailabilityType)
}

// ParseAvailability decodes the body of an Availability.
func ParseAvailability(body []byte) (Availability, error) {
	reader := binenc.NewReader(body)
	message := Availability{ManifestEnd: readInstant(&reader)}
	for ; reader.GetRemainingBytes() > 0; message.StreamCount++ {
		if message.StreamCount == MaxMapStreamCount {
			return Availability{}, fmt.Errorf("parse availability: stream count is above %d", MaxMapStreamCount)
		}
		message.Streams[message.StreamCount] = StreamMap{Newest: media.ChunkKey(reader.ReadUint32()), Held: reader.ReadUvarint()}
	}
	return message, checkReader("availability", &reader)
}
