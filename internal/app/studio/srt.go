package studio

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

// minSRTLatency suits a LAN. The connection has the encoder's latency if that is larger.
const minSRTLatency = 20 * time.Millisecond

func (server *Server) listenSRT(ctx context.Context) error {
	config := srt.DefaultConfig()
	config.ReceiverLatency, config.PeerLatency = minSRTLatency, minSRTLatency
	listener, err := srt.Listen("srt", server.SRT.String(), config)
	if err != nil {
		return fmt.Errorf("open SRT listener: %w", err)
	}
	server.SRT, err = netip.ParseAddrPort(listener.Addr().String())
	context.AfterFunc(ctx, listener.Close)
	server.tasks.Go(func() {
		for {
			request, err := listener.Accept2()
			if err != nil {
				server.logListenerError(ctx, "SRT", err)
				return
			}
			if connection := server.acceptSRT(request); connection != nil {
				server.tasks.Go(func() {
					server.publishStream(ctx, "mpegts", connection, func(output io.Writer) error {
						_, _ = io.Copy(output, connection) // Either the encoder has left, or the transcoder reports its error.
						return nil
					})
				})
			}
		}
	})
	return err
}

// acceptSRT returns nil if it has refused request.
func (server *Server) acceptSRT(request srt.ConnRequest) srt.Conn {
	if !request.IsEncrypted() || request.SetPassphrase(server.StreamKey) != nil {
		server.Logger.Warn("SRT connection refused: the passphrase is missing or wrong", "address", request.RemoteAddr())
		request.Reject(packet.REJ_BADSECRET)
		return nil
	}
	connection, err := request.Accept()
	if err != nil {
		server.Logger.Warn("SRT connection failed", "address", request.RemoteAddr(), "error", err)
		return nil
	}
	return connection
}
