package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math"
	"net/netip"
	"sync"

	"github.com/flynn/noise"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
)

// Config is the identity and the callbacks of a Table.
type Config struct {
	Keypair suite.Keypair
	Handler Handler
	// IsServer makes the table answer probes, and raises its handshake rate limits.
	IsServer bool
	// HandleProbeReply receives this node's address as server observed it. It may be nil.
	HandleProbeReply func(now clock.Instant, server node.Endpoint, observed netip.AddrPort, hint ProbeHint)
	// GetProbeHint returns the hint for a server's reply to source. It may be nil.
	GetProbeHint func(source netip.AddrPort) ProbeHint
}

// Counters holds a table's totals since its creation.
type Counters struct {
	// Received packets that were dropped, by cause.
	Malformed, UnknownSession, FailedAuthentication, Replayed, WrongVersion uint64
	// Initiations by outcome. Overloaded counts those dropped by a rate or capacity limit.
	Accepted, Refused, Ignored, CookieChallenges, Overloaded uint64
	// HalfOpenExpired counts accepted initiations whose keys were never confirmed.
	HalfOpenExpired uint64
	// AddressChanges counts verified changes of a session's endpoint.
	AddressChanges uint64
	// DroppedSends counts Send calls on a session that was not established or not verified.
	DroppedSends uint64
}

// GetRejectedPacketCount returns the received packets that were dropped, for any cause.
func (counters *Counters) GetRejectedPacketCount() uint64 {
	return counters.Malformed + counters.UnknownSession + counters.FailedAuthentication + counters.Replayed + counters.WrongVersion
}

// Table holds all sessions of one UDP port. It can dial and accept at the same time.
type Table struct {
	network node.Network
	handler Handler
	slots   slotTable
	// nonce is scratch space. A local array would escape through cipher.AEAD and be allocated.
	nonce  [12]byte
	timers timerQueue

	env        node.Environment
	config     Config
	noiseSuite noise.CipherSuite
	// mac is keyed with a secret of this table. It computes cookies, path tokens and probe tokens.
	mac       hash.Hash
	macBuffer [64]byte
	// lastEstablishedTime is a past instant for the timer that Send sets; Send has no time parameter.
	lastEstablishedTime clock.Instant

	dials   []*dial
	punches []*punch
	// initiations has the ID of every initiation of a live session or of the last halfOpenTimeout.
	// The value is nil once the response is no longer needed.
	initiations   map[uint64]*response
	responseCount int
	limiter       handshakeLimiter
	probeCount    uint32
	counters      Counters
}

// NewTable returns a table without sessions.
func NewTable(env node.Environment, config Config) *Table {
	secret := readSecret(env.Entropy)
	return &Table{
		network:     env.Network,
		handler:     config.Handler,
		timers:      timerQueue{nextDeadline: clock.Never},
		env:         env,
		config:      config,
		noiseSuite:  env.Suite.GetNoiseSuite(),
		mac:         hmac.New(sha256.New, secret[:]),
		initiations: map[uint64]*response{},
		limiter:     newHandshakeLimiter(config.IsServer),
	}
}

// GetCounters returns a copy of the table's counters.
func (table *Table) GetCounters() Counters { return table.counters }

// GetStreamState returns the state of the connection to endpoint. It is node.StreamOpen for an endpoint that needs none.
func (table *Table) GetStreamState(endpoint node.Endpoint) node.StreamState {
	if !endpoint.IsStream || table.env.GetStreamState == nil {
		return node.StreamOpen
	}
	return table.env.GetStreamState(endpoint)
}

// GetNextDeadline implements node.Machine.
func (table *Table) GetNextDeadline() clock.Instant { return table.timers.nextDeadline }

// HandleTimeout implements node.Machine.
func (table *Table) HandleTimeout(now clock.Instant) { table.timers.runExpiredTimers(now) }

// HandlePacket implements node.Machine. It decrypts packet in place.
func (table *Table) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {
	if len(packet) >= OverheadBytes && len(packet) <= node.MaxPacketBytes && packet[0]&transportFlag != 0 {
		table.handleTransport(now, source, packet)
		return
	}
	if len(packet) == 0 || len(packet) > node.MaxPacketBytes {
		table.counters.Malformed++
		return
	}
	reader := binenc.NewReader(packet[1:])
	switch packet[0] {
	case typeInitiation:
		table.handleInitiation(now, source, packet)
	case typeResponse:
		table.handleResponse(now, source, &reader)
	case typeCookie, typeVersionMismatch:
		table.handleRetryNotice(now, source, packet[0], &reader)
	case typePathChallenge:
		table.handlePathChallenge(&reader)
	case typePathProof:
		table.handlePathProof(now, source, packet)
	case typePunch:
		table.handlePunch(now, source, &reader)
	case typeProbe:
		table.handleProbe(source, packet)
	case typeProbeReply:
		table.handleProbeReply(now, source, &reader)
	default:
		table.counters.Malformed++
	}
}

// checkFullyRead reports whether reader consumed exactly its packet, and counts the packet if not.
func (table *Table) checkFullyRead(reader *binenc.Reader) bool {
	if reader.GetError() != nil || reader.GetRemainingBytes() != 0 {
		table.counters.Malformed++
		return false
	}
	return true
}

func (table *Table) handleTransport(now clock.Instant, source node.Endpoint, packet []byte) {
	session := table.slots.findSession(binary.BigEndian.Uint32(packet))
	if session == nil || session.receiveCipher == nil {
		table.counters.UnknownSession++
		return
	}
	counter := binary.BigEndian.Uint32(packet[4:])
	header, body := packet[:transportHeaderBytes], packet[transportHeaderBytes:]
	plaintext, err := session.receiveCipher.Open(body[:0], table.buildNonce(transportNonce, uint64(counter)), body, header)
	if err != nil {
		table.counters.FailedAuthentication++
		return
	}
	if !session.window.recordCounter(counter) {
		table.counters.Replayed++
		return
	}
	if session.state != stateEstablished || !session.isEndpointVerified || source != session.endpoint {
		table.handleUnverifiedSource(now, source, session, counter)
		if session.state != stateEstablished {
			return
		}
	}
	table.handler.HandleMessage(now, session, counter, plaintext)
}

// packetPool shares send buffers among tables, so that a process with thousands of tables builds
// its packets in memory that is already cached.
var packetPool = sync.Pool{New: func() any { return new([node.MaxPacketBytes]byte) }}

// Send encrypts and sends plaintext, which has at most MaxPlaintextBytes, and returns the packet's
// counter. If session is not established it sends nothing.
func (table *Table) Send(session *Session, plaintext []byte) (counter uint32) {
	if len(plaintext) > MaxPlaintextBytes {
		panic(fmt.Sprintf("send: plaintext is %d bytes, expected at most %d", len(plaintext), MaxPlaintextBytes))
	}
	counter = session.sendCounter
	if session.state != stateEstablished {
		table.counters.DroppedSends++
		return counter
	}
	if counter == math.MaxUint32 {
		table.closeWithDeferredError(table.lastEstablishedTime, session, ErrNonceExhausted)
		return counter
	}
	session.sendCounter++
	if !session.isEndpointVerified {
		table.counters.DroppedSends++ // To the caller this is packet loss, so it consumes a counter.
		return counter
	}
	buffer, _ := packetPool.Get().(*[node.MaxPacketBytes]byte)
	header := buffer[:transportHeaderBytes]
	binary.BigEndian.PutUint32(header, session.remoteIndex)
	binary.BigEndian.PutUint32(header[4:], counter)
	body := session.sendCipher.Seal(buffer[transportHeaderBytes:transportHeaderBytes], table.buildNonce(transportNonce, uint64(counter)), plaintext, header)
	table.network.SendPacket(session.endpoint, buffer[:transportHeaderBytes+len(body)])
	packetPool.Put(buffer)
	return counter
}

// Close releases session, or cancels its dial. It sends nothing, calls no handler and is idempotent.
func (table *Table) Close(session *Session) {
	if session.dial != nil {
		table.removeDial(session.dial)
	}
	if session.state == stateClosed {
		return
	}
	table.slots.removeSession(session)
	session.state, session.sendCipher, session.receiveCipher = stateClosed, nil, nil
	if table.initiations[session.initiationID] == nil {
		delete(table.initiations, session.initiationID)
	}
}

// closeWithDeferredError closes session and reports err from the next HandleTimeout, so that a
// handler is never called from inside Send or Dial. A Close in between cancels the report.
func (table *Table) closeWithDeferredError(now clock.Instant, session *Session, err error) {
	table.Close(session)
	session.dial = &dial{session: session}
	session.dial.timer.callback = func(now clock.Instant) { table.closeWithError(now, session, err) }
	table.timers.setTimer(&session.dial.timer, now)
}

func (table *Table) closeWithError(now clock.Instant, session *Session, err error) {
	table.Close(session)
	table.handler.HandleClosed(now, session, err)
}

// The first four bytes of a nonce. Transport nonces have the format of Noise's AESGCM cipher.
const (
	transportNonce uint32 = iota
	pathProofNonce
)

// buildNonce returns a slice that is valid until the next call.
func (table *Table) buildNonce(domain uint32, value uint64) []byte {
	binary.BigEndian.PutUint32(table.nonce[:], domain)
	binary.BigEndian.PutUint64(table.nonce[4:], value)
	return table.nonce[:]
}

// computeToken returns a value that only this table can compute. packetType separates the uses.
func (table *Table) computeToken(packetType byte, endpoint node.Endpoint, value uint64) uint64 {
	input := binary.BigEndian.AppendUint64(append(table.macBuffer[:0], packetType), value)
	return table.computeMAC(binenc.AppendBool(appendAddress(input, endpoint.Address), endpoint.IsStream))
}

// computeMAC returns 64 bits of the HMAC of the concatenated parts.
func (table *Table) computeMAC(parts ...[]byte) uint64 {
	table.mac.Reset()
	for _, part := range parts {
		table.mac.Write(part)
	}
	return binary.BigEndian.Uint64(table.mac.Sum(table.macBuffer[:0]))
}
