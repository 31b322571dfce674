package checker

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/speaker/synthetic"
	"example.com/meshrelay/internal/testbed/plan"
)

const (
	// priorityInterval follows an audio request that is not served; no video may be rescued in it.
	priorityInterval = 100 * time.Millisecond
	// sessionEvidenceAge is how long after its last transport packet to an attendee a server is known to have a session
	// with it: the lifetime of a handshake. Without a session it cannot read a request.
	sessionEvidenceAge = 5 * time.Second
	// recentPacketCount covers the requests between a packet and its duplicate.
	recentPacketCount = 64
)

// heldAudio is a manifest with audio that a server has sent to some attendee, and so holds.
type heldAudio struct {
	start, end clock.Instant
	// deadline is the latest time at which some of its audio is on time.
	deadline   time.Duration
	requesters map[int32]bool
}

// audioRequest is an attendee's first request for a heldAudio.
type audioRequest struct {
	Server, Attendee Host
	Time             time.Duration
	end              clock.Instant
	isRefused        bool
	hasVideoRescue   bool
	// hasSession tells that the server is known to have been able to read the request.
	hasSession bool
}

// serverState follows what one server does with requests for audio.
type serverState struct {
	shard *Shard
	host  Host
	held  []heldAudio
	// pending is sorted by Time.
	pending       []audioRequest
	lastSendTimes map[int32]time.Duration
	// recentPackets holds the session headers of the latest packets with requests.
	recentPackets [recentPacketCount]uint64
	recentIndex   int
	// parsed is the decoding of encoded, the manifest sent last.
	encoded []byte
	parsed  manifest.Manifest
	clockID uint16
}

func (decoder *packetDecoder) getServer(host Host) *serverState {
	server := decoder.servers[host]
	if server == nil {
		server = &serverState{shard: decoder.shard, host: host, lastSendTimes: map[int32]time.Duration{}}
		decoder.servers[host] = server
	}
	return server
}

// NoteMessageWritten reports, on the server's shard, a packet that server has decided to send to attendee.
// The priority of rescues is judged by these decisions, because TCP can hold a packet for seconds.
func (shard *Shard) NoteMessageWritten(server, attendee Host, packet []byte) {
	if shard.decoder == nil {
		return
	}
	now, state, reader := shard.getTime(), shard.decoder.getServer(server), readPacket(packet)
	state.evaluateRequests(now)
	if _, isTransport := session.PeekPlaintext(packet); isTransport {
		state.lastSendTimes[attendee.Index] = now
	}
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		if cause, isMedia := getCause(messageType, body); isMedia {
			state.noteMediaSent(now, attendee, messageType, cause, body)
		} else if messageType == wire.RefusalType {
			state.noteRefusalSent(attendee, shard.checkRefusal(server, body))
		} else if messageType == wire.StatusType {
			status, _ := wire.ParseStatus(body)
			state.noteClockID(status.ClockID)
		}
	}
}

func (server *serverState) noteMediaSent(now time.Duration, to Host, messageType wire.Type, cause wire.Cause, body []byte) {
	if messageType != wire.ManifestType {
		if cause == wire.RequestCause || cause == wire.ResendCause || cause == wire.LeaseCause {
			for index := range server.pending {
				server.pending[index].hasVideoRescue = true
			}
		}
		return
	}
	if message, _ := wire.ParseManifest(body); !bytes.Equal(message.Encoded, server.encoded) {
		server.encoded = append(server.encoded[:0], message.Encoded...)
		if manifest.Parse(server.encoded, &server.parsed) != nil {
			server.parsed = manifest.Manifest{}
		}
		server.addHeldAudio(now)
	}
	if index := server.findHeldAudio(server.parsed.End); index >= 0 && cause == wire.RequestCause {
		server.held[index].addRequester(to) // This answer may be the first evidence that the server holds it.
	}
	server.pending = slices.DeleteFunc(server.pending, func(request audioRequest) bool {
		return request.Attendee == to && request.end == server.parsed.End && !request.isRefused
	})
}

func (server *serverState) findHeldAudio(end clock.Instant) int {
	return slices.IndexFunc(server.held, func(audio heldAudio) bool { return audio.end == end })
}

func (audio *heldAudio) addRequester(attendee Host) {
	if audio.requesters == nil {
		audio.requesters = map[int32]bool{}
	}
	audio.requesters[attendee.Index] = true
}

// noteClockID forgets the manifests of an earlier timeline, which no attendee can play or name any more.
func (server *serverState) noteClockID(clockID uint16) {
	if clockID != server.clockID {
		server.clockID, server.held, server.pending = clockID, nil, nil
	}
}

func (server *serverState) addHeldAudio(now time.Duration) {
	parsed := &server.parsed
	server.noteClockID(parsed.ClockID)
	server.held = slices.DeleteFunc(server.held, func(audio heldAudio) bool { return audio.deadline < now })
	if server.findHeldAudio(parsed.End) >= 0 {
		return
	}
	audio, meeting := heldAudio{start: parsed.Start, end: parsed.End}, server.shard.meeting
	for _, run := range parsed.Runs {
		if run.Stream.Kind != media.Audio || !meeting.isKnownStream(run.Stream) {
			continue
		}
		_, payload, _ := media.ParseBody(run.Data)
		if descriptor, isValid := synthetic.ParseDescriptor(payload); isValid {
			audio.deadline = max(audio.deadline, meeting.getCaptureTime(run.Stream.Speaker, media.Audio, descriptor.Index)+PlayDeadline)
		}
	}
	if audio.deadline > now {
		server.held = append(server.held, audio)
	}
}

func (server *serverState) noteRefusalSent(to Host, refusal wire.Refusal) {
	if !refusal.Stripes.Contains(stripe.Base) || refusal.Reason == wire.Unavailable {
		return
	}
	for index := range server.pending {
		if request := &server.pending[index]; request.Attendee == to {
			request.isRefused, request.hasSession = true, true
		}
	}
}

func (server *serverState) noteArrivedPacket(now time.Duration, from Host, packet []byte) {
	if countRequests(packet) == 0 {
		return
	}
	// The session layer drops a duplicate, which names the same session and packet counter.
	header := binary.BigEndian.Uint64(packet)
	if slices.Contains(server.recentPackets[:], header) {
		return
	}
	server.recentPackets[server.recentIndex], server.recentIndex = header, (server.recentIndex+1)%recentPacketCount
	reader := readPacket(packet)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		if messageType != wire.ManifestRequestType {
			continue
		}
		if request, err := wire.ParseManifestRequest(body); err == nil {
			server.addRequest(now, from, request)
		}
	}
}

func (server *serverState) addRequest(now time.Duration, from Host, request wire.ManifestRequest) {
	meeting := server.shard.meeting
	arrival := now + meeting.scenario.AccessClasses[from.Class].Delay + meeting.config.Plan.Attendees[from.Index].Position.GetDelay(plan.Position{})
	lastSendTime, hasSession := server.lastSendTimes[from.Index]
	hasSession = hasSession && now-lastSendTime < sessionEvidenceAge
	for index := range server.held {
		audio := &server.held[index]
		if audio.end <= request.Start || audio.start >= request.End || audio.deadline < arrival || audio.requesters[from.Index] {
			continue
		}
		audio.addRequester(from)
		server.pending = append(server.pending, audioRequest{Server: server.host, Attendee: from, Time: now, end: audio.end, hasSession: hasSession})
	}
}

// NoteStreamBlocked reports that the packet which has just arrived from attendee found many of server's
// messages waiting for the TCP window. The server cannot be shown to deliver that packet's audio in time.
func (shard *Shard) NoteStreamBlocked(server, attendee Host) {
	if shard.decoder != nil {
		state := shard.decoder.getServer(server)
		state.pending = slices.DeleteFunc(state.pending, func(request audioRequest) bool {
			return request.Attendee == attendee && request.Time == shard.getTime()
		})
	}
}

// evaluateRequests removes the requests whose priorityInterval has passed.
func (server *serverState) evaluateRequests(now time.Duration) {
	for ; len(server.pending) > 0 && now-server.pending[0].Time > priorityInterval; server.pending = server.pending[1:] {
		if request := server.pending[0]; request.hasVideoRescue && request.hasSession {
			server.shard.summary.UnservedAudio = append(server.shard.summary.UnservedAudio, request)
		}
	}
}

// checkRescuePriority counts the unserved audio requests of attendees that behaved well, which only
// the attendee's own shard knew. A removed attendee is owed no answer.
func (evaluation *evaluation) checkRescuePriority() {
	misbehaviors := map[int32][]Period{}
	for _, record := range evaluation.summary.Attendees {
		misbehaviors[record.Host.Index] = append(misbehaviors[record.Host.Index], record.Misbehaviors...)
	}
	for _, command := range evaluation.summary.Commands {
		if command.Kind == control.RevokeSubject && command.Target.Role == RoleAttendee {
			misbehaviors[command.Target.Index] = append(misbehaviors[command.Target.Index], Period{command.Time, plan.Never})
		}
	}
	for _, request := range evaluation.summary.UnservedAudio {
		if !slices.ContainsFunc(misbehaviors[request.Attendee.Index], func(period Period) bool { return request.Time >= period.Start && request.Time-startDelay < period.End }) {
			evaluation.summary.Violations.addViolation(RescuePriority, request.Time, request.Server,
				"did not serve the first request of %v for audio that it held, and rescued video within %v", request.Attendee, priorityInterval)
		}
	}
}
