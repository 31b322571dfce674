package studio

import (
	"context"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"

	"example.com/meshrelay/internal/base/clock/timeutil"
)

const (
	// closeTopic is logged by the goroutine that closes a connection, before that discards the receive buffer.
	closeTopic = "connection:close"
	// drainPollInterval is the period at which a closing connection's buffer is checked, and the time that its reader gets for the last packet.
	drainPollInterval = 50 * time.Millisecond
	// drainMargin is added to the latency to limit the wait, since a packet's timestamp can be wrong.
	drainMargin = time.Second
)

// srtDrainer lets a connection deliver the packets that it holds for its latency when the encoder disconnects. The library would
// discard them, and its logger is the only code that it calls before that.
type srtDrainer struct {
	srt.Logger
	// drainFunctions has a func() for the socket ID of each connection that is being read.
	drainFunctions sync.Map
}

// addConnection delays the closing of connection until its buffer is empty, ctx is done or removeConnection is called.
func (drainer *srtDrainer) addConnection(ctx context.Context, connection srt.Conn) (removeConnection func()) {
	ctx, cancel := context.WithCancel(ctx)
	drainer.drainFunctions.Store(connection.SocketId(), func() { waitForEmptyBuffer(ctx, connection) })
	return func() {
		cancel()
		drainer.drainFunctions.Delete(connection.SocketId())
	}
}

// Print implements srt.Logger.
func (drainer *srtDrainer) Print(topic string, socketID uint32, skipCount int, getMessage func() string) {
	if topic == closeTopic {
		value, _ := drainer.drainFunctions.LoadAndDelete(socketID)
		if drainConnection, isRead := value.(func()); isRead {
			drainConnection()
		}
	}
	drainer.Logger.Print(topic, socketID, skipCount+1, getMessage)
}

func waitForEmptyBuffer(ctx context.Context, connection srt.Conn) {
	var statistics srt.Statistics
	for waitDuration := time.Duration(0); ctx.Err() == nil; waitDuration += drainPollInterval {
		connection.Stats(&statistics)
		timeutil.SleepUnlessDone(ctx, drainPollInterval)
		if statistics.Instantaneous.PktRecvBuf == 0 || waitDuration >= getLatency(&statistics)+drainMargin {
			return
		}
	}
}

func getLatency(statistics *srt.Statistics) time.Duration {
	return time.Duration(statistics.Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
}
