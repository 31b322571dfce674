package gateway

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/coder/websocket"
	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
)

const (
	// frameHeaderBytes holds an SSRC and an RTP timestamp.
	frameHeaderBytes = 8
	// maxFrameMessageBytes exceeds an uncompressed 1080p picture.
	maxFrameMessageBytes = 8 << 20
)

// MountFrameSocket serves, below each session of the endpoint at path, a WebSocket on which a page continues that session with
// whole frames. Firefox connects no WebRTC session to a loopback address, so its packets end with the network.
func (ingest *Ingest) MountFrameSocket(mux *http.ServeMux, path string) {
	mux.Handle("GET "+path+"/{session}/frames", httpapi.HandlerFunc(ingest.serveFrameSocket))
}

func (ingest *Ingest) serveFrameSocket(writer http.ResponseWriter, request *http.Request) error {
	// The subprotocol is the only header of a WebSocket request that a page can set.
	token := request.Header.Get("Sec-WebSocket-Protocol")
	session, err := ingest.gateway.findSession(request.PathValue("session"), token)
	if err != nil {
		return err
	}
	if !session.isPublisher {
		return httpapi.NewProblem(http.StatusConflict, "the session is a viewer's, expected a publisher's")
	}
	// After an error, Accept has written the response.
	if socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{token}}); err == nil {
		if session.frameSocket.CompareAndSwap(nil, socket) && !isChannelClosed(session.closed) {
			ingest.readFrames(request.Context(), session, socket)
		}
		_ = socket.CloseNow() // It fails only if it is closed already.
	}
	return nil
}

// readFrames ends session when socket has ended.
func (ingest *Ingest) readFrames(ctx context.Context, session *session, socket *websocket.Conn) {
	defer session.close()
	socket.SetReadLimit(maxFrameMessageBytes)
	for {
		_, message, err := socket.Read(ctx)
		if err != nil {
			return
		}
		ingest.callReceiver(session, func(now clock.Instant) error {
			if len(message) < frameHeaderBytes {
				return fmt.Errorf("a frame message has %d bytes, expected at least %d", len(message), frameHeaderBytes)
			}
			return ingest.receiver.HandleFrame(now, binary.BigEndian.Uint32(message), binary.BigEndian.Uint32(message[4:]), message[frameHeaderBytes:])
		})
	}
}

// sendFeedback sends packet to the publisher. A frame socket gets only key frame requests. A failed connection closes the session.
func (session *session) sendFeedback(packet rtcp.Packet) {
	if _, isNACK := packet.(*rtcp.TransportLayerNack); session.connection == nil || session.isNACKOnly && !isNACK {
		return
	}
	if socket := session.frameSocket.Load(); socket == nil {
		_ = session.connection.WriteRTCP([]rtcp.Packet{packet})
	} else if _, isRequest := packet.(*rtcp.PictureLossIndication); isRequest {
		ctx, cancel := context.WithTimeout(context.Background(), failedTimeout)
		defer cancel()
		_ = socket.Write(ctx, websocket.MessageBinary, nil)
	}
}
