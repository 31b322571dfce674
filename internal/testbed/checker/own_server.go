package checker

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/testbed/plan"
)

// maxAnswerDelay exceeds the round trip between an attendee and a server of its fallback region.
const maxAnswerDelay = 400 * time.Millisecond

// maxUnservedDuration is how long after its last contact an attendee can count as having no own server. It is the time within which
// a removal also reaches an attendee without a server. From then on, the region of that contact counts again.
const maxUnservedDuration = removalDelay

// servingRegions is the set of regions that had a participant's own server for one frame: its home region, its fallback region, or both.
type servingRegions uint8

const (
	homeRegion servingRegions = 1 << iota
	fallbackRegion
)

// servedKey selects the frames of an airedKey that attendees played while Regions served them.
type servedKey struct {
	Aired   airedKey
	Regions servingRegions
}

// noticeKey selects the frames of one speaker and kind.
type noticeKey struct {
	Speaker media.SpeakerID
	Kind    media.Kind
}

// offAirNotice is a feedback by which a server of its home region told a program of a speaker that it was off air.
type offAirNotice struct {
	Time time.Duration
	// OtherEpoch is 0, or a later epoch than that of the receiver. The program of that epoch has not received this feedback.
	OtherEpoch media.Epoch
}

// sessionHistory follows the sessions of all programs of a speaker to one server.
type sessionHistory struct {
	indices []uint32
	// maxCounter is the highest that was sent since the newest session began. A replaced session sends nothing after that.
	maxCounter uint32
}

func (history *sessionHistory) addPacket(index, counter uint32) {
	if !slices.Contains(history.indices, index) {
		history.indices, history.maxCounter = append(history.indices, index), 0
	}
	history.maxCounter = max(history.maxCounter, counter)
}

// primaryHistory is the region of the server that an attendee pings as its primary. That is its own server while it answers.
type primaryHistory struct {
	isInFallbackRegion bool
	// pingTime is the first ping since the last packet from that region, or 0.
	pingTime time.Duration
	// contactStart is the first Status since the change of the region, or since a ping was overdue. It is plan.Never until then.
	contactStart time.Duration
	// unconfirmed has the frames that were played since the last packet from that region. Only the next one shows that it was reachable.
	unconfirmed []servedSlot
}

// serverContact is the last packet from an attendee's primary while no ping was overdue, or else the attendee's start.
type serverContact struct {
	time   time.Duration
	region servingRegions
}

type servedSlot struct {
	key   servedKey
	index int
}

func (history *primaryHistory) isOverdue(now time.Duration) bool {
	return history.pingTime != 0 && now-history.pingTime > maxAnswerDelay
}

// getServingRegions returns both regions unless the attendee has had an own server in one of them from captureTime until now.
func (history *primaryHistory) getServingRegions(now, captureTime time.Duration) servingRegions {
	if history.contactStart > captureTime || history.isOverdue(now) {
		return homeRegion | fallbackRegion
	}
	return history.getRegion()
}

func (history *primaryHistory) getRegion() servingRegions {
	if history.isInFallbackRegion {
		return fallbackRegion
	}
	return homeRegion
}

// noteServedFrame records a played frame under the regions that served the attendee since captureTime.
func (attendee *Attendee) noteServedFrame(key airedKey, index int, captureTime time.Duration) {
	if contact := attendee.lastContact; captureTime > contact.time+maxUnservedDuration {
		addSlot(attendee.shard.summary.Served, servedKey{key, contact.region}, index)
		return
	}
	slot := servedSlot{servedKey{key, attendee.primary.getServingRegions(attendee.shard.getTime(), captureTime)}, index}
	attendee.primary.unconfirmed = append(attendee.primary.unconfirmed, slot)
	if attendee.hasLeft || !attendee.shard.meeting.canChangeServingRegion(attendee.record.Host) {
		attendee.confirmServedFrames(true)
	}
}

// confirmServedFrames counts the unconfirmed frames under both regions unless wasReachable is true.
func (attendee *Attendee) confirmServedFrames(wasReachable bool) {
	for _, slot := range attendee.primary.unconfirmed {
		if !wasReachable {
			slot.key.Regions = homeRegion | fallbackRegion
		}
		addSlot(attendee.shard.summary.Served, slot.key, slot.index)
	}
	attendee.primary.unconfirmed = attendee.primary.unconfirmed[:0]
}

// canChangeServingRegion reports whether the on-air rule depends on the packets of participant.
func (meeting *Meeting) canChangeServingRegion(participant Host) bool {
	return meeting.config.HasCommands && meeting.scenario.Regions[participant.Region].FallbackRegion != nil
}

// NoteMessageToServer reports a packet that an attendee has decided to send, which TCP can hold for as long as server is unreachable.
func (shard *Shard) NoteMessageToServer(from, server Host, packet []byte) {
	attendee, isFallback := shard.attendees[from.Index], server.Region != from.Region
	if attendee == nil || shard.decoder == nil || !shard.meeting.canChangeServingRegion(from) {
		return
	}
	reader := readPacket(packet)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		if messageType != wire.PingType {
			continue
		}
		if ping, err := wire.ParsePing(body); err == nil && ping.IsToPrimary && !ping.IsOptional {
			if attendee.primary.isInFallbackRegion != isFallback {
				attendee.confirmServedFrames(attendee.primary.pingTime == 0)
				attendee.primary = primaryHistory{isInFallbackRegion: isFallback, contactStart: plan.Never}
			}
			attendee.primary.pingTime = cmp.Or(attendee.primary.pingTime, shard.getTime())
		}
	}
}

// trackPrimaryAnswer takes the arrival of a packet from server at an attendee.
func (decoder *packetDecoder) trackPrimaryAnswer(server, to Host, packet []byte) {
	attendee, now := decoder.shard.attendees[to.Index], decoder.shard.getTime()
	if attendee == nil || attendee.primary.isInFallbackRegion != (server.Region != to.Region) {
		return
	}
	history := &attendee.primary
	attendee.confirmServedFrames(!history.isOverdue(now))
	if history.isOverdue(now) || history.contactStart == plan.Never {
		if !containsStatus(packet) {
			return
		}
		history.contactStart = now
	}
	history.pingTime, attendee.lastContact = 0, serverContact{now, history.getRegion()}
}

func containsStatus(packet []byte) bool {
	reader := readPacket(packet)
	for messageType, _, isPresent := reader.ReadMessage(); isPresent; messageType, _, isPresent = reader.ReadMessage() {
		if messageType == wire.StatusType {
			return true
		}
	}
	return false
}

// readSpeakerMessage returns the type 0 if packet is not a transport packet.
func readSpeakerMessage(packet []byte) (messageType byte, body []byte) {
	if plaintext, isTransport := session.PeekPlaintext(packet); isTransport && len(plaintext) > 0 {
		return plaintext[0], plaintext[1:]
	}
	return 0, nil
}

// trackLiveChunk takes a packet that a speaker sends to server.
func (decoder *packetDecoder) trackLiveChunk(speaker, server Host, packet []byte) {
	if index, counter, isTransport := session.PeekHeader(packet); isTransport {
		getOrCreate(decoder.speakerSessions, [2]Host{speaker, server}).addPacket(index, counter)
	}
	messageType, body := readSpeakerMessage(packet)
	if messageType == speakerwire.DuplicateType {
		duplicate, _ := speakerwire.ParseDuplicate(body) // An invalid one has no Prefix.
		body = duplicate.Prefix
	} else if messageType != speakerwire.ChunkType {
		return
	}
	reader := binenc.NewReader(body)
	stream, err := media.ReadStreamID(&reader)
	counter, log := int(reader.ReadUint32()), decoder.shard.summary.Sent[stream]
	switch {
	case err != nil || log == nil || counter >= len(log.Chunks):
	case server.Region == speaker.Region:
		log.Chunks[counter].SentTo |= homeRegion
	default:
		log.Chunks[counter].SentTo |= fallbackRegion
	}
}

// trackOffAirNotice takes a packet that arrives at speaker from a server of its home region.
func (decoder *packetDecoder) trackOffAirNotice(server, speaker Host, packet []byte) {
	messageType, body := readSpeakerMessage(packet)
	if messageType != speakerwire.FeedbackType {
		return
	}
	feedback, err := speakerwire.ParseFeedback(body)
	if feedback.LargestCounter > getOrCreate(decoder.speakerSessions, [2]Host{speaker, server}).maxCounter {
		return // The speaker has replaced that session, and cannot decrypt the packet.
	}
	notice := offAirNotice{Time: decoder.shard.getTime()}
	if feedback.MinGeneration != 0 {
		notice.OtherEpoch = feedback.HighestEpoch
	}
	for kind := range media.Kind(media.KindCount) {
		if key, notices := (noticeKey{media.SpeakerID(speaker.Index + 1), kind}), decoder.shard.summary.OffAirNotices; err == nil && feedback.Stage.GetMark(kind) != media.OnAir {
			notices[key] = append(notices[key], notice)
		}
	}
}

// isEnforcedByAll is isEnforced for each of regions, which serve a participant of the region at index home.
func (evaluation *evaluation) isEnforcedByAll(command *Command, home int, regions servingRegions, captureTime time.Duration) bool {
	fallback := evaluation.meeting.scenario.Regions[home].FallbackRegion
	return (regions&homeRegion == 0 || evaluation.isEnforced(command, home, captureTime)) &&
		(regions&fallbackRegion == 0 || fallback == nil || evaluation.isEnforced(command, *fallback, captureTime))
}

// isEnforcedAtSource reports whether the speaker, or every region to which it sent the frame at index, had command at the frame's
// capture. Its home region counts unless the speaker had lost that.
func (evaluation *evaluation) isEnforcedAtSource(command *Command, key noticeKey, index uint32) bool {
	meeting, summary := evaluation.meeting, evaluation.summary
	home, captureTime := meeting.getSpeakerRegion(key.Speaker), meeting.getCaptureTime(key.Speaker, key.Kind, index)
	var regions servingRegions
	var epochs []media.Epoch
	for stream, log := range summary.Sent {
		if stream.Speaker != key.Speaker || stream.Kind != key.Kind {
			continue
		}
		if position := slices.IndexFunc(log.Frames, func(frame numberedFrame) bool { return frame.Index == index }); position >= 0 {
			for _, chunk := range log.getChunks(log.Frames[position]) {
				regions |= chunk.SentTo
			}
			epochs = append(epochs, stream.Epoch)
		}
	}
	speaker := Host{Role: RoleSpeaker, Region: uint8(home), Index: int32(key.Speaker) - 1}
	hasLostHome := slices.ContainsFunc(evaluation.listFallbackPeriods(speaker), func(period Period) bool { return period.containsTime(captureTime + PlayDeadline) })
	wasNotified := slices.ContainsFunc(summary.OffAirNotices[key], func(notice offAirNotice) bool {
		return Period{command.AppliedTimes[home], captureTime}.containsTime(notice.Time) && !slices.Contains(epochs, notice.OtherEpoch)
	})
	return regions&fallbackRegion != 0 && evaluation.isEnforcedByAll(command, home, regions, captureTime) ||
		(regions&fallbackRegion == 0 || !hasLostHome || wasNotified) && evaluation.isEnforced(command, home, captureTime)
}
