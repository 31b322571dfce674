package session

import (
	"crypto/cipher"
	"errors"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

var (
	// ErrIgnore is returned by Handler.AcceptSession to drop an initiation without a response. The
	// initiator retransmits, and AcceptSession is called again.
	ErrIgnore = errors.New("initiation ignored")
	// ErrDialTimeout is wrapped by the error that Handler.HandleClosed receives if no response arrives.
	ErrDialTimeout = errors.New("no handshake response")
	// ErrNonceExhausted is passed to Handler.HandleClosed after 2^32-1 packets in one direction.
	ErrNonceExhausted = errors.New("session has used all packet counters")
)

// RefusedError is an authenticated refusal by the responder.
type RefusedError struct {
	// Reason is the text of the error that the responder's AcceptSession returned.
	Reason string
}

func (err *RefusedError) Error() string { return "session refused: " + err.Reason }

// VersionError is wrapped with ErrDialTimeout if the responder has stated another ProtocolVersion. That notice is not authenticated.
type VersionError struct{ RemoteVersion uint64 }

func (err *VersionError) Error() string {
	return fmt.Sprintf("its protocol version is %d, expected %d", err.RemoteVersion, ProtocolVersion)
}

// Handler receives a table's events. It must not retain credential or plaintext.
type Handler interface {
	// AcceptSession decides on an initiation. The result owner becomes Session.Owner. An error other
	// than ErrIgnore is a refusal, whose text the initiator receives as a *RefusedError.
	AcceptSession(now clock.Instant, source node.Endpoint, remoteKey [32]byte, credential []byte) (owner any, err error)
	// HandleEstablished is called once per session, before its first HandleMessage.
	HandleEstablished(now clock.Instant, session *Session)
	// HandleMessage delivers each packet at most once, possibly out of order. counter is the value
	// that the sender's Table.Send returned: consecutive from 0.
	HandleMessage(now clock.Instant, session *Session, counter uint32, plaintext []byte)
	// HandleClosed reports a failed dial or ErrNonceExhausted. The session is already closed.
	HandleClosed(now clock.Instant, session *Session, err error)
}

type state uint8

const (
	stateClosed state = iota
	stateDialing
	stateHalfOpen
	stateEstablished
)

// Session is one end of an encrypted link. The fields of the per-packet path come first.
type Session struct {
	// Owner is the caller's state for this session. The table never reads it.
	Owner any

	table                     *Table
	sendCipher, receiveCipher cipher.AEAD
	endpoint                  node.Endpoint
	window                    replayWindow
	localIndex, remoteIndex   uint32
	sendCounter               uint32
	state                     state
	// isEndpointVerified is set once the peer has proved that it receives packets at endpoint.
	isEndpointVerified bool
	// pathGeneration counts verified endpoints, so that an earlier path proof cannot be replayed.
	pathGeneration uint16

	remoteKey          [32]byte
	handshakeRoundTrip time.Duration
	// initiationID is the session's key in Table.initiations; 0 on the initiator.
	initiationID uint64
	// dial is set on the initiator until key confirmation ends.
	dial *dial
}

// GetEndpoint returns the peer's address. It follows an address change after one round trip.
func (session *Session) GetEndpoint() node.Endpoint { return session.endpoint }

// GetRemoteKey returns the peer's static public key.
func (session *Session) GetRemoteKey() [32]byte { return session.remoteKey }

// IsEstablished reports whether the handshake is complete and the session is not closed.
func (session *Session) IsEstablished() bool { return session.state == stateEstablished }

// GetHandshakeRoundTrip returns the round-trip time of the handshake. On the responder it is an
// upper bound, because it includes retransmissions.
func (session *Session) GetHandshakeRoundTrip() time.Duration { return session.handshakeRoundTrip }

// GetPacketFormat returns MaxPlaintextBytes, and the bytes that IPv4, UDP and the session add to a plaintext.
func (*Session) GetPacketFormat() (maxPlaintextBytes, overheadBytes int) {
	return MaxPlaintextBytes, 28 + OverheadBytes
}

// Send is Table.Send, which treats all packets alike.
func (session *Session) Send(plaintext []byte, _ bool) (counter uint32) {
	return session.table.Send(session, plaintext)
}

// Close is Table.Close.
func (session *Session) Close() { session.table.Close(session) }
