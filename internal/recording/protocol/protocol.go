// Package protocol defines the recording's messages. They travel as unreliable datagrams over
// authenticated sessions, so every exchange is a request that its sender repeats.
//
// A speaker sends Poll and Resend to the servers of its region, and gets Acknowledgment. A server sends
// ListRequest and FetchRequest to its siblings, and gets ListReply, or any number of Repair and then
// FetchReply. TombstoneNotice, MissingNotice and SealNotice precede a meeting's first ListReply. SealNotice also goes to other regions.
// A set that exceeds a datagram is cut short. That is safe unless the absence of a counter has a meaning; see SplitPoll and SplitSeal.
package protocol

import (
	"encoding/binary"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// AcknowledgmentLifetime is how long after its Poll an Acknowledgment counts. A server may lose its
// disk right after it answers; the limit keeps that answer from pairing with a much later second one.
const AcknowledgmentLifetime = 2 * time.Second

// maxSetBytes leaves room for the fixed fields of any message.
const maxSetBytes = recording.MaxMessageBytes - 20

// maxSignerCount exceeds the most regions of a deployment, and leaves room for a range in a SealNotice.
const maxSignerCount = 270

const (
	pollType = iota + 1
	acknowledgmentType
	resendType
	listRequestType
	listReplyType
	fetchRequestType
	repairType
	fetchReplyType
	tombstoneNoticeType
	missingNoticeType
	sealNoticeType
)

// Message is one of this package's message types.
type Message interface {
	// AppendEncoding appends at most recording.MaxMessageBytes to buffer.
	AppendEncoding(buffer []byte) []byte
}

// Poll asks a server which of Chunks it holds.
type Poll struct {
	// SendTime is on the speaker's clock.
	SendTime clock.Instant
	Chunks   ranges.Set
	// Saved has chunks that the speaker counts as saved, so that a server notices their loss. It may be empty.
	Saved ranges.Set
	// Closings has some of the speaker's records, of at most recording.MaxClosingBytes. It may be empty too.
	Closings []recording.ClosingRecord
}

// Acknowledgment answers the Poll of SendTime. A chunk that waits for the disk is in neither set.
type Acknowledgment struct {
	SendTime         clock.Instant
	Health           recording.Health
	Durable, Missing ranges.Set
	// DurableRecords names those of Poll.Closings that the server's disk has, or need not have.
	DurableRecords []RecordVersion
	// AbandonedEpoch is history.Extent.FindAbandonedEpoch for the speaker.
	AbandonedEpoch media.Epoch
}

// RecordVersion names one version of a recording.ClosingRecord of the polling speaker.
type RecordVersion struct {
	Epoch   media.Epoch
	Version uint32
	Flags   recording.ClosingFlags
}

// Resend carries a chunk for the recording only.
type Resend struct{ Chunk media.Chunk }

// Cursor is a position in a server's durable chunks, ordered by meeting, stream and counter.
type Cursor struct {
	Meeting segment.MeetingID
	Stream  media.StreamID
	Counter uint32
}

// ListRequest asks a sibling for the page of its durable chunks that starts at Cursor.
type ListRequest struct {
	RequestID uint32
	Cursor    Cursor
}

// ListReply is one page of one meeting. If Chunks is cut short, the receiver sees HasMoreChunks.
type ListReply struct {
	RequestID                      uint32
	Meeting                        segment.MeetingID
	HasMoreMeetings, HasMoreChunks bool
	// IsPartial is true if the sender has segments that it cannot read, whose chunks it cannot list.
	IsPartial bool
	// IsStale is true if the sender can lack chunks that it has acknowledged. IsRestored is that of its segment.Ledger of Meeting.
	IsStale, IsRestored bool
	// RefillsReceiver is true if the sender has kept Meeting through a restore of the receiver alone.
	RefillsReceiver bool
	Chunks          ranges.Set
}

// FetchRequest asks a sibling for some of Chunks.
type FetchRequest struct {
	RequestID uint32
	Meeting   segment.MeetingID
	// IsNewestFirst selects the end of the log at which the sibling starts.
	IsNewestFirst bool
	Chunks        ranges.Set
}

// Repair carries one chunk of a FetchRequest.
type Repair struct {
	Meeting segment.MeetingID
	Chunk   media.Chunk
}

// FetchReply follows the Repair messages of a FetchRequest.
type FetchReply struct {
	RequestID uint32
	// HasChunks is false if the sibling holds none of the requested chunks.
	HasChunks bool
}

// TombstoneNotice carries a part of the sender's tombstone of a meeting.
type TombstoneNotice struct {
	Meeting   segment.MeetingID
	Tombstone segment.Tombstone
}

// MissingNotice carries a part of the acknowledged chunks that the sender lacks.
type MissingNotice struct {
	Meeting segment.MeetingID
	Chunks  ranges.Set
}

// SealNotice carries the sender's seal of a meeting, with a part of its chunks. SplitSeal makes it fit a datagram.
type SealNotice struct {
	Meeting segment.MeetingID
	// Digest is the result of ComputeDigest for the whole seal.
	Digest uint32
	Seal   segment.Seal
}

// SplitSeal divides seal into one or more notices.
func SplitSeal(meeting segment.MeetingID, seal segment.Seal) (notices []SealNotice) {
	seal.Signers = seal.Signers[:min(len(seal.Signers), maxSignerCount)]
	digest := seal.ComputeDigest()
	for _, part := range seal.SplitParts(maxSetBytes) {
		notices = append(notices, SealNotice{Meeting: meeting, Digest: digest, Seal: part})
	}
	return notices
}

// SplitSet divides set into parts that each fit one notice. The empty set has one part.
func SplitSet(set ranges.Set) (parts []ranges.Set) {
	var buffer [maxSetBytes]byte
	for len(set) > 0 || len(parts) == 0 {
		_, rest := ranges.AppendSet(buffer[:0], set, maxSetBytes)
		parts, set = append(parts, set[:len(set)-len(rest)]), rest
	}
	return parts
}

// AppendEncoding implements Message.
func (message SealNotice) AppendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, sealNoticeType), uint64(message.Meeting))
	return segment.AppendSeal(binary.BigEndian.AppendUint32(buffer, message.Digest), message.Seal)
}

// AppendEncoding implements Message.
func (message TombstoneNotice) AppendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, tombstoneNoticeType), uint64(message.Meeting))
	buffer = append(buffer, byte(message.Tombstone.Scope))
	buffer, _ = ranges.AppendSet(buffer, message.Tombstone.Chunks, maxSetBytes)
	return buffer
}

// AppendEncoding implements Message.
func (message MissingNotice) AppendEncoding(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, missingNoticeType), uint64(message.Meeting))
	buffer, _ = ranges.AppendSet(buffer, message.Chunks, maxSetBytes)
	return buffer
}

// AppendEncoding implements Message.
func (message Poll) AppendEncoding(buffer []byte) []byte {
	buffer, _ = message.appendFields(buffer)
	return buffer
}

// appendFields also returns the part of Saved that does not fit.
func (message Poll) appendFields(buffer []byte) (extended []byte, rest ranges.Set) {
	buffer = binary.BigEndian.AppendUint64(append(buffer, pollType), uint64(message.SendTime))
	endOffset := len(buffer) + maxSetBytes
	buffer, _ = ranges.AppendSet(buffer, message.Chunks, maxSetBytes/2)
	buffer = recording.AppendClosingRecords(buffer, message.Closings)
	return ranges.AppendSet(buffer, message.Saved, endOffset-len(buffer))
}

// SplitPoll divides the Saved of poll among polls that each fit a datagram. The first has Chunks, and all have Closings.
func SplitPoll(poll Poll) (parts []Poll) {
	var buffer [recording.MaxMessageBytes]byte
	for len(parts) == 0 || len(poll.Saved) > 0 {
		part := poll
		_, poll.Saved = part.appendFields(buffer[:0])
		part.Saved, poll.Chunks = part.Saved[:len(part.Saved)-len(poll.Saved)], nil
		parts = append(parts, part)
	}
	return parts
}

// AppendEncoding implements Message.
func (message Acknowledgment) AppendEncoding(buffer []byte) []byte {
	endOffset := len(buffer) + recording.MaxMessageBytes
	buffer = binary.BigEndian.AppendUint64(append(buffer, acknowledgmentType, byte(message.Health)), uint64(message.SendTime))
	buffer = append(binary.AppendUvarint(buffer, uint64(message.AbandonedEpoch)), byte(len(message.DurableRecords)))
	for _, record := range message.DurableRecords {
		buffer = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(record.Epoch)), record.Version), byte(record.Flags))
	}
	maxBytes := (endOffset - len(buffer)) / 2
	buffer, _ = ranges.AppendSet(buffer, message.Durable, maxBytes)
	buffer, _ = ranges.AppendSet(buffer, message.Missing, maxBytes)
	return buffer
}

// AppendEncoding implements Message.
func (message Resend) AppendEncoding(buffer []byte) []byte {
	return segment.AppendChunk(append(buffer, resendType), message.Chunk)
}

func appendRequestHeader(buffer []byte, messageType byte, requestID uint32, meeting segment.MeetingID) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(buffer, messageType), requestID), uint64(meeting))
}

// AppendEncoding implements Message.
func (message ListRequest) AppendEncoding(buffer []byte) []byte {
	buffer = appendRequestHeader(buffer, listRequestType, message.RequestID, message.Cursor.Meeting)
	return binary.BigEndian.AppendUint32(media.AppendStreamID(buffer, message.Cursor.Stream), message.Cursor.Counter)
}

// AppendEncoding implements Message.
func (message ListReply) AppendEncoding(buffer []byte) []byte {
	buffer = appendRequestHeader(buffer, listReplyType, message.RequestID, message.Meeting)
	buffer = binenc.AppendBool(binenc.AppendBool(buffer, message.IsPartial), message.HasMoreMeetings)
	buffer = binenc.AppendBool(binenc.AppendBool(binenc.AppendBool(buffer, message.IsStale), message.IsRestored), message.RefillsReceiver)
	buffer, rest := ranges.AppendSet(buffer, message.Chunks, maxSetBytes)
	return binenc.AppendBool(buffer, message.HasMoreChunks || len(rest) > 0)
}

// AppendEncoding implements Message.
func (message FetchRequest) AppendEncoding(buffer []byte) []byte {
	buffer = appendRequestHeader(buffer, fetchRequestType, message.RequestID, message.Meeting)
	buffer, _ = ranges.AppendSet(binenc.AppendBool(buffer, message.IsNewestFirst), message.Chunks, maxSetBytes)
	return buffer
}

// AppendEncoding implements Message.
func (message Repair) AppendEncoding(buffer []byte) []byte {
	return segment.AppendChunk(binary.BigEndian.AppendUint64(append(buffer, repairType), uint64(message.Meeting)), message.Chunk)
}

// AppendEncoding implements Message.
func (message FetchReply) AppendEncoding(buffer []byte) []byte {
	return binenc.AppendBool(binary.BigEndian.AppendUint32(append(buffer, fetchReplyType), message.RequestID), message.HasChunks)
}
