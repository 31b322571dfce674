package studio

import (
	"bufio"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"

	"example.com/meshrelay/internal/driver/connlimit"
)

func (server *Server) listenRTMP(ctx context.Context) error {
	listener, err := connlimit.GetProcessLimiter().Listen(ctx, server.RTMP.String())
	if err != nil {
		return fmt.Errorf("open RTMP listener: %w", err)
	}
	server.RTMP, err = netip.ParseAddrPort(listener.Addr().String())
	closeWhenDone(ctx, listener)
	server.tasks.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				server.logListenerError(ctx, "RTMP", err)
				return
			}
			server.tasks.Go(func() { server.serveRTMP(connlimit.NewContext(ctx, connection), connection) })
		}
	})
	return err
}

func (server *Server) serveRTMP(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeWhenDone(ctx, connection)
	extendDeadline := func(timeout time.Duration) { _ = connection.SetDeadline(time.Now().Add(timeout)) } // After an error, the read fails too.
	extendDeadline(handshakeTimeout)
	input, session := bufio.NewReader(connection), &gortmplib.ServerConn{}
	messages := &rtmpReader{chunks: newChunkReader(input), session: session}
	session.RW = struct {
		io.Reader
		io.Writer
	}{io.MultiReader(io.LimitReader(input, clientHandshakeBytes), &commandStream{messages: messages}), connection}
	if err := server.authenticateRTMP(session); err != nil {
		server.Logger.Warn("RTMP connection refused", "address", connection.RemoteAddr(), "reason", err)
		return
	}
	connlimit.ProtectRequest(ctx)
	server.publishStream(ctx, "flv", session.URL.Query(), connection, func(_ context.Context, handlePacket func(inputPacket, time.Duration) error) error {
		for {
			extendDeadline(idleTimeout)
			packet, err := messages.readPacket()
			if isDisconnection(err) {
				return nil
			}
			if err == nil && packet.payload != nil {
				err = handlePacket(packet, 0)
			}
			if err != nil {
				return err
			}
		}
	})
}

// rtmpReader reads a client's messages, and answers its control messages through session.
type rtmpReader struct {
	chunks  *chunkReader
	session *gortmplib.ServerConn
	// The client expects an acknowledgement after each windowBytes, unless that is 0.
	windowBytes, acknowledgedBytes uint32
}

func (reader *rtmpReader) readMessage() (rtmpMessage, error) {
	received, err := reader.chunks.readMessage()
	switch body := received.body; {
	case err != nil:
	case received.messageType == windowSizeType && len(body) >= 4:
		reader.windowBytes = binary.BigEndian.Uint32(body)
	case received.messageType == userControlType && len(body) >= 6 && message.UserControlType(binary.BigEndian.Uint16(body)) == message.UserControlTypePingRequest:
		err = reader.session.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
	case reader.windowBytes != 0 && reader.chunks.receivedBytes-reader.acknowledgedBytes >= reader.windowBytes:
		reader.acknowledgedBytes = reader.chunks.receivedBytes
		err = reader.session.Write(&message.Acknowledge{Value: reader.acknowledgedBytes})
	}
	return received, err
}

// readPacket reads one message. The packet's payload is nil if that has no media.
func (reader *rtmpReader) readPacket() (packet inputPacket, err error) {
	received, err := reader.readMessage()
	switch {
	case err != nil:
	case received.messageType == audioTagType:
		packet, err = parseAudioTag(received.body)
	case received.messageType == videoTagType:
		packet, err = parseVideoTag(received.body)
	case received.messageType == aggregateType:
		err = errors.New("it has aggregate messages: turn them off in the sender")
	}
	packet.decodingTime = time.Duration(received.timestamp) * time.Millisecond
	return packet, err
}

func isDisconnection(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

func (server *Server) authenticateRTMP(session *gortmplib.ServerConn) error {
	if err := session.Initialize(); err != nil {
		return err
	}
	if err := session.AcceptConn(); err != nil {
		return err
	}
	if !session.Publish || subtle.ConstantTimeCompare([]byte(path.Base(session.URL.Path)), []byte(server.StreamKey)) != 1 {
		return errors.Join(errors.New("the stream key is wrong, or the client does not publish"), session.RejectAction())
	}
	return session.AcceptAction()
}
