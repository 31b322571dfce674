package rewindwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

// The first byte of a message's body.
const (
	rangeRequestKind = iota
	rangeKind
	queryKind
	answerKind
	ticketKind
	pollKind
	holdingsKind
	fetchKind
	chunkKind
	endKind
)

const (
	// LeaseDuration is how long after a RangeRequest was sent its answer lets an attendee play, and how long a Ticket lasts.
	LeaseDuration = 8 * time.Second
	// RangeInterval is the time between the RangeRequests of an attendee that rewinds.
	RangeInterval = time.Second
	// PollInterval is the least time between a cell's Polls of one attendee.
	PollInterval = 10 * time.Second
	// MaxCutCount bounds Range.Cuts.
	MaxCutCount = 32
	// MaxHeldRunCount bounds Holdings.Runs.
	MaxHeldRunCount = 128
)

// RangeRequest asks a cell for a Range.
type RangeRequest struct {
	SendTime clock.Instant
	// IsFarBehind is true if the attendee has no use for live video.
	IsFarBehind bool
	// IsRewinding is true if it plays no live media.
	IsRewinding bool
}

// Span is an interval of positions.
type Span struct{ Start, End time.Duration }

// Range tells what an attendee may rewind to.
type Range struct {
	// RequestTime echoes RangeRequest.SendTime.
	RequestTime clock.Instant
	// IsOff is true if nothing may be played. The fields below are then zero.
	IsOff bool
	// Origin is the position of time 0 of the region clock with ClockID.
	ClockID uint16
	Origin  Slot
	// FirstSlot is the oldest one that a server of the region holds.
	FirstSlot Slot
	// CalendarOffset is the server's calendar minus the position, in whole milliseconds.
	CalendarOffset time.Duration
	// Revision changes with each restriction. A Descriptor is valid only under the revision of its Answer.
	Revision uint32
	// Cuts has the latest cuts, for display.
	Cuts []Span
}

// Query asks a cell for an Answer.
type Query struct {
	PieceID
	// NeedsHolder is false if the attendee probably has the chunks.
	NeedsHolder bool
	// FailedHolder has not supplied them, or is wire.NoSupplier.
	FailedHolder wire.PeerID
}

// Answer describes a piece.
type Answer struct {
	Descriptor
	Revision uint32
	// NextSlot is the first slot from this one on that may have any media.
	NextSlot Slot
	// IsSearching is true if the cell has no holder yet, and has just polled candidates.
	IsSearching bool
	// RateShift halves the rate of a transfer from outside the attendee's site that many times.
	RateShift uint8
	// Holder introduces a neighbor that has been sent a Ticket for the piece, unless its Peer is wire.NoSupplier.
	Holder wire.Directive
}

// Ticket lets Consumer fetch the chunks of Runs from the recipient for LeaseDuration.
type Ticket struct {
	PieceID
	Version  uint32
	Runs     []Run
	Origin   Slot
	Consumer wire.Directive
}

// Poll asks an attendee for its Holdings, and for new ones whenever it drops a piece of them within PollInterval.
type Poll struct{}

// HeldRun is Count consecutive slots of the region clock from FirstSlot on, of which an attendee holds Part.
type HeldRun struct {
	Part      Part
	FirstSlot Slot
	Count     int
}

// Holdings is an attendee's availability map. Its slots are those of the region clock, without an origin.
type Holdings struct {
	Runs []HeldRun
	// RecentCount is the number of the newest slots that it keeps of what it plays live. They are not in Runs.
	RecentCount int
	// Live has, for each part that it plays live, the slot since which it has. Count is 0.
	Live []HeldRun
}

// HasPiece reports whether the holdings include part of slot. With isLive, the attendee still plays that part live, in liveSlot.
func (message *Holdings) HasPiece(id PieceID, liveSlot Slot, isLive bool) bool {
	isRecent := isLive && liveSlot-id.Slot < Slot(message.RecentCount)
	return isRecent && slices.ContainsFunc(message.Live, func(run HeldRun) bool { return run.Part == id.Part && id.Slot >= run.FirstSlot }) ||
		slices.ContainsFunc(message.Runs, func(run HeldRun) bool {
			return run.Part == id.Part && id.Slot >= run.FirstSlot && id.Slot < run.FirstSlot+Slot(run.Count)
		})
}

// Fetch asks a cell or a holder for the chunks of a piece, and replaces an earlier Fetch with that TransferID.
type Fetch struct {
	PieceID
	Version    uint32
	TransferID uint16
	// Round numbers the Fetches of a transfer.
	Round uint8
	// Rate is the most that the sender may send, in bytes per second. 0 cancels the transfer.
	Rate int
	// Missing has a bit for each chunk, from the lowest bit of the first byte.
	Missing []byte
}

// Chunk is the body of the chunk at Index of a piece.
type Chunk struct {
	TransferID uint16
	Index      uint16
	Body       []byte
}

// Outcome tells why a sender has ended a round.
type Outcome uint8

// The outcomes.
const (
	// Sent has sent every requested chunk.
	Sent Outcome = iota
	// Incomplete has sent those that the holder has, and it lacks others.
	Incomplete
	// Unknown has no such version of the piece, or no ticket.
	Unknown
	// OverBudget is a cell whose egress budget has no room.
	OverBudget
)

// End follows the chunks of a round.
type End struct {
	TransferID uint16
	Round      uint8
	Outcome    Outcome
}

// GetEnd returns the End of the round that message requests.
func (message Fetch) GetEnd(outcome Outcome) End {
	return End{TransferID: message.TransferID, Round: message.Round, Outcome: outcome}
}

func appendMessage(buffer []byte, kind byte, appendFields func(buffer []byte) []byte) []byte {
	return wire.AppendRewindMessage(buffer, func(buffer []byte) []byte { return appendFields(append(buffer, kind)) })
}

func appendVarints(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

func readMilliseconds(reader *binenc.Reader) time.Duration {
	return time.Duration(reader.ReadVarint()) * time.Millisecond
}

// AppendTo implements wire.Message.
func (message RangeRequest) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, rangeRequestKind, func(buffer []byte) []byte {
		return binenc.AppendBool(binenc.AppendBool(appendVarints(buffer, int64(message.SendTime)), message.IsFarBehind), message.IsRewinding)
	})
}

// AppendTo implements wire.Message.
func (message Range) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, rangeKind, func(buffer []byte) []byte {
		buffer = binary.BigEndian.AppendUint16(binenc.AppendBool(appendVarints(buffer, int64(message.RequestTime)), message.IsOff), message.ClockID)
		buffer = appendVarints(buffer, int64(message.Origin), int64(message.FirstSlot), message.CalendarOffset.Milliseconds())
		buffer = binary.BigEndian.AppendUint32(buffer, message.Revision)
		for _, cut := range message.Cuts {
			buffer = appendVarints(buffer, cut.Start.Milliseconds(), cut.End.Milliseconds())
		}
		return buffer
	})
}

func readRange(reader *binenc.Reader) Range {
	message := Range{
		RequestTime: clock.Instant(reader.ReadVarint()), IsOff: reader.ReadBool(), ClockID: reader.ReadUint16(), Origin: Slot(reader.ReadVarint()),
		FirstSlot: Slot(reader.ReadVarint()), CalendarOffset: readMilliseconds(reader), Revision: reader.ReadUint32(),
	}
	for reader.GetRemainingBytes() > 0 && reader.GetError() == nil && len(message.Cuts) < MaxCutCount {
		message.Cuts = append(message.Cuts, Span{Start: readMilliseconds(reader), End: readMilliseconds(reader)})
	}
	return message
}

// AppendTo implements wire.Message.
func (message Query) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, queryKind, func(buffer []byte) []byte {
		return binary.AppendUvarint(binenc.AppendBool(appendPieceID(buffer, message.PieceID), message.NeedsHolder), uint64(message.FailedHolder))
	})
}

// AppendTo implements wire.Message.
func (message Answer) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, answerKind, func(buffer []byte) []byte {
		buffer = binary.BigEndian.AppendUint32(appendDescriptor(buffer, &message.Descriptor), message.Revision)
		if buffer = append(binenc.AppendBool(appendVarints(buffer, int64(message.NextSlot-message.Slot)), message.IsSearching), message.RateShift); message.Holder.Peer.IsAttendee() {
			buffer = message.Holder.AppendTo(buffer)
		}
		return buffer
	})
}

func readAnswer(reader *binenc.Reader) (message Answer, err error) {
	message.Descriptor, err = readDescriptor(reader)
	message.Revision, message.NextSlot, message.IsSearching = reader.ReadUint32(), message.Slot+Slot(reader.ReadVarint()), reader.ReadBool()
	if message.RateShift = reader.ReadUint8(); err == nil && reader.GetRemainingBytes() > 0 {
		message.Holder, err = readDirective(reader)
	}
	return message, err
}

// readDirective reads the rest, which is a whole message.
func readDirective(reader *binenc.Reader) (wire.Directive, error) {
	reader.ReadUint16()
	return wire.ParseDirective(reader.ReadRest())
}

// AppendTo implements wire.Message.
func (message Ticket) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, ticketKind, func(buffer []byte) []byte {
		buffer = appendVarints(binary.BigEndian.AppendUint32(appendPieceID(buffer, message.PieceID), message.Version), int64(message.Origin))
		return message.Consumer.AppendTo(AppendRuns(buffer, message.Runs))
	})
}

func readTicket(reader *binenc.Reader) (message Ticket, err error) {
	message = Ticket{PieceID: readPieceID(reader), Version: reader.ReadUint32(), Origin: Slot(reader.ReadVarint())}
	if message.Runs, err = readRuns(reader); err == nil {
		message.Consumer, err = readDirective(reader)
	}
	return message, err
}

// AppendTo implements wire.Message.
func (Poll) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, pollKind, func(buffer []byte) []byte { return buffer })
}

// AppendTo implements wire.Message.
func (message Holdings) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, holdingsKind, func(buffer []byte) []byte {
		return appendHeldRuns(appendHeldRuns(appendVarints(buffer, int64(message.RecentCount)), message.Live), message.Runs)
	})
}

func appendHeldRuns(buffer []byte, runs []HeldRun) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(runs)))
	previous := Slot(0)
	for _, run := range runs {
		buffer, previous = appendVarints(append(buffer, byte(run.Part)), int64(run.FirstSlot-previous), int64(run.Count)), run.FirstSlot
	}
	return buffer
}

func readHeldRuns(reader *binenc.Reader) (runs []HeldRun) {
	previous := Slot(0)
	for range min(reader.ReadUvarint(), MaxHeldRunCount) {
		run := HeldRun{Part: Part(reader.ReadUint8()), FirstSlot: previous + Slot(reader.ReadVarint()), Count: readCount(reader)}
		runs, previous = append(runs, run), run.FirstSlot
	}
	return runs
}

func readCount(reader *binenc.Reader) int { return int(min(max(reader.ReadVarint(), 0), 1<<30)) }

// AppendTo implements wire.Message.
func (message Fetch) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, fetchKind, func(buffer []byte) []byte {
		buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(appendPieceID(buffer, message.PieceID), message.Version), message.TransferID)
		return append(appendVarints(append(buffer, message.Round), int64(message.Rate)), message.Missing...)
	})
}

// AppendTo implements wire.Message.
func (message Chunk) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, chunkKind, func(buffer []byte) []byte {
		return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, message.TransferID), message.Index), message.Body...)
	})
}

// AppendTo implements wire.Message.
func (message End) AppendTo(buffer []byte) []byte {
	return appendMessage(buffer, endKind, func(buffer []byte) []byte {
		return append(binary.BigEndian.AppendUint16(buffer, message.TransferID), message.Round, byte(message.Outcome))
	})
}

// IsChunk reports whether a message of any type is a Chunk.
func IsChunk(messageType wire.Type, body []byte) bool {
	return messageType == wire.RewindType && len(body) > 0 && body[0] == chunkKind
}

// Parse decodes the body of a message of wire.RewindType into one of this package's message types. Fetch.Missing and Chunk.Body alias body.
func Parse(body []byte) (message wire.Message, err error) {
	reader := binenc.NewReader(body)
	switch kind := reader.ReadUint8(); kind {
	case rangeRequestKind:
		message = RangeRequest{SendTime: clock.Instant(reader.ReadVarint()), IsFarBehind: reader.ReadBool(), IsRewinding: reader.ReadBool()}
	case rangeKind:
		message = readRange(&reader)
	case queryKind:
		message = Query{PieceID: readPieceID(&reader), NeedsHolder: reader.ReadBool(), FailedHolder: wire.PeerID(reader.ReadUvarint())}
	case answerKind:
		message, err = readAnswer(&reader)
	case ticketKind:
		message, err = readTicket(&reader)
	case pollKind:
		message = Poll{}
	case holdingsKind:
		message = Holdings{RecentCount: readCount(&reader), Live: readHeldRuns(&reader), Runs: readHeldRuns(&reader)}
	case fetchKind:
		message = Fetch{
			PieceID: readPieceID(&reader), Version: reader.ReadUint32(), TransferID: reader.ReadUint16(), Round: reader.ReadUint8(),
			Rate: readCount(&reader), Missing: reader.ReadRest(),
		}
	case chunkKind:
		message = Chunk{TransferID: reader.ReadUint16(), Index: reader.ReadUint16(), Body: reader.ReadRest()}
	case endKind:
		message = End{TransferID: reader.ReadUint16(), Round: reader.ReadUint8(), Outcome: min(Outcome(reader.ReadUint8()), OverBudget)}
	default:
		err = fmt.Errorf("kind is %d, expected at most %d", kind, endKind)
	}
	if err = errors.Join(err, reader.GetError()); err != nil {
		return nil, fmt.Errorf("parse rewind message: %w", err)
	}
	return message, nil
}
