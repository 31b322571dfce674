package session

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/flynn/noise"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

const (
	// DefaultDialTimeout applies if DialRequest.Timeout is 0.
	DefaultDialTimeout = 5 * time.Second
	// A response from a less preferred endpoint is held for its round trip plus
	// preferenceMargin, at most maxPreferenceDelay, while the preferred endpoints are tried again.
	preferenceMargin   = 5 * time.Millisecond
	maxPreferenceDelay = 100 * time.Millisecond
	// minStreamRetryInterval starts once a TCP connection is open, which is checked every streamPollInterval. TCP loses nothing, so
	// a repetition helps only if the server has ignored the initiation. Each costs it an acknowledgment and an answer.
	minStreamRetryInterval, streamPollInterval = 400 * time.Millisecond, 100 * time.Millisecond
	// maxImmediateRetries bounds the transmissions that unauthenticated packets trigger in one dial.
	maxImmediateRetries = 8
	// maxInvalidResponses bounds the key agreements that forged responses cause in one dial.
	maxInvalidResponses = 16
	// maxConfirmations bounds the key confirmations for a responder that sends nothing.
	maxConfirmations = 6
)

// DialRequest describes the peer of Table.Dial, which retains none of its slices.
type DialRequest struct {
	RemoteKey [32]byte
	// Endpoints are tried at once. If several answer, the earliest in the list is used.
	Endpoints []node.Endpoint
	// Credential is passed to the responder's AcceptSession. It has at most MaxCredentialBytes.
	Credential []byte
	Timeout    time.Duration
	// PaddedBytes is the least length of the initiation, and of the response of a peer that is no server. So a path that
	// drops such packets gets no session. It is at most node.MaxPacketBytes.
	PaddedBytes int
	// Owner becomes Session.Owner.
	Owner any
}

type candidate struct {
	endpoint node.Endpoint
	cookie   uint64
}

// dial is the initiator's handshake state. Its timer retransmits the initiation, then ends the
// preference delay, then retransmits the key confirmation.
type dial struct {
	timer              timer
	session            *Session
	candidates         []candidate
	startTime, endTime clock.Instant
	transmissionCount  int
	immediateCount     int
	invalidCount       int
	punchID            uint64
	// isQueued is true while the last initiation waits for its TCP connection to open.
	isQueued bool
	// remoteVersion is the version in an unauthenticated mismatch notice, or 0.
	remoteVersion uint64

	ephemeralKey     [32]byte
	payload, message []byte
	handshake        *noise.HandshakeState

	// response is the authenticated Noise response. rank is the index of the most preferred candidate
	// that sent it, and pathToken came with it.
	response  []byte
	rank      int
	pathToken uint64
}

// Dial starts a handshake. Unless the caller closes the session first, exactly one of
// Handler.HandleEstablished and Handler.HandleClosed follows, never from inside Dial.
func (table *Table) Dial(now clock.Instant, request DialRequest) *Session {
	session := &Session{Owner: request.Owner, table: table, remoteKey: request.RemoteKey}
	if err := table.startDial(now, session, request); err != nil {
		table.closeWithDeferredError(now, session, err)
	}
	return session
}

func (table *Table) startDial(now clock.Instant, session *Session, request DialRequest) error {
	switch {
	case len(request.Endpoints) == 0:
		return fmt.Errorf("dial remote key %x: endpoint count is 0, expected at least 1", request.RemoteKey)
	case len(request.Credential) > MaxCredentialBytes:
		return fmt.Errorf("dial: credential is %d bytes, expected at most %d", len(request.Credential), MaxCredentialBytes)
	case table.slots.isFull():
		return fmt.Errorf("dial: table is at its capacity of %d sessions", MaxSessions)
	}
	payload := binenc.AppendPrefixedBytes(nil, request.Credential)
	attempt := &dial{
		session:      session,
		startTime:    now,
		endTime:      now.Add(cmp.Or(request.Timeout, DefaultDialTimeout)),
		punchID:      computePunchID(table.config.Keypair.Public, request.RemoteKey),
		ephemeralKey: readSecret(table.env.Entropy),
		payload:      append(payload, make([]byte, max(0, max(minInitiationBytes, request.PaddedBytes)-initiationOverheadBytes-len(payload)))...),
	}
	for _, endpoint := range request.Endpoints {
		if attempt.findCandidate(endpoint) < 0 {
			attempt.candidates = append(attempt.candidates, candidate{endpoint: endpoint})
		}
	}
	attempt.timer.callback = func(now clock.Instant) { table.handleDialTimer(now, attempt) }
	session.state, session.endpoint, session.dial = stateDialing, request.Endpoints[0], attempt
	table.slots.addSession(session, table.env.Random)
	table.dials = append(table.dials, attempt)
	if err := table.writeInitiation(attempt); err != nil {
		return err
	}
	table.transmitInitiation(now, attempt)
	return nil
}

func (attempt *dial) findCandidate(endpoint node.Endpoint) int {
	return slices.IndexFunc(attempt.candidates, func(entry candidate) bool { return entry.endpoint == endpoint })
}

// getTimestamp returns the microseconds since the dial started, modulo 2^32.
func (attempt *dial) getTimestamp(now clock.Instant) uint32 {
	return uint32(now.Sub(attempt.startTime) / time.Microsecond)
}

func (table *Table) removeDial(attempt *dial) {
	table.timers.cancelTimer(&attempt.timer)
	table.dials = slices.DeleteFunc(table.dials, func(entry *dial) bool { return entry == attempt })
	attempt.session.dial = nil
}

func (table *Table) handleDialTimer(now clock.Instant, attempt *dial) {
	switch session := attempt.session; {
	case session.state == stateEstablished:
		table.transmitConfirmation(now, attempt)
	case attempt.response != nil:
		table.completeDial(now, attempt)
	case now < attempt.endTime:
		table.transmitInitiation(now, attempt)
	case attempt.remoteVersion != 0:
		table.closeWithError(now, session, fmt.Errorf("%w from %v: %w", ErrDialTimeout, session.endpoint.Address, &VersionError{attempt.remoteVersion}))
	default:
		table.closeWithError(now, session, fmt.Errorf("%w from %v within %v", ErrDialTimeout, session.endpoint.Address, attempt.endTime.Sub(attempt.startTime)))
	}
}

func (table *Table) transmitInitiation(now clock.Instant, attempt *dial) {
	if !attempt.isQueued {
		table.sendInitiations(now, attempt, attempt.candidates)
		attempt.transmissionCount++
	}
	deadline, endpoint := table.getRetryDeadline(now, attempt.transmissionCount), attempt.candidates[0].endpoint
	if attempt.isQueued = table.GetStreamState(endpoint) == node.StreamConnecting; attempt.isQueued {
		deadline = now.Add(streamPollInterval)
	} else if endpoint.IsStream {
		deadline = max(deadline, now.Add(minStreamRetryInterval))
	}
	table.timers.setTimer(&attempt.timer, min(deadline, attempt.endTime))
}

func (table *Table) sendInitiations(now clock.Instant, attempt *dial, candidates []candidate) {
	packet := make([]byte, 0, initiationHeaderBytes+len(attempt.message))
	for _, target := range candidates {
		packet = binary.BigEndian.AppendUint32(append(packet[:0], typeInitiation, ProtocolVersion), attempt.session.localIndex)
		packet = binary.BigEndian.AppendUint32(packet, attempt.getTimestamp(now))
		packet = binary.BigEndian.AppendUint64(packet, target.cookie)
		table.network.SendPacket(target.endpoint, append(packet, attempt.message...))
	}
}

func (table *Table) retryImmediately(now clock.Instant, attempt *dial, rank int) {
	if attempt.immediateCount < maxImmediateRetries {
		attempt.immediateCount++
		table.sendInitiations(now, attempt, attempt.candidates[rank:rank+1])
	}
}

// findDial returns the unfinished dial of the session at index and the rank of source among its
// candidates, or nil.
func (table *Table) findDial(index uint32, source node.Endpoint) (attempt *dial, rank int) {
	session := table.slots.findSession(index)
	if session != nil && session.state == stateEstablished {
		return nil, 0 // On a long path, the responses to retransmissions arrive after the first.
	}
	if session != nil && session.state == stateDialing {
		if rank = session.dial.findCandidate(source); rank >= 0 {
			return session.dial, rank
		}
	}
	table.counters.UnknownSession++
	return nil, 0
}

// handleRetryNotice processes a cookie or a version mismatch. Neither is authenticated, so neither
// ends the dial; the echoed prefix of the ephemeral key excludes senders that are not on the path.
func (table *Table) handleRetryNotice(now clock.Instant, source node.Endpoint, packetType byte, reader *binenc.Reader) {
	index, echo, value := reader.ReadUint32(), reader.ReadBytes(echoBytes), reader.ReadUint64()
	if !table.checkFullyRead(reader) {
		return
	}
	switch attempt, rank := table.findDial(index, source); {
	case attempt == nil:
	case !bytes.HasPrefix(attempt.message, echo):
		table.counters.FailedAuthentication++
	case packetType == typeVersionMismatch:
		table.counters.WrongVersion++
		attempt.remoteVersion = value
	case attempt.candidates[rank].cookie != value:
		attempt.candidates[rank].cookie = value
		table.retryImmediately(now, attempt, rank)
	}
}

func (table *Table) handleResponse(now clock.Instant, source node.Endpoint, reader *binenc.Reader) {
	index, timestamp, pathToken, message := reader.ReadUint32(), reader.ReadUint32(), reader.ReadUint64(), reader.ReadRest()
	if !table.checkFullyRead(reader) {
		return
	}
	attempt, rank := table.findDial(index, source)
	if attempt == nil {
		return
	}
	isFirst := attempt.response == nil
	if isFirst && !table.readResponse(now, attempt, message) {
		return
	}
	if !isFirst && (rank >= attempt.rank || !bytes.Equal(message, attempt.response)) {
		return
	}
	roundTrip := min(time.Duration(attempt.getTimestamp(now)-timestamp)*time.Microsecond, now.Sub(attempt.startTime))
	attempt.rank, attempt.pathToken = rank, pathToken
	attempt.session.endpoint, attempt.session.handshakeRoundTrip = source, roundTrip
	if rank == 0 || attempt.candidates[0].endpoint.Address.Addr() == source.Address.Addr() && !source.IsStream {
		table.completeDial(now, attempt)
	} else if isFirst {
		table.sendInitiations(now, attempt, attempt.candidates[:rank])
		table.timers.setTimer(&attempt.timer, now.Add(min(roundTrip+preferenceMargin, maxPreferenceDelay)))
	}
}

// readResponse reports whether message is an authentic acceptance, and installs its keys.
func (table *Table) readResponse(now clock.Instant, attempt *dial, message []byte) bool {
	session := attempt.session
	payload, send, receive, err := attempt.handshake.ReadMessage(nil, message)
	if err != nil {
		table.counters.FailedAuthentication++
		// noise.HandshakeState does not roll back after a Diffie-Hellman error, so it is rebuilt.
		if attempt.invalidCount++; attempt.invalidCount == maxInvalidResponses {
			table.closeWithError(now, session, fmt.Errorf("%d handshake responses from %v failed authentication", attempt.invalidCount, session.endpoint.Address))
		} else if err := table.writeInitiation(attempt); err != nil {
			table.closeWithError(now, session, err)
		}
		return false
	}
	reader := binenc.NewReader(payload)
	if reader.ReadUint8() != statusAccepted {
		table.closeWithError(now, session, &RefusedError{Reason: string(reader.ReadRest())})
		return false
	}
	session.remoteIndex = reader.ReadUint32() | indexFlag
	reader.ReadRest() // Padding.
	if !table.checkFullyRead(&reader) {
		table.closeWithError(now, session, fmt.Errorf("read handshake response: payload is %d bytes, expected at least 5", len(payload)))
		return false
	}
	table.installKeys(session, send, receive)
	attempt.response = bytes.Clone(message)
	return true
}

func (table *Table) completeDial(now clock.Instant, attempt *dial) {
	attempt.handshake, attempt.ephemeralKey, attempt.transmissionCount = nil, [32]byte{}, 0
	attempt.session.isEndpointVerified = true
	table.transmitConfirmation(now, attempt)
	table.establishSession(now, attempt.session)
}

// transmitConfirmation proves the keys and the address to the responder, until it sends a packet. TCP loses no proof.
func (table *Table) transmitConfirmation(now clock.Instant, attempt *dial) {
	session := attempt.session
	if session.window.end != 0 || attempt.transmissionCount == maxConfirmations || attempt.transmissionCount > 0 && session.endpoint.IsStream {
		table.removeDial(attempt)
		return
	}
	table.sendPathProof(session, attempt.pathToken)
	attempt.transmissionCount++
	table.timers.setTimer(&attempt.timer, table.getRetryDeadline(now, attempt.transmissionCount))
}
