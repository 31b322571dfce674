package rewindwire

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
)

// listMessages returns one message of each kind, at its largest size.
func listMessages() []wire.Message {
	id, key := PieceID{Slot: 1 << 30, Part: GetLanguagePart(3)}, [32]byte{7}
	peer := wire.Directive{Peer: wire.GetPeerID(key), Key: key, Address: netip.MustParseAddrPort("[2001:db8::1]:7000"), IsLocal: true, UsesDataChannel: true}
	var runs []Run
	for index := 0; ; index++ {
		run := Run{Stream: media.StreamID{Speaker: media.SpeakerID(1 + index/9), Epoch: 5}, FirstCounter: uint32(1<<20 + 3*index), Count: 2, Offset: 1999 * time.Millisecond}
		if len(AppendRuns(nil, append(runs, run))) >= MaxRunsBytes {
			break
		}
		runs = append(runs, run)
	}
	span, holdings := Range{RequestTime: 1 << 60, ClockID: 9, Origin: -5, FirstSlot: id.Slot, CalendarOffset: -time.Second, Revision: 77}, Holdings{RecentCount: 15}
	for range MaxCutCount {
		span.Cuts = append(span.Cuts, Span{Start: id.Slot.GetStart(), End: id.Slot.GetStart() + time.Hour})
	}
	for index := range MaxHeldRunCount {
		holdings.Runs = append(holdings.Runs, HeldRun{Part: MainPart, FirstSlot: 1<<22 + Slot(index%2)*MaxSlotCount, Count: int(MaxSlotCount)})
	}
	holdings.Live = holdings.Runs[:4]
	return []wire.Message{
		RangeRequest{SendTime: 5, IsFarBehind: true}, span, Query{PieceID: id, NeedsHolder: true, FailedHolder: peer.Peer},
		Answer{Descriptor: Descriptor{PieceID: id, Runs: runs, Digest: suite.Digest{1}, Signature: make([]byte, suite.SignatureBytes)}, Revision: 3, NextSlot: id.Slot, RateShift: 2, Holder: peer},
		Answer{Descriptor: Descriptor{PieceID: id}, NextSlot: id.Slot + 9, IsSearching: true},
		Ticket{PieceID: id, Version: 4, Runs: runs, Origin: 6, Consumer: peer}, Poll{}, holdings,
		Fetch{PieceID: id, Version: 4, TransferID: 8, Round: 2, Rate: 600_000, Missing: make([]byte, MaxChunkCount/8)},
		Chunk{TransferID: 8, Index: 300, Body: make([]byte, media.MaxBodyBytes)}, End{TransferID: 8, Round: 2, Outcome: OverBudget},
	}
}

func TestLargestMessagesFitADatagramAndKeepTheirFields(t *testing.T) {
	for _, message := range listMessages() {
		packet := message.AppendTo(wire.AppendPacketHeader(nil, 0))
		reader := wire.NewPacketReader(packet)
		messageType, body, _ := reader.ReadMessage()
		if parsed, err := Parse(body); err != nil || messageType != wire.RewindType || !reflect.DeepEqual(parsed, message) || len(packet) > session.MaxPlaintextBytes {
			t.Errorf("%d bytes parse as %+v with error %v, expected at most %d bytes of %+v", len(packet), parsed, err, session.MaxPlaintextBytes, message)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, message := range listMessages() {
		f.Add(message.AppendTo(nil)[2:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		message, err := Parse(body)
		if err != nil || len(body) > session.MaxPlaintextBytes {
			return
		}
		encoded := message.AppendTo(nil)
		if repeated, err := Parse(encoded[2:]); err != nil || !bytes.Equal(repeated.AppendTo(nil), encoded) {
			t.Errorf("%+v is encoded as %+v with error %v, expected the same", message, repeated, err)
		}
	})
}
