package native

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/connlimit"
)

const (
	// A poll reads up to streamEventCount connections. After minPolledStreamCount it yields to a posted task, such as the seeds' media.
	streamEventCount, minPolledStreamCount = 256, 32
	// A connection that sends a packet of timedBytes may be sending packet trains, and TCP keeps only the last arrival time. So its
	// data wakes the loop for timedDuration.
	timedBytes    = 1000
	timedDuration = 2 * time.Second
	sweepInterval = time.Second
)

// streamPoller reads the connections that have a session in the polls of their machine's loop. They then need no goroutine, wake
// no thread, and never queue behind the handshakes of newcomers.
type streamPoller struct {
	polledReceiver
	streams *Streams
	// all watches every connection, and timed those with a timedUntil.
	all, timed *epoll

	mutex sync.Mutex
	// connections is indexed by descriptor.
	connections map[int32]*polledConn

	// The remaining fields belong to the machine's context.
	nextSweep clock.Instant
	buffer    [16 << 10]byte
	segments  segmentReceiver
}

// enablePolling returns a receiver that also reads the connections, or receiver itself if the kernel has no descriptors for that.
func (streams *Streams) enablePolling(receiver polledReceiver) polledReceiver {
	all, err := newEpoll(false)
	if err != nil {
		return receiver
	}
	timed, err := newEpoll(true)
	if err != nil {
		_ = all.Close()
		return receiver
	}
	poller := &streamPoller{polledReceiver: receiver, streams: streams, all: all, timed: timed, connections: map[int32]*polledConn{}}
	streams.poller.Store(poller)
	go func() {
		for timed.waitForEvents() == nil {
			receiver.interruptSleep()
		}
	}()
	return poller
}

func (poller *streamPoller) closePoller() { _, _ = poller.all.Close(), poller.timed.Close() }

// adoptStream reports whether the poller has taken over the reading of accepted from the calling goroutine.
func (poller *streamPoller) adoptStream(accepted *stream) bool {
	socket := accepted.socket
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.hasWriter || !socket.kernel.isWritable || connlimit.Find(socket.Conn).IsEvictable() {
		return false
	}
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	connection, err := newPolledConn(poller, accepted)
	if err != nil {
		return false
	}
	socket.Conn, socket.kernel.raw, poller.connections[connection.descriptor.number] = connection, &connection.descriptor, connection
	return true
}

func (poller *streamPoller) getConnection(descriptor int32) (connection *polledConn, connectionCount int) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	return poller.connections[descriptor], len(poller.connections)
}

func (poller *streamPoller) removeConnection(connection *polledConn) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	delete(poller.connections, connection.descriptor.number)
}

func (poller *streamPoller) receiveBatch(current *poll) {
	var events []unix.EpollEvent
	if _, count := poller.getConnection(0); count > 0 {
		events = poller.all.readEvents()
	}
	current.isFull.Store(len(events) == streamEventCount)
	poller.polledReceiver.receiveBatch(current)
	now := ReadClock()
	for index, event := range events {
		if index >= minPolledStreamCount && current.shouldYield() {
			current.isFull.Store(true) // The other connections stay ready for a later poll.
			return
		}
		if connection, _ := poller.getConnection(event.Fd); connection != nil {
			if event.Events&unix.EPOLLOUT != 0 {
				connection.resumeWriter()
			}
			poller.readConnection(now, connection, current.handlePackets)
		}
	}
	if now >= poller.nextSweep && len(events) < streamEventCount {
		poller.sweepConnections(now)
	}
}

func (poller *streamPoller) readConnection(now clock.Instant, connection *polledConn, handlePackets func(packets []Packet)) {
	source, totalBytes := connection.stream, 0
	connection.quotaBytes, source.handlePackets, source.maxPacketBytes = maxPolledReadBytes, handlePackets, 0
	poller.segments.age = 0
	var err error
	for err == nil {
		var count int
		count, err = source.accepted.Read(poller.buffer[:])
		source.age = poller.segments.age
		if decodeErr := source.decoder.decodeBytes(poller.buffer[:count], source.deliverMessage); decodeErr != nil {
			err = decodeErr
		}
		totalBytes += count
	}
	if totalBytes > 0 {
		connection.lastRead = now
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		poller.endConnection(connection)
	} else if source.maxPacketBytes >= timedBytes {
		if connection.timedUntil == 0 {
			_ = poller.timed.changeWatch(unix.EPOLL_CTL_ADD, &connection.descriptor, unix.EPOLLIN|unix.EPOLLET) // The polls still read it.
		}
		connection.timedUntil = now.Add(timedDuration)
	}
}

// endConnection closes connection at once, because it would be reported in every poll.
func (poller *streamPoller) endConnection(connection *polledConn) {
	poller.streams.removeStream(connection.stream)
	connection.stream.socket.abort()
}

func (poller *streamPoller) sweepConnections(now clock.Instant) {
	poller.nextSweep = now.Add(sweepInterval)
	poller.mutex.Lock()
	connections := slices.AppendSeq(make([]*polledConn, 0, len(poller.connections)), maps.Values(poller.connections))
	poller.mutex.Unlock()
	for _, connection := range connections {
		if now.Sub(connection.lastRead) > streamTimeout {
			poller.endConnection(connection)
		} else if connection.timedUntil != 0 && now >= connection.timedUntil {
			connection.timedUntil, _ = 0, poller.timed.changeWatch(unix.EPOLL_CTL_DEL, &connection.descriptor, 0)
		}
	}
}
