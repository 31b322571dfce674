package gateway

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/httpapi"
)

// connectTimeout is the time from an answer to the end of the DTLS handshake.
const connectTimeout = 15 * time.Second

// session is one WHIP or WHEP resource, or without a connection that of a LocalPublisher.
type session struct {
	gateway *Gateway
	id      string
	// token must accompany every later request for the session.
	token       string
	isPublisher bool
	// publisherNumber increases in the order in which the publishers of an Ingest have arrived.
	publisherNumber uint64
	connection      *webrtc.PeerConnection
	claim           addressClaim
	receiveTimes    receiveTimes
	acknowledger    frameAcknowledger
	// isSameOrigin is true if a page of this program has created the session.
	isSameOrigin bool
	// isNACKOnly and omitsCloseNotify are those of the offer.
	isNACKOnly, omitsCloseNotify bool
	// frameSocket, once it is set, replaces connection.
	frameSocket atomic.Pointer[websocket.Conn]
	// connected is closed once media can flow, and closed when the session has ended.
	connected, closed      chan struct{}
	connectOnce, closeOnce sync.Once
}

// openSession registers a session that closes by itself when its connection is lost or is not
// established in time.
func (gateway *Gateway) openSession(request *http.Request, offer *offer, isPublisher bool) (*session, error) {
	opened := &session{
		gateway: gateway, id: rand.Text(), token: httpapi.GetBearerToken(request), isPublisher: isPublisher, isNACKOnly: offer.isNACKOnly,
		omitsCloseNotify: offer.omitsCloseNotify,
		connected:        make(chan struct{}), closed: make(chan struct{}), isSameOrigin: request.Header.Get("Origin") == "http://"+request.Host,
	}
	api, err := opened.buildAPI(gateway.getSessionSettings(request), isPublisher)
	if err != nil {
		return nil, fmt.Errorf("configure WebRTC: %w", err)
	}
	connection, err := api.NewPeerConnection(webrtc.Configuration{Certificates: []webrtc.Certificate{gateway.certificate}, BundlePolicy: webrtc.BundlePolicyMaxBundle})
	if err != nil {
		return nil, fmt.Errorf("create peer connection: %w", err)
	}
	opened.connection = connection
	openTime, connectTimer := time.Now(), time.AfterFunc(connectTimeout, opened.close)
	connection.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if opened.frameSocket.Load() != nil {
			return
		}
		isLost := state == webrtc.PeerConnectionStateDisconnected && !isPublisher
		if isLost || state == webrtc.PeerConnectionStateFailed || state == webrtc.PeerConnectionStateClosed {
			connectTimer.Stop()
			opened.close()
		} else if state == webrtc.PeerConnectionStateConnected {
			connectTimer.Stop()
			opened.connectOnce.Do(func() {
				opened.acknowledger.noteHandshake(time.Since(openTime))
				close(opened.connected)
			})
		}
	})
	gateway.mutex.Lock()
	gateway.sessions[opened.id] = opened
	isClosed := gateway.isClosed
	gateway.mutex.Unlock()
	if isClosed {
		opened.close()
		return nil, &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "the program is shutting down", RetryAfter: time.Second}
	}
	return opened, nil
}

// findSession returns the session with id if token has created it, or an *httpapi.Problem.
func (gateway *Gateway) findSession(id, token string) (*session, error) {
	gateway.mutex.Lock()
	session := gateway.sessions[id]
	gateway.mutex.Unlock()
	if session == nil {
		return nil, httpapi.NewProblem(http.StatusNotFound, "the session does not exist or has ended")
	}
	if subtle.ConstantTimeCompare([]byte(token), []byte(session.token)) != 1 {
		return nil, httpapi.NewProblem(http.StatusUnauthorized, "the bearer token is not the one that created the session")
	}
	return session, nil
}

func (session *session) isConnected() bool {
	if session.connection == nil || session.frameSocket.Load() != nil {
		return !isChannelClosed(session.closed)
	}
	return session.connection.ConnectionState() == webrtc.PeerConnectionStateConnected
}

// close ends the session. It is idempotent.
func (session *session) close() {
	isFirstCall := false
	session.closeOnce.Do(func() {
		isFirstCall = true
		close(session.closed)
	})
	if !isFirstCall || session.connection == nil {
		return
	}
	session.gateway.mutex.Lock()
	delete(session.gateway.sessions, session.id)
	session.gateway.mutex.Unlock()
	session.gateway.addresses.removeSession(session)
	if socket := session.frameSocket.Load(); socket != nil {
		_ = socket.CloseNow() // It fails only if it is closed already.
	}
	if session.omitsCloseNotify {
		_ = session.connection.SCTP().Transport().ICETransport().Stop() // Close stops it again, and reports a failure.
	}
	if err := session.connection.Close(); err != nil {
		session.gateway.config.Logger.Debug("closing a peer connection failed", "error", err)
	}
}

func isChannelClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
