package wire_test

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

type parser func(body []byte) (wire.Message, error)

func adaptParser[M wire.Message](parse func([]byte) (M, error)) parser {
	return func(body []byte) (wire.Message, error) { return parse(body) }
}

func parseAvailability(body []byte) (wire.Message, error) {
	message, err := wire.ParseAvailability(body)
	return &message, err
}

var peerKey = [32]byte{1, 2, 3, 31: 4}

// examples has one message of each type, with distinct values in its fields.
var examples = [...]struct {
	parse   parser
	message wire.Message
}{
	wire.ManifestType:          {adaptParser(wire.ParseManifest), wire.Manifest{Cause: wire.LeaseCause, Encoded: []byte("signed")}},
	wire.ChunkType:             {adaptParser(wire.ParseChunk), wire.Chunk{Cause: wire.SeedCause, Key: 0x01020304, Body: make([]byte, media.MaxBodyBytes)}},
	wire.DemandType:            {adaptParser(wire.ParseDemand), wire.Demand{Stripes: 0x8001, Since: -2, Height: 3, NeedsMaps: true, QueueDelay: 4 * time.Millisecond, ReceiveRate: 500_000}},
	wire.OfferType:             {adaptParser(wire.ParseOffer), wire.Offer{Granted: 1, Shed: 2, Starving: 3, Inherited: 8, HopCount: 4}},
	wire.NackType:              {adaptParser(wire.ParseNack), wire.Nack{FirstCounter: 1 << 31, Count: 2}},
	wire.ParityRequestType:     {adaptParser(wire.ParseParityRequest), wire.ParityRequest{Keys: [wire.MaxParityKeyCount]media.ChunkKey{0xf1020304, 7}, KeyCount: 2}},
	wire.ParityType:            {adaptParser(wire.ParseParity), wire.Parity{Group: wire.ParityRequest{Keys: [wire.MaxParityKeyCount]media.ChunkKey{9}, KeyCount: 1}, Parity: media.Parity{Length: 3, Data: []byte{1, 2, 3}}}},
	wire.ChunkRequestType:      {adaptParser(wire.ParseChunkRequest), wire.ChunkRequest{Key: 0xf1020304}},
	wire.DelayNoticeType:       {adaptParser(wire.ParseDelayNotice), wire.DelayNotice{Key: 0xf1020304}},
	wire.CancelType:            {adaptParser(wire.ParseCancel), wire.Cancel{Key: 0xf1020304}},
	wire.ManifestRequestType:   {adaptParser(wire.ParseManifestRequest), wire.ManifestRequest{Start: 1, End: 1 << 60}},
	wire.RefusalType:           {adaptParser(wire.ParseRefusal), wire.Refusal{Reason: wire.OverShare, RetryAfter: time.Second, Key: 3, Stripes: 4}},
	wire.AvailabilityType:      {parseAvailability, &wire.Availability{ManifestEnd: 1, StreamCount: 2, Streams: [wire.MaxMapStreamCount]wire.StreamMap{{Newest: 3, Held: 1 << 63}, {Newest: 4, Held: 5}}}},
	wire.GoodbyeType:           {func([]byte) (wire.Message, error) { return wire.Goodbye{}, nil }, wire.Goodbye{}},
	wire.PingType:              {adaptParser(wire.ParsePing), wire.Ping{SendTime: 1 << 50, IsToPrimary: true, PrefersBackup: true, Assignment: wire.Assignment{GroupCount: 1}}},
	wire.UninformedServersType: {adaptParser(wire.ParseUninformedServers), wire.UninformedServers(1<<63 | 1)},
	wire.HealthType:            {adaptParser(wire.ParseHealth), wire.CutOff},
	wire.AssignmentType:        {adaptParser(wire.ParseAssignment), wire.DecodeAssignment([...]byte{1, 2, 3, 4, 5, 6})},
	wire.StatusType:            {adaptParser(wire.ParseStatus), wire.Status{PingTime: 7, RegionTime: 6, ClockID: 5, HasSpareBudget: true, Allowance: 90, FloorAllowance: 70, RedialSpread: time.Second, Standing: wire.MemberStanding, Layout: stripe.Layout{ThumbnailCount: 2, MainCount: 4}}},
	wire.JoinType: {adaptParser(wire.ParseJoin), wire.Join{
		ID: 9, Reachability: wire.Cone, LocalAddress: netip.MustParseAddrPort("192.0.2.1:4000"), PrefixBits: 24, IsReturning: true, Level: stripe.FullLevel,
		Suppliers: [stripe.MaxCount]wire.PeerID{wire.ServerSupplier, 15: wire.GetPeerID(peerKey)},
	}},
	wire.ReportType: {adaptParser(wire.ParseReport), wire.Report{
		DeliveredBytes: 250_000, UplinkRate: 2, UploadLimit: 3, RoundTrip: 4 * time.Millisecond, MaxLevel: stripe.PictureLevel, ViewVersion: 5,
		SiteRate: 8, SiteRoundTrip: 9 * time.Millisecond, ReachedPeer: wire.GetPeerID(peerKey), Pause: 2 * time.Second, IsSample: true,
		Reception: wire.Reception{ClockID: 6, FirstSecond: -7, Peering: wire.Unreachable, Seconds: []wire.PlayedSecond{
			{AudioCount: 300, MainCount: 8, ReducedCount: 9}, {IsStarting: true},
		}},
	}},
	wire.DirectiveType: {adaptParser(wire.ParseDirective), wire.Directive{
		IsLocal: true, UsesDataChannel: true, JoinID: 7, Sequence: 6, Action: wire.ServeAction, Stripes: 5, Level: stripe.ThumbnailLevel,
		Peer: wire.GetPeerID(peerKey), Key: peerKey, Address: netip.MustParseAddrPort("[2001:db8::1]:4000"),
	}},
	wire.SignalType: {adaptParser(wire.ParseSignal), wire.Signal{
		Peer: wire.GetPeerID(peerKey), LinkID: 300, AssociationIndex: 7, IsAnswer: true, Description: wire.Description{
			Fingerprint: peerKey, Username: "a+/9", Password: "0123456789abcdefghijkl", PublicPort: 4000,
			Hosts: [...]wire.HostCandidate{{Name: [16]byte{1, 15: 2}, Port: 5}, {IP: netip.MustParseAddr("fd00::1"), Port: 6}},
		},
	}},
	wire.TimelineType: {adaptParser(wire.ParseTimeline), wire.Timeline{
		PreviousClockID: 1, ClockID: 2, Step: -time.Hour, ErrorBound: 3 * time.Millisecond, Layout: stripe.Layout{ThumbnailCount: 2, MainCount: 4}, Signer: 5, Signature: []byte("signed"),
	}},
	wire.ConsumerListType: {adaptParser(wire.ParseConsumerList), wire.ConsumerList{Peers: []wire.PeerID{wire.GetPeerID(peerKey), 5}}},
	wire.DirectiveAckType: {adaptParser(wire.ParseDirectiveAck), wire.DirectiveAck{JoinID: 1, NextSequence: 2}},
	wire.FaultType:        {adaptParser(wire.ParseFault), wire.Fault{Supplier: wire.GetPeerID(peerKey), Stripes: 2, Reason: wire.CorruptFault}},
	wire.PaddingType:      {adaptParser(wire.ParsePadding), wire.Padding{TrainID: 1}},
	wire.TrainPacketType:  {adaptParser(wire.ParseTrainPacket), wire.TrainPacket{TrainID: 1, Index: 2, Count: 3}},
	wire.TrainResultType:  {adaptParser(wire.ParseTrainResult), wire.TrainResult{TrainID: 1, ReceivedCount: 2, Span: 345 * time.Microsecond}},
	wire.ViewType:         {adaptParser(wire.ParseView), wire.View{Version: 300, Data: []byte("view")}},
}

func checkRoundTrip(t *testing.T, expectedType wire.Type, expected wire.Message) {
	t.Helper()
	reader := wire.NewPacketReader(expected.AppendTo(wire.AppendPacketHeader(nil, 0)))
	messageType, body, isPresent := reader.ReadMessage()
	if !isPresent || messageType != expectedType {
		t.Fatalf("type is %d (present %t), expected %d", messageType, isPresent, expectedType)
	}
	if actual, err := examples[messageType].parse(body); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("message is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestEveryMessageRoundTrips(t *testing.T) {
	for messageType := wire.ManifestType; messageType <= wire.ViewType; messageType++ {
		checkRoundTrip(t, messageType, examples[messageType].message)
	}
	checkRoundTrip(t, wire.TimelineType, examples[wire.TimelineType].message)
	checkRoundTrip(t, wire.ConsumerListType, examples[wire.ConsumerListType].message)
	checkRoundTrip(t, wire.DirectiveType, wire.Directive{Peer: wire.ServerSupplier, Stripes: 1})
}

func TestTruncatedBodiesAreRejected(t *testing.T) {
	for messageType := wire.ManifestType; messageType <= wire.ViewType; messageType++ {
		if messageType == wire.GoodbyeType {
			continue
		}
		body := examples[messageType].message.AppendTo(nil)[2:]
		length := len(body) - 1
		if messageType == wire.ManifestType || messageType == wire.ChunkType || messageType == wire.ViewType {
			length = 0 // The last field of these messages has no length of its own.
		}
		err := wire.Dispatch(body[:length], examples[messageType].parse, func(message wire.Message) { t.Errorf("truncated %T was dispatched", message) })
		if err == nil {
			t.Errorf("a truncated body of type %d was accepted, expected an error", messageType)
		}
	}
}

func TestOutOfRangeValuesAreClampedOrRejected(t *testing.T) {
	report, err := wire.ParseReport(wire.Report{MaxLevel: 200, RoundTrip: time.Hour, DeliveredBytes: -1}.AppendTo(nil)[2:])
	if expected := (wire.Report{MaxLevel: stripe.FullLevel, RoundTrip: 0xffff * time.Millisecond}); err != nil || !reflect.DeepEqual(report, expected) {
		t.Errorf("report is %+v with error %v, expected %+v", report, err, expected)
	}
	for _, layout := range []stripe.Layout{{MainCount: 1}, {ThumbnailCount: 1}, {ThumbnailCount: 6, MainCount: 8}} {
		if _, err := wire.ParseStatus(wire.Status{Layout: layout}.AppendTo(nil)[2:]); err == nil {
			t.Errorf("layout %+v was accepted, expected an error", layout)
		}
	}
	if _, err := wire.ParseAvailability(make([]byte, 8+5*(wire.MaxMapStreamCount+1))); err == nil {
		t.Error("a map above MaxMapStreamCount was accepted, expected an error")
	}
}

func TestAvailabilityListsOnlyHeldChunks(t *testing.T) {
	newest := media.NewChunkKey(media.StreamID{Speaker: 1, Kind: media.MainVideo}, 1)
	message := wire.Availability{StreamCount: 1, Streams: [wire.MaxMapStreamCount]wire.StreamMap{{Newest: newest, Held: 1 | 1<<2 | 1<<63}}}
	for offset := -130; offset <= 70; offset++ {
		if actual, expected := message.HasChunk(newest.AddOffset(offset)), offset == 0 || offset == -2 || offset == -63; actual != expected {
			t.Errorf("HasChunk at offset %d is %t, expected %t", offset, actual, expected)
		}
	}
	if message.HasChunk(media.NewChunkKey(media.StreamID{Speaker: 2, Kind: media.MainVideo}, 1)) {
		t.Error("HasChunk is true for another speaker, expected false")
	}
}

func FuzzAcceptedMessagesRoundTrip(f *testing.F) {
	var combined []byte
	for _, example := range examples[1:] {
		f.Add(example.message.AppendTo([]byte{1, 2}))
		if encoded := example.message.AppendTo(nil); len(encoded) < 100 {
			combined = append(combined, encoded...)
		}
	}
	f.Add(append([]byte{1, 2}, combined...))
	f.Add(append([]byte{1, 2}, combined[:len(combined)-1]...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		reader, consumedBytes := wire.NewPacketReader(packet), wire.PacketHeaderBytes
		for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
			consumedBytes += 2 + len(body)
			if messageType == 0 || int(messageType) >= len(examples) {
				continue
			}
			if message, err := examples[messageType].parse(body); err == nil {
				checkRoundTrip(t, messageType, message)
			}
		}
		if err := reader.GetError(); (err == nil) != (consumedBytes == len(packet)) {
			t.Fatalf("error is %v after %d of %d bytes, expected an error exactly if the two differ", err, consumedBytes, len(packet))
		}
	})
}
