package session

import (
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

const (
	// halfOpenTimeout is how long a response is kept. Half of it covers all of the initiator's key
	// confirmations.
	halfOpenTimeout = 5 * time.Second
	// maxResponses bounds the cached responses at about 10 MB, above what the rate limits admit in
	// one halfOpenTimeout.
	maxResponses = 16384
	// echoBytes of the initiator's ephemeral key are repeated in a cookie or a version mismatch.
	echoBytes = 8
)

// response is the cached answer to one initiation, which makes retransmissions idempotent.
type response struct {
	timer timer
	// session is nil for a refusal.
	session   *Session
	message   []byte
	startTime clock.Instant
	// hasOtherDestination is set once message was sent to an address other than session.endpoint.
	hasOtherDestination bool
}

// initiation is a parsed initiation packet. message aliases the packet.
type initiation struct {
	source           node.Endpoint
	index, timestamp uint32
	cookie           uint64
	message          []byte
	// isChargedToHost is set by admitInitiation.
	isChargedToHost bool
}

func (table *Table) handleInitiation(now clock.Instant, source node.Endpoint, packet []byte) {
	if len(packet) < minInitiationBytes {
		table.counters.Malformed++
		return
	}
	reader := binenc.NewReader(packet[2:])
	request := initiation{source: source, index: reader.ReadUint32(), timestamp: reader.ReadUint32(), cookie: reader.ReadUint64(), message: reader.ReadRest()}
	if packet[1] != ProtocolVersion {
		table.counters.WrongVersion++
		table.sendRetryNotice(typeVersionMismatch, &request, ProtocolVersion)
		return
	}
	id := table.computeMAC(packet[:6], request.message) | 1
	answer, isKnown := table.initiations[id]
	switch {
	case !isKnown:
		if !table.admitInitiation(now, &request) {
			return
		}
		if answer = table.buildResponse(now, &request); answer == nil {
			return
		}
		table.cacheResponse(now, id, answer)
	case answer == nil || answer.session != nil && answer.session.state != stateHalfOpen:
		table.counters.Replayed++
		return
	case answer.timer.deadline.Sub(now) < halfOpenTimeout/2:
		// The initiator needs time to confirm. An extension counts against the rate limits, or repeats
		// could keep the cache full.
		if !table.admitInitiation(now, &request) {
			return
		}
		table.timers.setTimer(&answer.timer, now.Add(halfOpenTimeout))
	}
	table.sendResponse(&request, answer)
}

// buildResponse runs the responder's handshake. It returns nil if the initiation gets no answer.
func (table *Table) buildResponse(now clock.Instant, request *initiation) *response {
	handshake := table.newHandshake(request.index, nil, table.env.Entropy)
	payload, _, _, err := handshake.ReadMessage(nil, request.message)
	if err != nil {
		table.counters.FailedAuthentication++
		return nil
	}
	reader := binenc.NewReader(payload)
	credential := reader.ReadPrefixedBytes()
	if reader.GetError() != nil {
		table.counters.Malformed++
		return nil
	}
	remoteKey := [32]byte(handshake.PeerStatic())
	owner, refusal := table.handler.AcceptSession(now, request.source, remoteKey, credential)
	answer := &response{startTime: now}
	switch {
	case errors.Is(refusal, ErrIgnore), table.slots.isFull():
		table.counters.Ignored++
		return nil
	case refusal != nil:
		table.counters.Refused++
		reason := refusal.Error()
		reason = reason[:min(len(reason), initiationHeaderBytes+len(request.message)-responseOverheadBytes)]
		payload = append([]byte{statusRefused}, strings.ToValidUTF8(reason, "")...)
	default:
		table.counters.Accepted++
		table.chargeSubject(now, request, owner)
		answer.session = &Session{
			Owner: owner, table: table, endpoint: request.source, remoteIndex: request.index | indexFlag, state: stateHalfOpen, remoteKey: remoteKey,
		}
		table.slots.addSession(answer.session, table.env.Random)
		payload = appendHeader(nil, statusAccepted, answer.session.localIndex)
		if requestBytes := initiationHeaderBytes + len(request.message); !table.config.IsServer && requestBytes > minInitiationBytes {
			payload = append(payload, make([]byte, requestBytes-responseOverheadBytes+1-len(payload))...)
		}
	}
	message, receive, send, err := handshake.WriteMessage(nil, payload)
	if err != nil {
		panic(err) // ReadMessage has validated both remote keys, so only the entropy source can fail.
	}
	if answer.message = message; answer.session != nil {
		table.installKeys(answer.session, send, receive)
	}
	return answer
}

func (table *Table) cacheResponse(now clock.Instant, id uint64, answer *response) {
	table.initiations[id] = answer
	table.responseCount++
	session := answer.session
	if session != nil {
		session.initiationID = id
	}
	answer.timer.callback = func(clock.Instant) {
		table.responseCount--
		if session != nil && session.state == stateHalfOpen {
			table.counters.HalfOpenExpired++
			table.Close(session)
		}
		if session != nil && session.state == stateEstablished {
			table.initiations[id] = nil
		} else {
			delete(table.initiations, id)
		}
	}
	table.timers.setTimer(&answer.timer, now.Add(halfOpenTimeout))
}

func (table *Table) sendResponse(request *initiation, answer *response) {
	var pathToken uint64
	if session := answer.session; session != nil {
		pathToken = table.computePathToken(session, request.source)
		answer.hasOtherDestination = answer.hasOtherDestination || request.source != session.endpoint
	}
	packet := appendHeader(make([]byte, 0, responseHeaderBytes+len(answer.message)), typeResponse, request.index)
	packet = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(packet, request.timestamp), pathToken)
	table.network.SendPacket(request.source, append(packet, answer.message...))
}

func (table *Table) sendRetryNotice(packetType byte, request *initiation, value uint64) {
	packet := append(appendHeader(table.macBuffer[:0], packetType, request.index), request.message[:echoBytes]...)
	table.network.SendPacket(request.source, binary.BigEndian.AppendUint64(packet, value))
}

// completeAccept establishes a half-open session whose initiator has confirmed the keys.
func (table *Table) completeAccept(now clock.Instant, session *Session) {
	session.handshakeRoundTrip = now.Sub(table.initiations[session.initiationID].startTime)
	table.stopPunches(session.remoteKey)
	table.establishSession(now, session)
}
