package promisetest_test

import (
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	bucketDuration = 100 * time.Millisecond
	bucketCount    = 1200
	// udpHeaderBytes is IPv4 and UDP. streamHeaderBytes is IPv4, TCP with timestamps, and WebSocket.
	udpHeaderBytes, streamHeaderBytes = 28, 56
)

var originTime = time.Now()

// readTime is the clock of the record. The times that the relay passes to callbacks are ignored.
func readTime() time.Duration { return time.Since(originTime) }

var hashSeed = maphash.MakeSeed()

func hashPayloads(payloads ...[]byte) uint64 {
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	for _, payload := range payloads {
		_, _ = hash.Write(payload) // A hash never fails.
	}
	return hash.Sum64()
}

type chunkID struct {
	stream  media.StreamID
	counter uint32
}

// capturedFrame is a frame that the test passed to a speaker.
type capturedFrame struct {
	time  time.Duration
	kind  media.Kind
	isKey bool
	size  int
	// region is the speaker's.
	region int
	// isOwed is false for the first 2 s of a program, once another has superseded it, and backstage.
	isOwed bool
	// The fields below are set for the frames of clips.
	tag          uint32
	speakerIndex int
	// isShownOnAir is what the speaker's page showed, which means nothing unless isStateKnown.
	isStateKnown, isShownOnAir bool
}

// sentFrame is the sequence number that a speaker gave to the captured frame with digest.
type sentFrame struct {
	first        chunkID
	digest       uint64
	chunkDigests []uint64
}

// saveEvent is an acknowledgment from server or, if isSaved, the speaker's report that chunks are saved.
type saveEvent struct {
	first      chunkID
	endCounter uint32
	server     deployment.ServerID
	isSaved    bool
}

// speakerRecord is the speaker.Observer of all starts of one speaker.
type speakerRecord struct {
	region int
	// hasCrashed is set if a program was stopped or superseded with unsaved chunks.
	hasCrashed bool
	// mutex guards the fields below. captured is keyed by payload digest.
	mutex      sync.Mutex
	captured   map[uint64]capturedFrame
	sent       []sentFrame
	saveEvents []saveEvent
}

func (record *speakerRecord) NoteFrameSent(_ clock.Instant, stream media.StreamID, firstCounter uint32, _ *media.Frame, bodies [][]byte) {
	frame := sentFrame{first: chunkID{stream, firstCounter}}
	var payloads [][]byte
	for _, body := range bodies {
		_, payload, _ := media.ParseBody(body) // The digest of a malformed body matches no captured frame.
		payloads, frame.chunkDigests = append(payloads, payload), append(frame.chunkDigests, hashPayloads(body))
	}
	frame.digest = hashPayloads(payloads...)
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.sent = append(record.sent, frame)
}

func (record *speakerRecord) NoteProvisionalFrame(now clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte) {
	record.NoteFrameSent(now, stream, firstCounter, frame, bodies)
}

func (record *speakerRecord) NoteEpochWithdrawn(epoch media.Epoch) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.sent = slices.DeleteFunc(record.sent, func(frame sentFrame) bool { return frame.first.stream.Epoch == epoch })
}

func (record *speakerRecord) NoteAcknowledgment(_ clock.Instant, server deployment.ServerID, stream media.StreamID, firstCounter, endCounter uint32) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.saveEvents = append(record.saveEvents, saveEvent{first: chunkID{stream, firstCounter}, endCounter: endCounter, server: server})
}

func (record *speakerRecord) NoteChunksSaved(_ clock.Instant, stream media.StreamID, firstCounter, endCounter uint32) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	record.saveEvents = append(record.saveEvents, saveEvent{first: chunkID{stream, firstCounter}, endCounter: endCounter, isSaved: true})
}

// playEvent is a played frame or a skip.
type playEvent struct {
	time       time.Duration
	first      chunkID
	endCounter uint32
	digest     uint64
	isSkip     bool
	// isShown is false for the fallback picture while the main picture is displayed, and conversely.
	isShown bool
}

// attendeeRecord is a media.Player, and a node.Machine that counts the packets of the one it wraps.
type attendeeRecord struct {
	node.Machine
	*messageRecord
	region             int
	address            netip.AddrPort
	startTime, endTime time.Duration
	serverRegions      map[netip.AddrPort]int
	// isKilled discards all input and timers. The socket stays open, so egress to it is still counted.
	isKilled bool
	// isIsolated discards the packets from peers, and isUDPBlocked all datagrams.
	isIsolated, isUDPBlocked bool
	// isRemoved is set if a producer removed the subject before the attendee started.
	isRemoved   bool
	isReduced   bool
	events      []playEvent
	egressBytes [bucketCount]int64
}

func (record *attendeeRecord) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {
	record.handlePacketAt(now, readTime(), source, packet)
}

// startOnHost replaces host.Start. It dates datagrams by their kernel timestamps, so that a stall of this process moves no egress into a later window.
func (record *attendeeRecord) startOnHost(t *testing.T, host *native.Host) {
	if !host.Socket.EnablePacketAges() {
		t.Fatal("EnablePacketAges is false, expected true")
	}
	host.Loop.Start(record)
	go host.Socket.Serve(func(packets []native.Packet) {
		batchTime := readTime()
		host.Call(func(now clock.Instant) {
			for _, packet := range packets {
				record.handlePacketAt(now, batchTime-packet.GetAge(), packet.Source, packet.Data)
			}
		})
	})
}

func (record *attendeeRecord) handlePacketAt(now clock.Instant, arrivalTime time.Duration, source node.Endpoint, packet []byte) {
	record.source = source
	record.getRemoteIndex(source)
	_, isServer := record.serverRegions[source.Address]
	if isServer {
		headerBytes := udpHeaderBytes
		if source.IsStream {
			headerBytes = streamHeaderBytes
		}
		record.egressBytes[arrivalTime/bucketDuration] += int64(len(packet) + headerBytes)
	}
	if !record.isKilled && (isServer || !record.isIsolated) && (source.IsStream || !record.isUDPBlocked) {
		record.Machine.HandlePacket(now, source, packet)
	}
}

func (record *attendeeRecord) GetNextDeadline() clock.Instant {
	if record.isKilled {
		return clock.Never
	}
	return record.Machine.GetNextDeadline()
}

func (record *attendeeRecord) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	playTime, hiddenChannel := readTime(), media.FallbackChannel
	if skip := frame.Skip; skip != (media.Skip{}) {
		record.events = append(record.events, playEvent{time: playTime, first: chunkID{skip.Stream, skip.FirstCounter}, endCounter: skip.EndCounter, isSkip: true})
	}
	if record.isReduced {
		hiddenChannel = media.MainChannel
	}
	record.events = append(record.events, playEvent{
		time: playTime, first: chunkID{frame.Stream, frame.FirstCounter}, endCounter: frame.FirstCounter + uint32(len(frame.Payloads)),
		digest: hashPayloads(frame.Payloads...), isShown: frame.Channels != hiddenChannel,
	})
}

func (*attendeeRecord) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}

func (record *attendeeRecord) SetReducedQuality(_ clock.Instant, isReduced bool) {
	record.isReduced = isReduced
}

// meetingRecord is the checker's whole input.
type meetingRecord struct {
	workload
	speakers  []*speakerRecord
	attendees []*attendeeRecord
	// exports has the digest of each chunk body of each export.
	exports []map[chunkID]uint64
	// backboneBytes is indexed by source region, and covers duration.
	backboneBytes [regionCount]int64
	duration      time.Duration
	// hasProbers is set if attendees includes a host in each region that only sends probes.
	hasProbers bool
	// The backbone carried nothing from partitionStart to partitionEnd.
	partitionStart, partitionEnd time.Duration
}
