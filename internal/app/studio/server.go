// Package studio accepts RTMP and SRT from a speaker's encoder.
//
// Libraries end and authenticate both protocols. An ffmpeg process for each track converts it to the meeting's formats,
// since these encoders send AAC, and by default B-frames, rare key frames and no thumbnail. Frames are dated before that conversion.
package studio

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock"
)

// handshakeTimeout limits an RTMP client's handshake and commands, and idleTimeout the silence of a publisher. TCP doubles its
// retransmission timeout, so that an outage of 6.5 to 13 s is a silence of 13 s.
const handshakeTimeout, idleTimeout = 10 * time.Second, 20 * time.Second

// Addresses are the listeners' addresses. An invalid one disables its protocol.
type Addresses struct{ RTMP, SRT netip.AddrPort }

// Config is the input of StartServer.
type Config struct {
	Addresses
	// StreamKey is RTMP's stream key and SRT's passphrase.
	StreamKey         string
	MainBitsPerSecond int
	Ingest            *gateway.Ingest
	Logger            *slog.Logger
	// SetUnconvertedTime, unless it is nil, gets each change of the earliest connection time of the encoders of which Ingest has no
	// frame yet. That is clock.Never without one.
	SetUnconvertedTime func(connectTime clock.Instant)
}

// Server is the listeners of one speaker.
type Server struct {
	// Config has the bound addresses.
	Config
	ffmpegPath  string
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	unconverted unconvertedInputs
}

// DeriveStreamKey returns the key of a speaker's token. It stays the same across restarts, and does not reveal token.
func DeriveStreamKey(token string) string {
	digest := sha256.Sum256([]byte("meshrelay stream key 1\x00" + token))
	return hex.EncodeToString(digest[:16])
}

// StartServer binds the addresses of config. The caller calls Stop.
func StartServer(ctx context.Context, config Config) (*Server, error) {
	ffmpegPath, err := FindTranscoder(ctx)
	if err != nil {
		return nil, err
	}
	return startListeners(ctx, config, ffmpegPath)
}

func startListeners(ctx context.Context, config Config, ffmpegPath string) (_ *Server, err error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	server := &Server{Config: config, ffmpegPath: ffmpegPath, cancel: cancel}
	if config.RTMP.IsValid() {
		err = server.listenRTMP(ctx)
	}
	if config.SRT.IsValid() {
		err = errors.Join(err, server.listenSRT(ctx))
	}
	if err != nil {
		server.Stop()
		return nil, err
	}
	return server, nil
}

// DescribeInputs returns a line for each protocol with what a user enters in the encoder.
func (server *Server) DescribeInputs() (lines []string) {
	if server.RTMP.IsValid() {
		lines = append(lines, fmt.Sprintf("RTMP input:    rtmp://%v/live/%s (the last part is the stream key)", server.RTMP, server.StreamKey))
	}
	if server.SRT.IsValid() {
		// The URL has no latency, whose unit is microseconds in some encoders and milliseconds in others.
		lines = append(lines, fmt.Sprintf("SRT input:     srt://%v?passphrase=%s", server.SRT, server.StreamKey))
	}
	return lines
}

// Stop closes the listeners and the connections, and waits up to stopTimeout until the transcoders have converted what has arrived.
func (server *Server) Stop() {
	server.cancel()
	server.tasks.Wait()
}

func (server *Server) logListenerError(ctx context.Context, protocol string, err error) {
	if ctx.Err() == nil {
		server.Logger.Error("the listener has failed; restart the speaker", "protocol", protocol, "error", err)
	}
}

func closeWhenDone(ctx context.Context, closer io.Closer) {
	context.AfterFunc(ctx, func() { _ = closer.Close() }) // Nothing was written that an error could lose.
}
