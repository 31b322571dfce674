package protocol

import (
	"cmp"
	"fmt"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// fieldReader adds this package's fields to a binenc.Reader, and keeps the first error.
type fieldReader struct {
	binenc.Reader
	err error
}

func (reader *fieldReader) readSet() ranges.Set {
	set, err := ranges.ReadSet(&reader.Reader)
	reader.err = cmp.Or(reader.err, err)
	return set
}

func (reader *fieldReader) readSeal() segment.Seal {
	seal, err := segment.ReadSeal(&reader.Reader)
	reader.err = cmp.Or(reader.err, err)
	return seal
}

func (reader *fieldReader) readChunk() media.Chunk {
	chunk := segment.ReadChunk(&reader.Reader)
	if !segment.IsStorable(chunk) {
		reader.err = fmt.Errorf("chunk %d has %d bytes, expected a counter below 2^32-1 and 1 to %d bytes", chunk.Counter, len(chunk.Body),
			media.MaxBodyBytes)
	}
	return chunk
}

func (reader *fieldReader) readHealth() recording.Health {
	health := recording.Health(reader.ReadUint8())
	if health == recording.Unreachable || health >= recording.HealthCount {
		reader.err = fmt.Errorf("health is %d, expected 1 to %d", health, recording.HealthCount-1)
	}
	return health
}

func (reader *fieldReader) readClosingRecords() []recording.ClosingRecord {
	remainingBytes := reader.GetRemainingBytes()
	records, err := recording.ReadClosingRecords(&reader.Reader)
	if sizeBytes := remainingBytes - reader.GetRemainingBytes(); err == nil && sizeBytes > recording.MaxClosingBytes {
		err = fmt.Errorf("closing records have %d bytes, expected at most %d", sizeBytes, recording.MaxClosingBytes)
	}
	reader.err = cmp.Or(reader.err, err)
	return records
}

func (reader *fieldReader) readAcknowledgment() Acknowledgment {
	message := Acknowledgment{Health: reader.readHealth(), SendTime: clock.Instant(reader.ReadUint64()), AbandonedEpoch: media.Epoch(reader.ReadUvarint())}
	for range reader.ReadUint8() {
		message.DurableRecords = append(message.DurableRecords, RecordVersion{
			Epoch: media.Epoch(reader.ReadUint64()), Version: reader.ReadUint32(), Flags: recording.ClosingFlags(reader.ReadUint8()),
		})
	}
	message.Durable, message.Missing = reader.readSet(), reader.readSet()
	return message
}

func (reader *fieldReader) readMeeting() segment.MeetingID {
	return segment.MeetingID(reader.ReadUint64())
}

// ParseMessage decodes data, which holds exactly one message. A chunk's body aliases data.
func ParseMessage(data []byte) (Message, error) {
	reader := fieldReader{Reader: binenc.NewReader(data)}
	var message Message
	switch messageType := reader.ReadUint8(); messageType {
	case pollType:
		message = Poll{SendTime: clock.Instant(reader.ReadUint64()), Chunks: reader.readSet(), Closings: reader.readClosingRecords(),
			Saved: reader.readSet()}
	case acknowledgmentType:
		message = reader.readAcknowledgment()
	case resendType:
		message = Resend{Chunk: reader.readChunk()}
	case listRequestType:
		message = ListRequest{
			RequestID: reader.ReadUint32(),
			Cursor:    Cursor{Meeting: reader.readMeeting(), Stream: media.ReadUncheckedStreamID(&reader.Reader), Counter: reader.ReadUint32()},
		}
	case listReplyType:
		message = ListReply{
			RequestID: reader.ReadUint32(), Meeting: reader.readMeeting(), IsPartial: reader.ReadBool(),
			HasMoreMeetings: reader.ReadBool(), IsStale: reader.ReadBool(), IsRestored: reader.ReadBool(), RefillsReceiver: reader.ReadBool(),
			Chunks: reader.readSet(), HasMoreChunks: reader.ReadBool(),
		}
	case fetchRequestType:
		message = FetchRequest{RequestID: reader.ReadUint32(), Meeting: reader.readMeeting(), IsNewestFirst: reader.ReadBool(),
			Chunks: reader.readSet()}
	case repairType:
		message = Repair{Meeting: reader.readMeeting(), Chunk: reader.readChunk()}
	case fetchReplyType:
		message = FetchReply{RequestID: reader.ReadUint32(), HasChunks: reader.ReadBool()}
	case tombstoneNoticeType:
		notice := TombstoneNotice{
			Meeting:   reader.readMeeting(),
			Tombstone: segment.Tombstone{Scope: segment.DeletionScope(reader.ReadUint8()), Chunks: reader.readSet()},
		}
		message, reader.err = notice, cmp.Or(reader.err, notice.Tombstone.Scope.Validate())
	case missingNoticeType:
		message = MissingNotice{Meeting: reader.readMeeting(), Chunks: reader.readSet()}
	case sealNoticeType:
		message = SealNotice{Meeting: reader.readMeeting(), Digest: reader.ReadUint32(), Seal: reader.readSeal()}
	default:
		return nil, fmt.Errorf("parse recording message: type is %d, expected %d to %d", messageType, pollType, sealNoticeType)
	}
	if err := cmp.Or(reader.GetError(), reader.err); err != nil {
		return nil, fmt.Errorf("parse recording message: %w", err)
	}
	if count := reader.GetRemainingBytes(); count > 0 {
		return nil, fmt.Errorf("parse recording message: %d bytes follow the message, expected 0", count)
	}
	return message, nil
}
