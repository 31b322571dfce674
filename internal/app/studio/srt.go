package studio

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// minSRTLatency is libsrt's default, and allows for retransmissions at a round trip of 30 ms. The connection has the encoder's
	// latency if that is larger.
	minSRTLatency = 120 * time.Millisecond
	// maxUsualSRTLatency is exceeded by a value in microseconds that an encoder has read as milliseconds.
	maxUsualSRTLatency = 5 * time.Second
	// statisticsInterval is the period at which a connection's latency and losses are read.
	statisticsInterval = time.Second
	// minRefusalLogInterval limits the log lines that unauthenticated packets cause.
	minRefusalLogInterval = 200 * time.Millisecond
)

func (server *Server) listenSRT(ctx context.Context) error {
	config := srt.DefaultConfig()
	config.ReceiverLatency, config.PeerLatency = minSRTLatency, minSRTLatency
	drainer := &srtDrainer{Logger: srt.NewLogger([]string{"handshake:recv:error"})}
	config.Logger = drainer
	listener, err := srt.Listen("srt", server.SRT.String(), config)
	if err != nil {
		return fmt.Errorf("open SRT listener: %w", err)
	}
	server.SRT, err = netip.ParseAddrPort(listener.Addr().String())
	context.AfterFunc(ctx, listener.Close)
	server.tasks.Go(func() { server.logSRTRefusals(ctx, config.Logger.Listen()) })
	server.tasks.Go(func() {
		for {
			request, err := listener.Accept2()
			if err != nil {
				server.logListenerError(ctx, "SRT", err)
				return
			}
			if connection := server.acceptSRT(request); connection != nil {
				server.tasks.Go(func() { server.serveSRT(ctx, connection, drainer) })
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

// logSRTRefusals logs why the library has rejected handshakes before they reached acceptSRT.
func (server *Server) logSRTRefusals(ctx context.Context, entries <-chan srt.Log) {
	var nextLogTime time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case entry := <-entries:
			if entry.Time.After(nextLogTime) {
				nextLogTime = entry.Time.Add(minRefusalLogInterval)
				server.Logger.Warn("SRT connection refused: use SRT 1.4.1 or later in live mode, with tsbpd, tlpktdrop and nakreport on", "reason", entry.Message)
			}
		}
	}
}

func (server *Server) serveSRT(ctx context.Context, connection srt.Conn, drainer *srtDrainer) {
	monitor := &srtMonitor{connection: connection, logger: server.Logger}
	query, _ := url.ParseQuery(connection.StreamId()) // A stream ID of another form declares nothing.
	server.publishStream(ctx, "mpegts", query, connection, func(ctx context.Context, handlePacket func(inputPacket, time.Duration) error) error {
		defer drainer.addConnection(ctx, connection)()
		return readMPEGTSPackets(ctx, &srtReader{connection: connection}, func(received inputPacket) error {
			return handlePacket(received, monitor.updateLatency(server.Ingest.ReadClock()))
		})
	})
}

// srtReader returns the data of a connection, with lossMarker in place of lost packets. The continuity counters of MPEG-TS have
// only 4 bits.
type srtReader struct {
	connection   srt.Conn
	buffer       bytes.Buffer
	isStarted    bool
	nextSequence uint32
}

// Read implements io.Reader.
func (reader *srtReader) Read(output []byte) (int, error) {
	for reader.buffer.Len() == 0 {
		received, err := reader.connection.ReadPacket()
		if err != nil {
			return 0, err
		}
		sequence := received.Header().PacketSequenceNumber
		if reader.isStarted && sequence.Val() != reader.nextSequence {
			reader.buffer.Write(lossMarker[:])
		}
		reader.buffer.Write(received.Data())
		reader.isStarted, reader.nextSequence = true, sequence.Inc().Val()
		received.Decommission()
	}
	return reader.buffer.Read(output)
}

// srtMonitor reads a connection's negotiated latency, and logs if that does not suit the path.
type srtMonitor struct {
	connection                     srt.Conn
	logger                         *slog.Logger
	latency                        time.Duration
	droppedCount                   uint64
	nextUpdateTime, nextReportTime clock.Instant
}

// updateLatency returns for how long the library holds each packet.
func (monitor *srtMonitor) updateLatency(now clock.Instant) time.Duration {
	if now < monitor.nextUpdateTime {
		return monitor.latency
	}
	var statistics srt.Statistics
	monitor.connection.Stats(&statistics)
	latency := getLatency(&statistics)
	if latency != monitor.latency && latency > maxUsualSRTLatency {
		monitor.logger.Warn("the SRT latency delays you by that much: remove it from the URL, or give it in the encoder's unit", "latency", latency)
	}
	if droppedCount := statistics.Accumulated.PktRecvDrop; droppedCount > monitor.droppedCount && now >= monitor.nextReportTime {
		monitor.logger.Warn("SRT has lost packets, which interrupts the sound and stops the picture until the next key frame: set the encoder's latency to at least 4 round trips",
			"lost_packets", droppedCount-monitor.droppedCount, "latency", latency, "round_trip_ms", int(statistics.Instantaneous.MsRTT))
		monitor.droppedCount, monitor.nextReportTime = droppedCount, now.Add(reportInterval)
	}
	monitor.latency, monitor.nextUpdateTime = latency, now.Add(statisticsInterval)
	return latency
}
