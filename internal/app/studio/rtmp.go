package studio

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path"
	"time"

	"github.com/bluenviron/gortmplib"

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
	extendDeadline := func() { _ = connection.SetDeadline(time.Now().Add(idleTimeout)) } // After an error, the read fails too.
	extendDeadline()
	session := &gortmplib.ServerConn{RW: connection}
	if err := server.authenticateRTMP(session); err != nil {
		server.Logger.Warn("RTMP connection refused", "address", connection.RemoteAddr(), "reason", err)
		return
	}
	connlimit.ProtectRequest(ctx)
	server.publishStream(ctx, "flv", connection, func(output io.Writer) error {
		for data := flvHeader; ; {
			if _, err := output.Write(data); err != nil {
				return nil //nolint:nilerr // The transcoder reports why it has exited.
			}
			extendDeadline()
			received, err := session.Read()
			if isDisconnection(err) {
				return nil
			}
			if err == nil {
				data, err = encodeFLVTag(received)
			}
			if err != nil {
				return err
			}
		}
	})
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
