//go:build linux

package worker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/runner/part"
)

const (
	// A loop starts at most one iteration per interval, so that one wakeup serves many packets, here and
	// in the server processes.
	loopInterval  = time.Millisecond
	maxSleep      = time.Second
	maxReadyCount = 1024
	// maxBatchesPerSocket keeps one busy socket from delaying the rest of an iteration.
	maxBatchesPerSocket = 16
)

// loop is one goroutine with the hosts that it owns. Only postTask and postEvent are for other goroutines.
type loop struct {
	worker   *worker
	network  *link.Network
	emulator *link.Emulator
	shard    *checker.Shard
	// now is the testbed's clock at the start of the running event. It never decreases.
	now   time.Duration
	queue eventQueue

	poller, wakeup int
	// readers maps each socket to the function that reads it when it is ready.
	readers       map[int32]func()
	input, output *batch
	// encoded and takenEvents are scratch space.
	encoded         []byte
	takenEvents     []event
	signatures      signatureCache
	servers         []*serverProxy
	statistics      part.Statistics
	maxLag          time.Duration
	isStopRequested bool

	inboxMutex sync.Mutex
	tasks      []func()
	events     []event
	// isBlocked is true while only a write to wakeup makes the loop read its inbox in time.
	isBlocked bool
}

// addLoop returns a new loop without hosts, which runs the link model of network.
func (worker *worker) addLoop(network *link.Network) (created *loop, err error) {
	created = &loop{worker: worker, network: network, readers: map[int32]func(){}, input: newBatch(), output: newBatch()}
	worker.loops = append(worker.loops, created)
	created.shard = worker.meeting.NewShard(func() time.Duration { return created.now }, false)
	created.emulator = network.NewEmulator(created, worker.meters.NewObserver(created.shard))
	if created.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	if created.wakeup, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	// An edge-triggered eventfd reports every write without being read.
	return created, created.watchDescriptor(created.wakeup, unix.EPOLLIN|unix.EPOLLET)
}

func (loop *loop) watchDescriptor(descriptor int, events uint32) error {
	if err := unix.EpollCtl(loop.poller, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}); err != nil {
		return fmt.Errorf("add descriptor to epoll instance: %w", err)
	}
	return nil
}

// addSocket passes the socket's datagrams to handle until closeSocket.
func (loop *loop) addSocket(descriptor int, handle func(data []byte)) error {
	return loop.addReader(descriptor, func() {
		for range maxBatchesPerSocket {
			if loop.input.receiveDatagrams(descriptor, handle) < batchLength {
				return
			}
		}
	})
}

// addReader calls read whenever the socket is ready, until closeSocket.
func (loop *loop) addReader(descriptor int, read func()) error {
	loop.readers[int32(descriptor)] = read
	return loop.watchDescriptor(descriptor, unix.EPOLLIN)
}

func (loop *loop) closeSocket(descriptor int) {
	loop.output.sendDatagrams() // The next socket may get the same descriptor.
	delete(loop.readers, int32(descriptor))
	loop.worker.noteProblem(unix.Close(descriptor))
}

// postTask runs task in the loop's next iteration.
func (loop *loop) postTask(task func()) {
	loop.inboxMutex.Lock()
	defer loop.inboxMutex.Unlock()
	loop.tasks = append(loop.tasks, task)
	loop.interruptWait()
}

// postEvent adds posted to the queue in the loop's next iteration.
func (loop *loop) postEvent(posted event) {
	loop.inboxMutex.Lock()
	defer loop.inboxMutex.Unlock()
	loop.events = append(loop.events, posted)
	loop.interruptWait()
}

// prepareToBlock reports whether the inbox is empty. If so, its next item writes to wakeup.
func (loop *loop) prepareToBlock() bool {
	loop.inboxMutex.Lock()
	defer loop.inboxMutex.Unlock()
	loop.isBlocked = len(loop.tasks)+len(loop.events) == 0
	return loop.isBlocked
}

func (loop *loop) interruptWait() {
	if loop.isBlocked {
		loop.isBlocked = false
		_, err := unix.Write(loop.wakeup, binary.NativeEndian.AppendUint64(nil, 1))
		loop.worker.noteProblem(err)
	}
}

func (loop *loop) readClock() time.Duration {
	loop.now = max(loop.now, loop.worker.clock.getTime())
	return loop.now
}

// serveEvents runs until a task sets isStopRequested.
func (loop *loop) serveEvents() {
	ready := make([]unix.EpollEvent, maxReadyCount)
	for !loop.isStopRequested {
		readyCount, err := pollSockets(loop.poller, ready), error(nil)
		if idleTime := loop.queue.getNextTime() - loop.readClock(); readyCount == 0 && idleTime > loopInterval && loop.prepareToBlock() {
			readyCount, err = unix.EpollWait(loop.poller, ready, int((min(idleTime, maxSleep)+time.Millisecond-1)/time.Millisecond))
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			loop.worker.noteProblem(fmt.Errorf("wait for sockets: %w", err))
			return
		}
		start := loop.readClock()
		loop.runIteration(ready[:max(readyCount, 0)])
		if remainder := start + loopInterval - loop.readClock(); remainder > 0 && readyCount < maxReadyCount {
			sleepBriefly(remainder)
		}
	}
}

func (loop *loop) runIteration(ready []unix.EpollEvent) {
	loop.worker.networkMutex.RLock()
	defer loop.worker.networkMutex.RUnlock()
	for _, socket := range ready {
		if read := loop.readers[socket.Fd]; read != nil {
			read()
		}
	}
	loop.runInbox()
	for end := loop.readClock(); loop.queue.getNextTime() <= end; {
		due := loop.queue.popEvent()
		switch loop.readClock(); {
		case due.packet != nil:
			loop.advancePacket(due.at, due.packet)
		case due.client != nil:
			due.client.handleWakeup(due.at)
		default:
			loop.worker.peers.flushMessages(due.peer)
		}
	}
	for _, server := range loop.servers {
		server.maintainFlows()
	}
	loop.output.sendDatagrams()
}

func (loop *loop) runInbox() {
	loop.inboxMutex.Lock()
	tasks := loop.tasks
	loop.tasks, loop.isBlocked = nil, false
	loop.takenEvents, loop.events = loop.events, loop.takenEvents[:0]
	loop.inboxMutex.Unlock()
	for _, posted := range loop.takenEvents {
		loop.queue.pushEvent(posted)
	}
	for _, task := range tasks {
		loop.readClock()
		task()
	}
}

func (loop *loop) advancePacket(at time.Duration, packet *link.Packet) {
	lag := loop.now - at
	loop.shard.NoteEmulatorLag(lag)
	loop.statistics.StageCount++
	if lag > part.LateThreshold {
		loop.statistics.LateStageCount++
	}
	loop.maxLag = max(loop.maxLag, lag)
	if site := loop.network.DescribeHop(packet).Site; site != link.NoSite {
		loop.worker.siteMutexes[site].Lock()
		defer loop.worker.siteMutexes[site].Unlock()
	}
	loop.emulator.AdvancePacket(at, packet)
}
