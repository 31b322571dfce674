package cell

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
)

const (
	// memberTimeout spans three reports, and clientTimeout three pings of a standby client.
	memberTimeout = 3200 * time.Millisecond
	clientTimeout = 10 * time.Second
	// lanMemberTimeout applies to a member that costs only its LAN anything. It does not repeat a lost report.
	lanMemberTimeout = 8 * time.Second
	// ticksPerSweep is the number of ticks in which every client is checked for a timeout.
	ticksPerSweep = 4
	// maxSubjectSessionCount bounds the devices of one person, each of which has a fair share and reports
	// delivery. A further session replaces the oldest.
	maxSubjectSessionCount = 4
	// minHandshakeInterval keeps one person's repeated handshakes from changing the budget and its limiters.
	minHandshakeInterval = time.Second
	// minStatusInterval bounds the egress that a client's pings cause.
	minStatusInterval = 20 * time.Millisecond
	// replyInterval and replyBurst bound the egress that a client's demands and packet trains cause.
	replyInterval = 10 * time.Millisecond
	replyBurst    = 50
)

var errRemoved = errors.New("a producer has removed this participant from the meeting")

// client is an attendee with a session.
type client struct {
	link peerlink.Link
	subscription
	rescueState
	membership
	placement

	presence                    presence
	subject                     string
	name                        string
	index                       int
	establishTime               clock.Instant
	lastStatus                  clock.Instant
	replyLimiter, statusLimiter ratelimit.Limiter
	signalLimiter               ratelimit.Limiter
	evidenceLimiter             ratelimit.Limiter
	isRevoked                   bool
	// isServerFed is from its last Ping.
	isServerFed bool
	stream      streamState
}

// admitReply reports whether the client may be sent another Offer or TrainResult. It asks again for one
// that it does not receive.
func (attendee *client) admitReply(now clock.Instant) bool {
	return attendee.replyLimiter.ConsumeTokens(now, replyInterval, replyBurst*replyInterval)
}

// checkAdmission returns why the holder of claims may not watch.
func (cell *Cell) checkAdmission(claims *auth.Claims) error {
	if claims.Meeting != cell.control.Meeting {
		return fmt.Errorf("token is for meeting %q, expected %q", claims.Meeting, cell.control.Meeting)
	}
	if claims.Role == auth.Operator {
		return errors.New("token has the operator role, expected attendee, speaker or producer")
	}
	if cell.control.IsRevoked(claims.Subject) {
		return errRemoved
	}
	return nil
}

func (cell *Cell) isReady() bool {
	return cell.control != nil && cell.region.ID != 0 && !cell.isDraining && cell.assignments.health != wire.CutOff
}

type sessionHandler struct{ *Cell }

func (handler sessionHandler) AcceptSession(_ clock.Instant, _ node.Endpoint, _ [32]byte, credential []byte) (any, error) {
	if !handler.isReady() {
		return nil, session.ErrIgnore
	}
	claims, err := auth.VerifyToken(handler.env.Suite, handler.config.Deployment.GetTokenKeys(), string(credential), handler.env.GetWallTime())
	if err == nil {
		err = handler.checkAdmission(&claims)
	} else if auth.IsSignedByAny(handler.env.Suite, handler.config.Deployment.DeferredTokenKeys, string(credential)) {
		err = session.ErrIgnore
	}
	if err != nil {
		return nil, err
	}
	return &client{subject: claims.Subject, name: claims.Name}, nil
}

func (handler sessionHandler) HandleEstablished(now clock.Instant, established *session.Session) {
	attendee := established.Owner.(*client)
	attendee.establishTime, attendee.stream.endpoint = now, established.GetEndpoint()
	if sessions := handler.clientsBySubject[attendee.subject]; len(sessions) == 0 || now.Sub(sessions[len(sessions)-1].establishTime) >= minHandshakeInterval {
		handler.accountHandshake(established.GetEndpoint())
	}
	if previous := handler.clientByKey[established.GetRemoteKey()]; previous != nil {
		attendee.rescueState = previous.rescueState // A new session does not renew the fair share.
		handler.removeClient(previous, previous.link.Session.GetEndpoint() != established.GetEndpoint())
	}
	if sessions := handler.clientsBySubject[attendee.subject]; len(sessions) == maxSubjectSessionCount {
		attendee.rescueState = sessions[0].rescueState
		handler.removeClient(sessions[0], sessions[0].link.Session.GetEndpoint() != established.GetEndpoint())
	}
	handler.clientsBySubject[attendee.subject] = append(handler.clientsBySubject[attendee.subject], attendee)
	attendee.link, attendee.index = peerlink.Link{Session: established, LastReceive: now}, len(handler.clients)
	handler.clients, handler.clientByKey[established.GetRemoteKey()] = append(handler.clients, attendee), attendee
	handler.enforcePolicy(attendee)
}

func (handler sessionHandler) HandleClosed(_ clock.Instant, closed *session.Session, _ error) {
	handler.removeClient(closed.Owner.(*client), true)
}

func (handler sessionHandler) HandleMessage(now clock.Instant, source *session.Session, counter uint32, plaintext []byte) {
	attendee := source.Owner.(*client)
	_, isNewest := attendee.link.NoteReceive(now, counter)
	var join *wire.Join
	// Requests for audio come first, so that the video of the same packet cannot spend their budget.
	for _, isAudioPass := range [...]bool{true, false} {
		packet := wire.NewPacketReader(plaintext)
		for messageType, body, isPresent := packet.ReadMessage(); isPresent; messageType, body, isPresent = packet.ReadMessage() {
			if isAudioPass != (messageType == wire.ManifestRequestType) || attendee.isRevoked && messageType != wire.PingType {
				continue
			}
			if handler.handleMessage(attendee, messageType, body, isNewest, &join) != nil {
				handler.counters.MalformedMessages++
			}
		}
		if !isAudioPass && packet.GetError() != nil {
			handler.counters.MalformedMessages++
		}
	}
}

// handleMessage keeps a Join in join until the Report that follows it in the same packet.
func (cell *Cell) handleMessage(attendee *client, messageType wire.Type, body []byte, isNewest bool, join **wire.Join) error {
	switch messageType {
	case wire.PingType:
		return wire.Dispatch(body, wire.ParsePing, func(ping wire.Ping) { cell.sendStatus(attendee, ping) })
	case wire.JoinType:
		return wire.Dispatch(body, wire.ParseJoin, func(parsed wire.Join) { *join = &parsed })
	case wire.ReportType:
		return wire.Dispatch(body, wire.ParseReport, func(report wire.Report) { cell.handleReport(attendee, *join, &report) })
	case wire.DirectiveAckType:
		return wire.Dispatch(body, wire.ParseDirectiveAck, attendee.acknowledgeDirectives)
	case wire.FaultType:
		return wire.Dispatch(body, wire.ParseFault, func(fault wire.Fault) { cell.handleFault(attendee, fault) })
	case wire.TrainPacketType:
		return wire.Dispatch(body, wire.ParseTrainPacket, func(train wire.TrainPacket) { cell.handleTrainPacket(attendee, train) })
	case wire.DemandType:
		return wire.Dispatch(body, wire.ParseDemand, func(demand wire.Demand) { cell.handleDemand(attendee, demand, isNewest) })
	case wire.NackType:
		return wire.Dispatch(body, wire.ParseNack, func(nack wire.Nack) { cell.handleNack(attendee, nack) })
	case wire.ChunkRequestType:
		return wire.Dispatch(body, wire.ParseChunkRequest, func(request wire.ChunkRequest) { cell.rescueChunk(attendee, request.Key, wire.RequestCause) })
	case wire.ParityRequestType:
		return wire.Dispatch(body, wire.ParseParityRequest, func(request wire.ParityRequest) { cell.rescueGroup(attendee, request) })
	case wire.ManifestRequestType:
		return wire.Dispatch(body, wire.ParseManifestRequest, func(request wire.ManifestRequest) { cell.rescueManifests(attendee, request) })
	case wire.ManifestType:
		return cell.handleReturnedManifest(attendee, body)
	case wire.ConsumerListType:
		return wire.Dispatch(body, wire.ParseConsumerList, func(list wire.ConsumerList) { cell.handleConsumerList(attendee, list) })
	case wire.SignalType:
		return wire.Dispatch(body, wire.ParseSignal, func(signal wire.Signal) { cell.relaySignal(attendee, signal) })
	case wire.GoodbyeType:
		attendee.presence.hasLeft = true
		cell.noteGoodbye(attendee)
		cell.removeMember(attendee)
		return nil
	default:
		return wire.ErrUnexpectedType
	}
}

func (cell *Cell) sendStatus(attendee *client, ping wire.Ping) {
	if cell.now.Sub(attendee.lastStatus) < minStatusInterval {
		return
	}
	attendee.lastStatus, attendee.isServerFed = cell.now, ping.IsServerFed
	status := wire.Status{PingTime: ping.SendTime, RegionTime: cell.region.ToRegionTime(cell.now), ClockID: cell.region.ID, Layout: cell.store.Layout}
	status.HasSpareBudget, status.Health = cell.tracker.HasSpareBudget(), cell.assignments.health
	switch {
	case attendee.isRevoked:
		status.Standing = wire.RemovedStanding
	case cell.isDraining:
		status.Standing = wire.DrainingStanding
	case attendee.member != nil:
		status.Standing, status.WaitReason = wire.MemberStanding, cell.tracker.GetWaitReason(attendee.member)
		status.IsSiteCongested = attendee.member.AreRescuesSuspended(cell.now)
	}
	status.IsShort, status.RedialSpread = cell.isShort(), cell.getRedialTime(cell.budget.GetFloorRate())
	status.IsConserving, status.IsGrowing = cell.updateConserving(attendee), cell.tracker.IsGrowthStarved()
	if ping.IsOptional && (status.IsConserving || status.IsGrowing) && status.Standing == wire.MemberStanding {
		cell.sendAssignment(attendee, ping)
		return
	}
	isEssential := cell.budget.GetSpareBytes(cell.now, egress.SeedPriority) <= 0
	if isEssential && !attendee.statusLimiter.ConsumeTokens(cell.now, wire.ShortStatusInterval, wire.ShortStatusInterval/2) {
		return
	}
	if isEssential {
		cell.sender.Flush()
		cell.isSendingEssential, status.IsShort = true, true
		if len(attendee.directives) == 1 && attendee.directives[0].Action == wire.WaitAction {
			peerlink.Send(cell.sender, &attendee.link, attendee.directives[0]) // It ends the requests that the cell cannot pay for.
		}
	}
	cell.sendAssignment(attendee, ping)
	peerlink.Send(cell.sender, &attendee.link, status)
	if cell.keyNotice != 0 {
		peerlink.Send(cell.sender, &attendee.link, cell.keyNotice)
	}
	cell.requestConsumerList(attendee)
	if isEssential {
		cell.sender.Flush()
		cell.isSendingEssential = false
	}
}

func (attendee *client) getMemberTimeout() time.Duration {
	if attendee.member != nil && attendee.member.IsSuppliedOnLAN() {
		return lanMemberTimeout
	}
	return memberTimeout
}

func (cell *Cell) sweepClients() {
	for range (len(cell.clients) + ticksPerSweep - 1) / ticksPerSweep {
		cell.sweepIndex = (cell.sweepIndex + len(cell.clients) - 1) % len(cell.clients)
		attendee := cell.clients[cell.sweepIndex]
		if cell.now.Sub(attendee.link.LastReceive) > clientTimeout {
			cell.removeClient(attendee, true)
		} else if cell.now.Sub(attendee.lastReport) > attendee.getMemberTimeout() {
			cell.removeMember(attendee)
		}
	}
}

func (cell *Cell) removeClient(attendee *client, closesStream bool) {
	cell.sender.Flush()
	cell.debitSentBytes(cell.takeStreamOverhead(attendee))
	cell.removeMember(attendee)
	attendee.granted = 0
	last := cell.clients[len(cell.clients)-1]
	cell.clients[attendee.index], last.index = last, attendee.index
	cell.clients[len(cell.clients)-1] = nil
	cell.clients = cell.clients[:len(cell.clients)-1]
	delete(cell.clientByKey, attendee.link.Session.GetRemoteKey())
	if sessions := slices.DeleteFunc(cell.clientsBySubject[attendee.subject], func(other *client) bool { return other == attendee }); len(sessions) > 0 {
		cell.clientsBySubject[attendee.subject] = sessions
	} else {
		delete(cell.clientsBySubject, attendee.subject)
	}
	if endpoint := attendee.link.Session.GetEndpoint(); endpoint.IsStream && closesStream {
		cell.env.Network.CloseStream(endpoint)
	}
	attendee.link.Session.Close()
}
