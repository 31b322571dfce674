package ingest

import (
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/server/layout"
)

const (
	// epochCheckInterval is the time between two searches of the recording for a higher epoch of a speaker.
	epochCheckInterval = time.Second
	// connectionTimeout closes a silent speaker's session.
	connectionTimeout = 5 * time.Second
	// maxConnectionsPerSpeaker allows a superseded program and a session that is being replaced.
	maxConnectionsPerSpeaker = 4
	// forwarderTimeout is how long a ping's IsForwarder holds.
	forwarderTimeout = 250 * time.Millisecond
	// presenceInterval tolerates the loss of two presence messages.
	presenceInterval = layout.PresenceTimeout / 4
	// feedbackPacketCount is the number of packets that are acknowledged without waiting for a tick.
	feedbackPacketCount = 2
	// The server's rate limit is limitFactor times the speaker's own, so that it stops only a program
	// that ignores the limit. That leaves room for retransmissions and small chunks' headers.
	limitFactor = 2
	// limitBurstBytes admits a frame of the largest size.
	limitBurstBytes = media.MaxFrameChunkCount * media.MaxBodyBytes
	// guestUploadDuration is the time from the end of a guest's turn to the expiry of their token. In it their program sends
	// the rest of the turn and the closing report, without which the recording is unverified.
	guestUploadDuration = 5 * time.Second
)

// connection is the session of one speaker program, or of a producer's monitor.
type connection struct {
	claims auth.Claims
	link   *session.Session
	// ping is the latest one, which arrived at pingTime.
	ping speakerwire.Ping
	// moveOnStageCounts has control.Snapshot.CountMovesOnStage from when a ping first named each command that the log lacks.
	moveOnStageCounts     map[control.EntryID]int
	pingTime, messageTime clock.Instant
	nextPresenceTime      clock.Instant
	receipts              speakerwire.Receipts
	unreportedPacketCount int
	receivedPacketCount   int64
	nextShedNoticeTime    clock.Instant
	limits                [media.KindCount]ratelimit.Bucket
	hasLoggedLimit        bool
	// sourceEndTime is when a change to speakerwire.NoSource last advanced nextPresenceTime.
	sourceEndTime clock.Instant
	// promptAudioTime is the last call of notePromptAudio.
	promptAudioTime clock.Instant
	returnFeed      layout.ReturnFeed
	// boundEpoch is the last argument of bindSpeaker.
	boundEpoch media.Epoch
	// gate follows the state of the token's person.
	gate               livechunk.Gate
	nextEpochCheckTime clock.Instant
	cues               []pendingCue
	// isReturned is true for a guest who may only send the rest of their turn, and for anybody with isExpired.
	isReturned bool
	// isExpired is true once the token has expired. The session then carries only the recording.
	isExpired bool
}

func (machine *Machine) acceptSpeaker(token string) (any, error) {
	keys := machine.config.FindGuestSigner.SelectTokenKeys(machine.config.Deployment, token)
	claims, err := auth.VerifyToken(machine.env.Suite, keys, token, machine.env.GetWallTime())
	if machine.snapshot.IsSourceTeam(&claims) {
		claims.Meeting = machine.config.Meeting
	}
	switch {
	case err != nil && auth.IsGuestToken(token) && !auth.IsSignedByAny(machine.env.Suite, keys, token):
		return nil, session.ErrIgnore // A refusal ends the guest's turn, and this server may not have read the token's record yet.
	case err != nil && auth.IsSignedByAny(machine.env.Suite, machine.config.Deployment.DeferredTokenKeys, token):
		return nil, session.ErrIgnore
	case err != nil:
		return nil, err
	case !claims.Role.CanPublish() && claims.Role != auth.Producer:
		return nil, fmt.Errorf("token role is %v, expected %v or %v", claims.Role, auth.Speaker, auth.Producer)
	case claims.Meeting != machine.config.Meeting && !machine.replica.IsSelectionConfirmed(machine.eventTime):
		return nil, session.ErrIgnore // A refusal ends the speaker's program.
	case claims.Meeting != machine.config.Meeting:
		return nil, fmt.Errorf("token is for meeting %q, expected %q", claims.Meeting, machine.config.Meeting)
	}
	switch machine.noteSpeakerToken(claims); {
	case !machine.isReady():
		return nil, session.ErrIgnore
	case machine.snapshot.IsRemoved(claims.Subject):
		return nil, fmt.Errorf("%s %q from the meeting", speakerwire.RemovalRefusalPrefix, claims.Subject)
	case !machine.hasRoomForLanguage(claims.Language):
		return nil, fmt.Errorf("meeting has interpreters of %d other languages, expected at most %d in all", media.MaxLanguageCount, media.MaxLanguageCount)
	case claims.Role == auth.Producer:
		claims.Speaker = 0
	}
	return &connection{claims: claims, isReturned: machine.hasTurnEnded(claims)}, nil
}

func (machine *Machine) addConnection(now clock.Instant, speaker *connection, link *session.Session) {
	speaker.link, speaker.messageTime = link, now
	machine.gates.applyLastUnmute(&speaker.gate, speaker.claims.Subject)
	speaker.gate.SetState(now, machine.getConnectionState(speaker))
	for kind, bitrate := range machine.config.Settings.Speaker.GetMaxBitrates() {
		burstBytes := limitFactor * bitrate / 8
		if media.Kind(kind) != media.Audio {
			burstBytes += limitBurstBytes
		}
		speaker.limits[kind] = ratelimit.New(now, limitFactor*bitrate, burstBytes, burstBytes)
	}
	count := 1
	for _, other := range slices.Backward(machine.connections) {
		if other.claims.Speaker == speaker.claims.Speaker && (!speaker.isMonitor() || other.claims.Subject == speaker.claims.Subject) {
			if count++; count > maxConnectionsPerSpeaker {
				machine.table.Close(other.link)
			}
		}
	}
	machine.connections = append(machine.connections, speaker)
	machine.env.Logger.Info("speaker connected", "speaker", speaker.claims.Speaker, "address", link.GetEndpoint().Address)
}

// isExpiringGuest reports whether claims are a guest's and expire within duration. Other speakers keep the sessions that they have.
func (machine *Machine) isExpiringGuest(claims auth.Claims, duration time.Duration) bool {
	return auth.IsGuest(claims) && !machine.env.GetWallTime().Add(duration).Before(claims.Expiry)
}

// hasTurnEnded reports whether claims are those of a guest who may only send the rest of their turn.
func (machine *Machine) hasTurnEnded(claims auth.Claims) bool {
	return machine.snapshot.IsReturned(claims.Subject) || machine.isExpiringGuest(claims, guestUploadDuration)
}

// updateConnections closes silent, removed and expired speakers' sessions, and sends the delayed feedback.
func (machine *Machine) updateConnections(now clock.Instant) {
	machine.connections = slices.DeleteFunc(machine.connections, func(speaker *connection) bool {
		if speaker.link.IsEstablished() && now.Sub(speaker.messageTime) < connectionTimeout && !machine.snapshot.IsRemoved(speaker.claims.Subject) && !machine.isExpiringGuest(speaker.claims, 0) {
			return false
		}
		if speaker.link.IsEstablished() && machine.snapshot.IsRemoved(speaker.claims.Subject) {
			machine.sendFeedback(now, speaker) // It would otherwise take the silence for a failure, and find a server that lacks the removal.
		}
		machine.table.Close(speaker.link)
		machine.env.Logger.Info("speaker disconnected", "speaker", speaker.claims.Speaker)
		return true
	})
	for _, speaker := range machine.connections {
		speaker.isExpired = !machine.env.GetWallTime().Before(speaker.claims.Expiry)
		speaker.isReturned = speaker.isExpired || machine.hasTurnEnded(speaker.claims)
		if speaker.unreportedPacketCount > 0 {
			machine.sendFeedback(now, speaker)
		}
	}
}

func (machine *Machine) handleSpeakerMessage(now clock.Instant, speaker *connection, counter uint32, message []byte) (err error) {
	speaker.receipts.AddPacket(now, counter)
	speaker.messageTime = now
	speaker.unreportedPacketCount++
	speaker.receivedPacketCount++
	if speaker.isMonitor() && message[0] != speakerwire.PingType && message[0] != speakerwire.RequestType {
		return fmt.Errorf("message type from a producer is %d, expected a ping or a request", message[0])
	}
	switch body := message[1:]; message[0] {
	case speakerwire.CueType:
		err = speaker.handleCueReceipt(body)
	case speakerwire.ChunkType:
		err = machine.handleSpeakerChunk(now, speaker, body)
	case speakerwire.DuplicateType:
		err = machine.handleDuplicate(now, speaker, body)
	case speakerwire.PingType:
		err = machine.handlePing(now, speaker, body)
	case speakerwire.EpochLinksType:
		err = machine.handleEpochLinks(now, speaker, body)
	case speakerwire.RequestType:
		err = machine.handleSpeakerRequest(now, speaker, body)
	case speakerwire.RecordingType:
		if reply := machine.recording.HandleSpeakerMessage(now, speaker.claims.Speaker, body); reply != nil {
			machine.table.Send(speaker.link, machine.buildMessage(speakerwire.RecordingType, reply))
		}
	default:
		err = fmt.Errorf("message type from speaker %d is %d, expected a chunk, ping, request, epoch link or recording message", speaker.claims.Speaker, message[0])
	}
	if speaker.unreportedPacketCount >= feedbackPacketCount || message[0] == speakerwire.PingType {
		machine.sendFeedback(now, speaker)
	}
	return err
}

func (machine *Machine) handleSpeakerChunk(now clock.Instant, speaker *connection, body []byte) error {
	chunk, err := livechunk.ParseChunk(body)
	switch {
	case err != nil:
		return err
	case chunk.Stream.Speaker != speaker.claims.Speaker:
		return fmt.Errorf("chunk is of speaker %d, expected the token's speaker %d", chunk.Stream.Speaker, speaker.claims.Speaker)
	case chunk.Header.Language != speaker.claims.Language || speaker.isInterpreter() && chunk.Stream.Kind != media.Audio:
		return fmt.Errorf("chunk is %v in the language %q, expected the token's language %q and only audio from an interpreter",
			chunk.Stream.Kind, chunk.Header.Language, speaker.claims.Language)
	case speaker.isExpired:
		return nil
	case speaker.limits[chunk.Stream.Kind].ConsumeBytes(now, len(chunk.Body)):
		if chunk.Stream.Kind == media.Audio && backbone.IsPrompt(now.Sub(chunk.CaptureTime)) {
			machine.notePromptAudio(now, speaker)
		}
		machine.markSpeakerChunk(now, speaker, &chunk)
		machine.relay.AddSpeakerChunk(now, &chunk)
		return nil
	case !speaker.hasLoggedLimit:
		speaker.hasLoggedLimit = true
		machine.env.Logger.Warn("speaker exceeds the rate limit", "stream", chunk.Stream)
	}
	machine.counters.LimitedChunkCount++
	return nil
}

// handleDuplicate ignores a chunk whose payload is no longer cached. The speaker's spool resends it for the recording.
func (machine *Machine) handleDuplicate(now clock.Instant, speaker *connection, body []byte) error {
	duplicate, err := speakerwire.ParseDuplicate(body)
	if err != nil {
		return err
	}
	if duplicate.Stream.Speaker != speaker.claims.Speaker {
		return fmt.Errorf("duplicate has the payload of speaker %d, expected the token's speaker %d", duplicate.Stream.Speaker, speaker.claims.Speaker)
	}
	cache := machine.relay.GetCache(duplicate.Stream)
	if cache == nil || cache.GetChunk(duplicate.Counter) == nil {
		return nil
	}
	return machine.handleSpeakerChunk(now, speaker, slices.Concat(duplicate.Prefix, cache.GetChunk(duplicate.Counter).GetPayload()))
}

func (machine *Machine) handlePing(now clock.Instant, speaker *connection, body []byte) error {
	ping, err := speakerwire.ParsePing(body)
	if err != nil {
		return err
	}
	if speaker.isMonitor() {
		ping.Epoch, ping.Kinds = 0, speakerwire.NoSource
		machine.sendLevels(now, speaker)
	}
	if speaker.isInterpreter() && ping.Kinds != speakerwire.NoSource {
		ping.Kinds = 0 // It would be a candidate for the picture.
	}
	machine.sendCues(now, speaker)
	if ping.Kinds == speakerwire.NoSource && speaker.ping.Kinds != ping.Kinds && now.Sub(speaker.sourceEndTime) >= presenceInterval {
		speaker.nextPresenceTime, speaker.sourceEndTime = now, now // The program may be about to exit.
	}
	speaker.ping, speaker.pingTime = ping, now
	digest, isExpiring := machine.replica.GetDigest(), machine.isExpiringGuest(speaker.claims, guestUploadDuration)
	if isExpiring {
		digest = ^digest // The view changes without a log entry.
	}
	if ping.IsForwarder && ping.ViewDigest != digest {
		snapshot := machine.replica.GetSnapshot() // machine.snapshot can be older than digest.
		view := snapshot.GetSpeakerView()
		if isExpiring || snapshot.IsReturned(speaker.claims.Subject) {
			view = control.GetEndedView()
		} else if speaker.claims.Role == auth.Interpreter {
			view = snapshot.GetView()
		}
		machine.buffer = speakerwire.AppendView(machine.buffer[:0], digest, view)
		machine.table.Send(speaker.link, machine.buffer)
	}
	if ping.Epoch == 0 {
		return nil
	}
	machine.noteSpeakerClock(now, speaker)
	source := machine.relay.NoteEpoch(now, speaker.claims.Speaker, ping.Epoch, machine.config.ID.Region)
	if source != nil && ping.Kinds == speakerwire.NoSource {
		machine.layout.NoteNoSource(now, source.Speaker) // The forwarder's last presence message can be lost.
	}
	if source == nil || !ping.IsForwarder {
		if ping.Epoch.IsOffline() { // The clock reading lets an export use the epoch, so the log must name its person.
			return machine.bindSpeaker(now, speaker, ping.Epoch)
		}
		return nil
	}
	source.NoteRegion(now, machine.config.ID.Region)
	machine.announceShedding(now, speaker, source)
	isIdle := ping.Kinds == 0 || ping.Kinds == speakerwire.NoSource
	for kind, cache := range source.Caches {
		isIdle = isIdle || (ping.Kinds.HasKind(media.Kind(kind)) && now.Sub(cache.GetArrivalTime()) > presenceInterval)
	}
	isShed := source.ShedTime != 0 && now.Sub(source.ShedTime) < layout.PresenceTimeout
	if (isIdle || isShed || ping.Warnings != 0 || ping.Presentation.Number != 0) && now >= speaker.nextPresenceTime {
		speaker.nextPresenceTime = now.Add(presenceInterval)
		source.Warnings, source.WarningTime = ping.Warnings, now
		machine.broadcastPresence(now, source, ping.Kinds, ping.Presentation)
	}
	return machine.bindSpeaker(now, speaker, ping.Epoch)
}

// noteRecordedEpoch treats an epoch that only the recording knows as one that has ended. After a restart of all servers, such an
// epoch can arrive from the speaker's spool. Players that got it drop the speaker's lower epoch, so the speaker must start a new one.
func (machine *Machine) noteRecordedEpoch(now clock.Instant, speaker *connection) {
	if now < speaker.nextEpochCheckTime {
		return
	}
	speaker.nextEpochCheckTime = now.Add(epochCheckInterval)
	id := speaker.claims.Speaker
	if source, recorded := machine.relay.GetSource(id), machine.recording.GetHighestEpoch(id); source != nil && recorded > source.Epoch {
		machine.HandleEndedEpoch(now, media.StreamID{Speaker: id, Epoch: recorded})
	}
}

func (machine *Machine) sendFeedback(now clock.Instant, speaker *connection) {
	id := speaker.claims.Speaker
	machine.noteRecordedEpoch(now, speaker)
	feedback := speakerwire.Feedback{
		Receipts: speaker.receipts, SendTime: now, UnixNanoseconds: machine.env.GetWallTime().UnixNano(), ActiveSpeaker: machine.layout.GetActiveSpeaker(),
		ReachableRegionCount: uint8(machine.links.GetReachableRegionCount(now)), IsDraining: machine.isDraining || speaker.isExpired,
		Stage: machine.getConnectionState(speaker), ControlVersion: machine.snapshot.Version,
		IsActiveHeld: machine.layout.IsActiveHeld(), HasThumbnail: machine.layout.HasThumbnail(id), IsRemoved: machine.snapshot.IsRemoved(speaker.claims.Subject),
	}
	machine.describeRestriction(speaker, &feedback)
	if source := machine.relay.GetSource(id); source != nil {
		feedback.HighestEpoch = source.Epoch
		feedback.IsHighestEpochRunning = machine.isRunning(now, source)
	}
	if speaker.ping.Epoch == 0 || speaker.ping.Epoch < feedback.HighestEpoch {
		highestEpoch := max(feedback.HighestEpoch, machine.recording.GetHighestEpoch(id))
		feedback.MinGeneration = 1 + max(uint32(machine.env.GetWallTime().Unix()), highestEpoch.GetGeneration())
		if feedback.Stage.IsOnStage {
			machine.gates.describeTimeOnStage(now, speaker.claims.Subject, &feedback)
		}
	}
	speaker.unreportedPacketCount = 0
	machine.buffer = speakerwire.AppendFeedback(machine.buffer[:0], &feedback)
	machine.table.Send(speaker.link, machine.buffer)
}
