package backbone

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// The first byte of a message between two servers. Capture times are on the sender's local clock.
const (
	heartbeatType byte = iota + 1
	// firstCopyType, resendType and sharedType carry a livechunk.Chunk. Only sharedType passes between
	// siblings.
	firstCopyType
	resendType
	sharedType
	// requestType is a livechunk.Range, and whether it has been requested before.
	requestType
	parityType
	// delegatedType is a region's index and a message for it, to a sibling that has the link to it.
	delegatedType
	// FirstOwnerType is the lowest message type that belongs to the owner of the Links.
	FirstOwnerType byte = 0x10
)

// heartbeat measures the clock offset and proves that both directions of a link work.
type heartbeat struct {
	sendTime clock.Instant
	// echoTime is the sendTime of the receiver's last heartbeat, or 0. It arrived echoDelay ago.
	echoTime  clock.Instant
	echoDelay time.Duration
	// availableServers has each server of the sender's region that it reaches, itself
	// included, and that is neither draining nor congested.
	availableServers deployment.ServerSet
	// receivers has each server of the receiver's region to which the sender gives first copies.
	receivers deployment.ServerSet
	// queuedSiblings replaces receivers between siblings. It has each server in whose uplink the sender sees a queue.
	queuedSiblings deployment.ServerSet
	// echoCount is the number of messages that had arrived from the receiver with the echoed heartbeat, modulo 2^16.
	echoCount uint16
	// reachableRegions and narrowRegions are empty except between siblings. The sender sheds shown video to narrowRegions.
	reachableRegions, narrowRegions regionSet
	// lossPercents has the sender's loss toward each region, or unusableLink. It is encoded only with reachableRegions.
	lossPercents []uint8
	// stallCount replaces asymmetry between siblings. It is that of the sender's stallEstimator.
	stallCount uint8
	// asymmetry is the sender's estimate, between regions. A bias within maxClockError is sent as the zero value.
	asymmetry pathAsymmetry
	// calendarOriginMs is the sender's calendarOrigin.
	calendarOriginMs uint32
	// payload belongs to the owner of the Links.
	payload []byte
}

func appendHeartbeat(buffer []byte, message heartbeat) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, heartbeatType), uint64(message.sendTime))
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(message.echoTime)), uint64(message.echoDelay))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(message.availableServers)), uint64(message.receivers|message.queuedSiblings))
	buffer = binary.BigEndian.AppendUint16(buffer, message.echoCount)
	buffer = binenc.AppendPrefixedBytes(binenc.AppendPrefixedBytes(buffer, message.reachableRegions), message.narrowRegions)
	if len(message.reachableRegions) > 0 {
		buffer = append(binenc.AppendPrefixedBytes(buffer, message.lossPercents), message.stallCount)
	} else {
		buffer = appendAsymmetry(buffer, message.asymmetry)
	}
	return append(binary.BigEndian.AppendUint32(buffer, message.calendarOriginMs), message.payload...)
}

func parseHeartbeat(body []byte) (heartbeat, error) {
	reader := binenc.NewReader(body)
	message := heartbeat{
		sendTime: clock.Instant(reader.ReadUint64()), echoTime: clock.Instant(reader.ReadUint64()), echoDelay: time.Duration(reader.ReadUvarint()),
		availableServers: deployment.ServerSet(reader.ReadUvarint()), receivers: deployment.ServerSet(reader.ReadUvarint()), echoCount: reader.ReadUint16(),
		reachableRegions: reader.ReadPrefixedBytes(), narrowRegions: reader.ReadPrefixedBytes(),
	}
	if len(message.reachableRegions) > 0 {
		message.lossPercents, message.queuedSiblings, message.receivers = reader.ReadPrefixedBytes(), message.receivers, 0
		message.stallCount = reader.ReadUint8()
	} else {
		message.asymmetry = readAsymmetry(&reader)
	}
	message.calendarOriginMs, message.payload = reader.ReadUint32(), reader.ReadRest()
	if err := reader.GetError(); err != nil {
		return heartbeat{}, fmt.Errorf("parse heartbeat: %w", err)
	}
	return message, nil
}

// MessageKind classifies a message between two regions.
type MessageKind uint8

const (
	// Other carries no media: a heartbeat, control state, or a message that is not of this package.
	Other MessageKind = iota
	// FirstCopy is the one unrequested copy of a chunk for a region.
	FirstCopy
	// Resend is a copy that answers a Request.
	Resend
	// Request reports chunks as lost.
	Request
	// Parity is the XOR of two or more chunks.
	Parity
)

// Inspection describes a message for an observer of a link between two regions.
type Inspection struct {
	Kind MessageKind
	// Stream and FirstCounter name the chunk, or the first of the requested or combined chunks.
	Stream       media.StreamID
	FirstCounter uint32
	// Count is the number of chunks. Those of a Request have consecutive counters.
	Count int
	// PayloadBytes is the length of the chunk's payload or of the parity data.
	PayloadBytes int
}

// InspectPacket decodes the plaintext of a session packet between servers of two regions.
func InspectPacket(plaintext []byte) Inspection {
	reader := binenc.NewReader(plaintext)
	switch messageType := reader.ReadUint8(); messageType {
	case firstCopyType, resendType:
		if chunk, err := livechunk.ParseChunk(reader.ReadRest()); err == nil {
			inspection := Inspection{Kind: FirstCopy, Stream: chunk.Stream, FirstCounter: chunk.Counter, Count: 1, PayloadBytes: len(chunk.GetPayload())}
			if messageType == resendType {
				inspection.Kind = Resend
			}
			return inspection
		}
	case requestType:
		if chunks, err := livechunk.ReadRange(&reader); err == nil {
			return Inspection{Kind: Request, Stream: chunks.Stream, FirstCounter: chunks.FirstCounter, Count: int(chunks.Count)}
		}
	case parityType:
		if group, err := parseParity(reader.ReadRest()); err == nil {
			first := group.ranges[0]
			return Inspection{Kind: Parity, Stream: first.Stream, FirstCounter: first.FirstCounter, Count: group.getChunkCount(), PayloadBytes: len(group.Data)}
		}
	}
	return Inspection{}
}
