// Package speakerwire defines the messages between a speaker and the servers of its region. Each
// message is one session packet that starts with its type. The handshake credential is the token.
// Capture times are on the server's local clock in both directions.
package speakerwire

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// The message types. The comment of each names its body and direction.
const (
	// ChunkType is a livechunk.Chunk: the speaker's own to a server, or another speaker's from one.
	ChunkType byte = iota + 0x20
	// PingType is a Ping to a server.
	PingType
	// FeedbackType is a Feedback from a server.
	FeedbackType
	// RequestType is a livechunk.Range of another speaker's chunks that the speaker has lost.
	RequestType
	// KeyFrameRequestType is one media.Kind from a server.
	KeyFrameRequestType
	// RecordingType is a message of the recording protocol in either direction.
	RecordingType
	// ViewType is a digest and the speakers' control.View, from the forwarder.
	ViewType
	// EpochLinksType is a sequence of epochlog.Link values to a server.
	EpochLinksType
	// ThumbnailType is an index below Ping.ThumbnailCount and a livechunk.Chunk of another speaker's thumbnail, from the forwarder.
	ThumbnailType
	// CueType is a Cue from a server, or the same without its text as the speaker's receipt.
	CueType
	// LevelsType is a sequence of SpeakerLevel values from the forwarder of a producer's monitor.
	LevelsType
	// DuplicateType is a Duplicate to a server.
	DuplicateType
	// TextType is a Text from the forwarder.
	TextType
)

// KindSet has bit k set for media.Kind k.
type KindSet uint8

// NoSource is the KindSet of a program that has no page or encoder, such as one that is stopping.
const NoSource KindSet = 1 << 7

// HasKind reports whether kind is in the set.
func (set KindSet) HasKind(kind media.Kind) bool { return set&(1<<kind) != 0 }

// ClockReading says that the server's clock was within ErrorBound of ServerTime at EpochTime after the speaker's
// timestamp 0. ServerTime is 0 until the speaker has measured a round trip.
type ClockReading struct {
	EpochTime  time.Duration
	ServerTime clock.Instant
	ErrorBound time.Duration
}

// RemovalRefusalPrefix starts the reason for which a server refuses the session of a removed speaker.
const RemovalRefusalPrefix = "a producer has removed"

// MaxRestrictionIDCount bounds Ping.RestrictionIDs, and with it the size of a Feedback.
const MaxRestrictionIDCount = 16

// Ping elicits a Feedback and tells that the speaker's program runs.
type Ping struct {
	// Epoch is 0 until the speaker has chosen one.
	Epoch media.Epoch
	// ViewDigest is the digest of the last view. The forwarder sends a view if its own differs.
	ViewDigest uint64
	// ControlVersion is that of the feedback from which the speaker takes its marks.
	ControlVersion uint64
	// RestrictionIDs are the commands whose status the speaker asks for, at most MaxRestrictionIDCount.
	RestrictionIDs []control.EntryID
	Clock          ClockReading
	// Kinds are the streams that the speaker has published recently, or NoSource.
	Kinds KindSet
	// ShedsMain and ShedsMiddle are true while the speaker sends too little of that video live for a usable picture.
	ShedsMain, ShedsMiddle bool
	// Warnings are shown to producers.
	Warnings media.Warnings
	// IsForwarder is true for the server that currently forwards the speaker's chunks.
	IsForwarder bool
	// HasPlayer asks the forwarder for the other speakers' media.
	HasPlayer bool
	// DeclinesVideo restricts that media to audio.
	DeclinesVideo bool
	// ThumbnailCount is how many other speakers' thumbnails that media includes, also from backstage.
	ThumbnailCount uint8
	Presentation   Presentation
}

// appendFlags appends one byte whose bit n is flags[n].
func appendFlags(buffer []byte, flags ...bool) []byte {
	var bits byte
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	return append(buffer, bits)
}

func readFlags(reader *binenc.Reader, flags ...*bool) {
	bits := reader.ReadUint8()
	for index, flag := range flags {
		*flag = bits&(1<<index) != 0
	}
}

// AppendPing appends the type and the encoding of ping.
func AppendPing(buffer []byte, ping Ping) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, PingType), uint64(ping.Epoch))
	buffer = append(binary.BigEndian.AppendUint64(buffer, ping.ViewDigest), byte(ping.Kinds), byte(ping.Warnings))
	for _, field := range [...]uint64{ping.ControlVersion, uint64(ping.Clock.EpochTime), uint64(ping.Clock.ServerTime), uint64(ping.Clock.ErrorBound)} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	isPresenting := ping.Presentation.Number != 0
	buffer = appendFlags(append(buffer, ping.ThumbnailCount), ping.IsForwarder, ping.HasPlayer, ping.DeclinesVideo, ping.ShedsMain, ping.ShedsMiddle, isPresenting)
	if isPresenting {
		buffer = AppendPresentation(buffer, ping.Presentation)
	}
	for _, id := range ping.RestrictionIDs {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(id))
	}
	return buffer
}

// ParsePing decodes the body of a PingType message.
func ParsePing(body []byte) (Ping, error) {
	reader := binenc.NewReader(body)
	ping := Ping{Epoch: media.Epoch(reader.ReadUint64()), ViewDigest: reader.ReadUint64(), Kinds: KindSet(reader.ReadUint8())}
	ping.Warnings = media.Warnings(reader.ReadUint8())
	ping.ControlVersion, ping.Clock.EpochTime = reader.ReadUvarint(), time.Duration(reader.ReadUvarint())
	ping.Clock.ServerTime, ping.Clock.ErrorBound = clock.Instant(reader.ReadUvarint()), time.Duration(reader.ReadUvarint())
	ping.ThumbnailCount = reader.ReadUint8()
	var isPresenting bool
	readFlags(&reader, &ping.IsForwarder, &ping.HasPlayer, &ping.DeclinesVideo, &ping.ShedsMain, &ping.ShedsMiddle, &isPresenting)
	if isPresenting {
		ping.Presentation = ReadPresentation(&reader)
	}
	for reader.GetRemainingBytes() > 0 && len(ping.RestrictionIDs) < MaxRestrictionIDCount {
		ping.RestrictionIDs = append(ping.RestrictionIDs, control.EntryID(reader.ReadUint64()))
	}
	if err := reader.GetError(); err != nil {
		return Ping{}, fmt.Errorf("parse ping: %w", err)
	}
	return ping, nil
}

// AppendView appends the type, digest and an encoded view.
func AppendView(buffer []byte, digest uint64, view []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(buffer, ViewType), digest), view...)
}

// ParseView decodes the body of a ViewType message.
func ParseView(body []byte) (digest uint64, view control.View, err error) {
	reader := binenc.NewReader(body)
	digest = reader.ReadUint64()
	view, err = control.ParseView(reader.ReadRest()) // A truncated digest leaves an empty view, which is invalid.
	return digest, view, err
}

// Receipts tells which of the last 64 packets of a session have arrived.
type Receipts struct {
	// LargestCounter is the highest packet counter, and ReceiveTime is when that packet arrived.
	LargestCounter uint32
	ReceiveTime    clock.Instant
	// Bitmap has bit n set if the packet at LargestCounter-n has arrived.
	Bitmap uint64
}

// AddPacket records the arrival of the packet at counter.
func (receipts *Receipts) AddPacket(now clock.Instant, counter uint32) {
	if counter >= receipts.LargestCounter {
		receipts.Bitmap <<= counter - receipts.LargestCounter
		receipts.LargestCounter, receipts.ReceiveTime = counter, now
	}
	receipts.Bitmap |= 1 << (receipts.LargestCounter - counter)
}

// HasPacket reports whether the packet at counter is known to have arrived.
func (receipts *Receipts) HasPacket(counter uint32) bool {
	return counter <= receipts.LargestCounter && receipts.Bitmap>>(receipts.LargestCounter-counter)&1 != 0
}

// Feedback acknowledges the arrival of packets, which says nothing about the recording, and reports
// the server's state.
type Feedback struct {
	Receipts
	SendTime clock.Instant
	// UnixNanoseconds is the server's calendar time at SendTime.
	UnixNanoseconds int64
	// MinGeneration is above the server's Unix time and every generation that it knows of the speaker.
	// It is 0 for a program that has the highest epoch.
	MinGeneration uint32
	// HighestEpoch is the latest epoch of the speaker that the server has seen live.
	HighestEpoch media.Epoch
	// IsHighestEpochRunning is false if the program of HighestEpoch has gone silent.
	IsHighestEpochRunning bool
	ActiveSpeaker         media.SpeakerID
	// IsActiveHeld is true if ActiveSpeaker keeps the main picture whoever talks. HasThumbnail is true if a thumbnail channel has this speaker.
	IsActiveHeld, HasThumbnail bool
	// Stage is the speaker's state in the server's control log, whose control.Snapshot.Version is ControlVersion.
	Stage          livechunk.StageState
	ControlVersion uint64
	// Restrictions has control.Snapshot.GetRestrictions of that log, and the status of each other command that the last ping named.
	Restrictions []control.Restriction
	// BackstageCount is the number of commands in that log that moved the speaker backstage.
	BackstageCount uint64
	// OnStageMilliseconds is a lower bound of the time since the speaker's last move on stage and since the meeting went live.
	// It is 0, and not encoded, for a program that is backstage or has the highest epoch.
	OnStageMilliseconds uint32
	// UnmuteDelayMilliseconds is the part of OnStageMilliseconds that precedes the speaker's last unmute. It is not encoded if it is 0.
	UnmuteDelayMilliseconds uint32
	// ReachableRegionCount is the number of regions, its own included, in which the server reaches another server.
	ReachableRegionCount uint8
	IsDraining           bool
	// IsRemoved is true in the last feedback to a speaker whom a producer has removed.
	IsRemoved bool
}

// AppendFeedback appends the type and the encoding of feedback.
func AppendFeedback(buffer []byte, feedback *Feedback) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, FeedbackType), feedback.LargestCounter)
	for _, field := range [...]uint64{uint64(feedback.ReceiveTime), feedback.Bitmap, uint64(feedback.SendTime), uint64(feedback.UnixNanoseconds), uint64(feedback.HighestEpoch)} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(buffer, feedback.MinGeneration), uint16(feedback.ActiveSpeaker))
	buffer = appendFlags(append(buffer, byte(feedback.Stage.Phase), feedback.ReachableRegionCount), feedback.IsDraining, feedback.IsActiveHeld, feedback.HasThumbnail, feedback.IsRemoved)
	buffer = binenc.AppendBool(binenc.AppendBool(buffer, feedback.Stage.IsOnStage), feedback.Stage.IsMuted)
	buffer = binary.AppendUvarint(binenc.AppendBool(buffer, feedback.IsHighestEpochRunning), feedback.ControlVersion)
	buffer = append(binary.AppendUvarint(buffer, feedback.BackstageCount), byte(len(feedback.Restrictions)))
	for _, restriction := range feedback.Restrictions {
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(restriction.ID)), byte(restriction.Status))
	}
	if feedback.OnStageMilliseconds != 0 {
		buffer = binary.BigEndian.AppendUint32(buffer, feedback.OnStageMilliseconds)
		if feedback.UnmuteDelayMilliseconds != 0 {
			buffer = binary.BigEndian.AppendUint32(buffer, feedback.UnmuteDelayMilliseconds)
		}
	}
	return buffer
}

// ParseFeedback decodes the body of a FeedbackType message.
func ParseFeedback(body []byte) (Feedback, error) {
	reader := binenc.NewReader(body)
	feedback := Feedback{
		Receipts: Receipts{LargestCounter: reader.ReadUint32(), ReceiveTime: clock.Instant(reader.ReadUint64()), Bitmap: reader.ReadUint64()},
		SendTime: clock.Instant(reader.ReadUint64()), UnixNanoseconds: int64(reader.ReadUint64()), HighestEpoch: media.Epoch(reader.ReadUint64()),
		MinGeneration: reader.ReadUint32(), ActiveSpeaker: media.SpeakerID(reader.ReadUint16()),
	}
	feedback.Stage.Phase, feedback.ReachableRegionCount = control.Phase(reader.ReadUint8()), reader.ReadUint8()
	readFlags(&reader, &feedback.IsDraining, &feedback.IsActiveHeld, &feedback.HasThumbnail, &feedback.IsRemoved)
	feedback.Stage.IsOnStage, feedback.Stage.IsMuted = reader.ReadBool(), reader.ReadBool()
	feedback.IsHighestEpochRunning, feedback.ControlVersion = reader.ReadBool(), reader.ReadUvarint()
	feedback.BackstageCount = reader.ReadUvarint()
	for range reader.ReadUint8() {
		feedback.Restrictions = append(feedback.Restrictions,
			control.Restriction{ID: control.EntryID(reader.ReadUint64()), Status: control.RestrictionStatus(reader.ReadUint8())})
	}
	if reader.GetRemainingBytes() > 0 {
		feedback.OnStageMilliseconds = reader.ReadUint32()
	}
	if feedback.OnStageMilliseconds != 0 && reader.GetRemainingBytes() > 0 {
		feedback.UnmuteDelayMilliseconds = reader.ReadUint32()
	}
	if err := reader.GetError(); err != nil {
		return Feedback{}, fmt.Errorf("parse feedback: %w", err)
	}
	return feedback, nil
}
