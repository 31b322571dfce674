package checker

import (
	"time"

	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// minRetryHint is the shortest retry hint that a refusal may carry.
const minRetryHint = 20 * time.Millisecond

// causeCounters maps the cause that a server gives for media to its egress counter.
var causeCounters = [wire.CauseCount]int{
	wire.StandingCause: seedBytes, wire.SeedCause: seedBytes, wire.RequestCause: rescueBytes, wire.ResendCause: rescueBytes,
	wire.LeaseCause: leaseBytes, wire.ServerFedCause: serverFedBytes,
}

// packetDecoder derives the checks and figures that need the messages inside packets.
type packetDecoder struct {
	shard   *Shard
	servers map[Host]*serverState
	// leases holds the attendees, by index, that have a lease which no neighbor has taken over.
	leases map[int32]*leaseState
	// speakerSessions is keyed by a speaker with a fallback region and a server.
	speakerSessions map[[2]Host]*sessionHistory
	// secondPathSeeds is true for the attendees, by index, whose last Demand of manifests lacked stripe.Base.
	secondPathSeeds map[int32]bool
	// lastRequest is the latest packet of per-chunk requests that an attendee of the shard received.
	lastRequest struct {
		from, to        int32
		unansweredCount int64
	}
}

func newPacketDecoder(shard *Shard) *packetDecoder {
	return &packetDecoder{
		shard: shard, servers: map[Host]*serverState{}, leases: map[int32]*leaseState{}, speakerSessions: map[[2]Host]*sessionHistory{},
		secondPathSeeds: map[int32]bool{},
	}
}

// readPacket returns a reader without messages if packet is not a transport packet.
func readPacket(packet []byte) wire.PacketReader {
	plaintext, isTransport := session.PeekPlaintext(packet)
	if !isTransport {
		plaintext = nil
	}
	return wire.NewPacketReader(plaintext)
}

// getCause returns the cause of a message that carries media.
func getCause(messageType wire.Type, body []byte) (cause wire.Cause, isMedia bool) {
	switch messageType {
	case wire.ChunkType:
		message, err := wire.ParseChunk(body)
		return message.Cause, err == nil && message.Cause < wire.CauseCount
	case wire.ManifestType:
		message, err := wire.ParseManifest(body)
		return message.Cause, err == nil && message.Cause < wire.CauseCount
	case wire.ParityType:
		return wire.RequestCause, true
	default:
		return 0, false
	}
}

func isRequest(messageType wire.Type) bool {
	return messageType == wire.ChunkRequestType || messageType == wire.ParityRequestType || messageType == wire.ManifestRequestType
}

func countRequests(packet []byte) (requestCount int64) {
	reader := readPacket(packet)
	for messageType, _, isPresent := reader.ReadMessage(); isPresent; messageType, _, isPresent = reader.ReadMessage() {
		if isRequest(messageType) {
			requestCount++
		}
	}
	return requestCount
}

func (shard *Shard) getCurrentSecond(attendee Host) *counters {
	return &shard.getGroup(attendee).Seconds[shard.meeting.getSecond(shard.getTime())]
}

func (decoder *packetDecoder) decodeSentPacket(from, to Host, wireBytes int, packet []byte) {
	switch {
	case from.Role == RoleAttendee && to.Role == RoleAttendee:
		decoder.decodePeerPacket(from, to, packet)
	case from.Role == RoleAttendee && to.Role == RoleServer:
		if requestCount := countRequests(packet); requestCount > 0 {
			decoder.shard.getCurrentSecond(from)[rescueRequests] += requestCount
			decoder.countStarving(from)
		}
		decoder.shard.NoteMessageToServer(from, to, packet)
	case from.Role == RoleSpeaker && decoder.shard.meeting.canChangeServingRegion(from):
		decoder.trackLiveChunk(from, to, packet)
	case from.Role == RoleServer && to.Role == RoleAttendee:
		decoder.decodeEgressPacket(to, wireBytes, packet)
	case from.Role == RoleServer && to.Role == RoleServer && from.Region != to.Region:
		decoder.shard.decodeBackbonePacket(direction{from.Region, to.Region}, packet)
	}
}

func (decoder *packetDecoder) countStarving(host Host) {
	shard := decoder.shard
	second := shard.meeting.getSecond(shard.getTime())
	if attendee := shard.attendees[host.Index]; attendee != nil && !attendee.isMisbehaving && attendee.nextStarvingSecond <= second {
		attendee.nextStarvingSecond = second + 1
		attendee.sums.Seconds[second][starvingAttendees]++
	}
}

// decodePeerPacket counts per-chunk requests. A refusal names only the first chunk that its sender
// lacks, so all requests of the packet that it has not answered before count as stale.
func (decoder *packetDecoder) decodePeerPacket(from, to Host, packet []byte) {
	reader, request := readPacket(packet), &decoder.lastRequest
	isReply := request.from == to.Index && request.to == from.Index
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		switch {
		case isRequest(messageType):
			decoder.shard.getCurrentSecond(from)[chunkRequests]++
		case messageType == wire.RefusalType:
			if refusal := decoder.shard.checkRefusal(from, body); refusal.Reason == wire.Unavailable && isReply {
				decoder.shard.getCurrentSecond(to)[staleRequests] += request.unansweredCount
				request.unansweredCount = 0
			}
		case isReply && request.unansweredCount > 0:
			if cause, isMedia := getCause(messageType, body); isMedia && cause == wire.RequestCause {
				request.unansweredCount--
			}
		}
	}
}

// decodeEgressPacket charges each message's share of the wire bytes to its cause.
func (decoder *packetDecoder) decodeEgressPacket(to Host, wireBytes int, packet []byte) {
	second := decoder.shard.getCurrentSecond(to)
	var mediaBytes [wire.CauseCount]int
	var messageBytes, audioBytes, rewindBytes int
	hasStatus := false
	reader := readPacket(packet)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		messageBytes += len(body)
		if cause, isMedia := getCause(messageType, body); isMedia {
			mediaBytes[cause] += len(body)
			if messageType == wire.ManifestType && cause == wire.SeedCause && !decoder.secondPathSeeds[to.Index] {
				audioBytes += len(body)
			}
		} else if messageType == wire.RefusalType {
			second[rescueRefusals]++
		} else if rewindwire.IsChunk(messageType, body) {
			rewindBytes += len(body)
		}
		hasStatus = hasStatus || messageType == wire.StatusType
	}
	remainingBytes := wireBytes
	for cause, byteCount := range mediaBytes {
		if byteCount > 0 {
			second[causeCounters[cause]] += int64(wireBytes * byteCount / messageBytes)
			remainingBytes -= wireBytes * byteCount / messageBytes
		}
	}
	if rewindBytes > 0 {
		second[rewindServerBytes] += int64(wireBytes * rewindBytes / messageBytes)
		remainingBytes -= wireBytes * rewindBytes / messageBytes
	}
	second[controlBytes] += int64(remainingBytes)
	switch _, isTransport := session.PeekPlaintext(packet); {
	case len(packet) == 0:
		second[tcpBytes] += int64(wireBytes)
	case !isTransport:
		second[sessionlessBytes] += int64(wireBytes)
	case audioBytes > 0:
		second[primaryAudioBytes] += int64(wireBytes * audioBytes / messageBytes)
	case hasStatus && remainingBytes == wireBytes:
		second[statusBytes] += int64(wireBytes)
	}
}

// trackAudioPath takes a packet that arrives at a server from an attendee.
func (decoder *packetDecoder) trackAudioPath(from Host, packet []byte) {
	reader := readPacket(packet)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		if messageType != wire.DemandType {
			continue
		}
		if demand, err := wire.ParseDemand(body); err == nil && demand.Stripes&stripe.Manifests != 0 {
			decoder.secondPathSeeds[from.Index] = !demand.Stripes.Contains(stripe.Base)
		}
	}
}

func (decoder *packetDecoder) decodeArrivedPacket(from, to Host, packet []byte) {
	switch {
	case from.Role == RoleAttendee && to.Role == RoleServer:
		decoder.getServer(to).noteArrivedPacket(decoder.shard.getTime(), from, packet)
		decoder.trackAudioPath(from, packet)
	case from.Role == RoleServer && to.Role == RoleAttendee:
		decoder.trackLeases(from, to, packet)
		if decoder.shard.meeting.canChangeServingRegion(to) {
			decoder.trackPrimaryAnswer(from, to, packet)
		}
	case to.Role == RoleSpeaker && from.Region == to.Region && decoder.shard.meeting.canChangeServingRegion(to):
		decoder.trackOffAirNotice(from, to, packet)
	case from.Role == RoleAttendee && to.Role == RoleAttendee:
		if requestCount := countRequests(packet); requestCount > 0 {
			decoder.lastRequest.from, decoder.lastRequest.to, decoder.lastRequest.unansweredCount = from.Index, to.Index, requestCount
		}
		if decoder.leases[to.Index] != nil {
			decoder.trackLeases(from, to, packet)
		}
	}
}

func (decoder *packetDecoder) decodeUndeliverablePacket(from, to Host, packet []byte) {
	if from.Role == RoleAttendee && to.Role == RoleAttendee {
		decoder.shard.getCurrentSecond(from)[staleRequests] += countRequests(packet)
	}
}

func (decoder *packetDecoder) finishDecoding() {
	for _, server := range decoder.servers {
		server.evaluateRequests(decoder.shard.meeting.GetEndTime())
	}
	for _, lease := range decoder.leases {
		lease.closeAllStripes()
	}
}

// checkRefusal parses a refusal that host sent or received.
func (shard *Shard) checkRefusal(host Host, body []byte) wire.Refusal {
	refusal, err := wire.ParseRefusal(body)
	if err != nil || refusal.RetryAfter < minRetryHint {
		shard.summary.Violations.addViolation(RescuePriority, shard.getTime(), host, "handled a refusal with a retry hint of %v, expected at least %v", refusal.RetryAfter, minRetryHint)
	}
	return refusal
}
