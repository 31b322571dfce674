package native

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

// maxAgeIntervalCount bounds how far a polled machine's time lags, in poll intervals. With the true
// arrival times of a long backlog, a machine would not notice that its process was paused.
const maxAgeIntervalCount = 2

// After idleDelay without a packet, a loop skips the polls before its next timer, for up to maxIdleSleep. Most cells
// of a server have no attendees, and polling one costs 3% of a core.
const idleDelay, maxIdleSleep = 5 * time.Second, 25 * time.Millisecond

// poll is the receiving side of polledReceiver.receiveBatch.
type poll struct {
	handlePackets func(packets []Packet)
	// isFull is set, before the first packet if possible, by a poll that may leave packets unread.
	isFull atomic.Bool
	// shouldYield reports whether a posted task should run before further packets.
	shouldYield func() bool
}

// polledReceiver is a socket's input that wakes no thread.
type polledReceiver interface {
	// receiveBatch passes waiting packets, if there are any, to current.
	receiveBatch(current *poll)
	// sleepUntilPoll blocks one goroutine, which keeps its processor, for at most duration.
	sleepUntilPoll(duration time.Duration)
	// interruptSleep ends the current or next sleepUntilPoll. It is safe for concurrent use.
	interruptSleep()
}

// polling is the state of a loop that receives packets and runs timers at a fixed interval.
type polling struct {
	receiver polledReceiver
	interval time.Duration
	poll
	// lastPacket is the clock.Instant of the last packet from the socket, and deadline that of the machine's next timer.
	lastPacket, deadline atomic.Int64
}

// startPolling is Start for a loop that wakes once in each interval, however many packets arrive.
func (loop *Loop) startPolling(machine node.Machine, receiver polledReceiver, interval time.Duration) {
	loop.attachMachine(machine)
	state := &polling{receiver: receiver, interval: interval, poll: poll{handlePackets: loop.deliverPolledPackets, shouldYield: loop.shouldYield}}
	loop.polling.Store(state)
	addProcessors(1) // The other goroutines keep as many as they had.
	go func() {
		defer addProcessors(-1)
		var spare []func(now clock.Instant)
		for !loop.isStopped() {
			if spare = loop.runTasks(spare); !state.isFull.Load() {
				receiver.sleepUntilPoll(state.getSleepDuration(loop.readClock()))
			}
		}
	}()
}

// getSleepDuration returns the time to the next poll, which is at a multiple of the interval.
func (state *polling) getSleepDuration(now clock.Instant) time.Duration {
	var skipped time.Duration
	if now.Sub(clock.Instant(state.lastPacket.Load())) > idleDelay {
		skipped = min(max(clock.Instant(state.deadline.Load()).Sub(now), 0), maxIdleSleep)
	}
	return skipped + state.interval - time.Duration(now.Add(skipped))%state.interval
}

// pollSocket runs before every batch of calls. It returns the time up to which the machine has its packets.
func (loop *Loop) pollSocket(state *polling) clock.Instant {
	state.isFull.Store(false)
	if state.receiver.receiveBatch(&state.poll); state.isFull.Load() {
		return loop.readClock().Add(-maxAgeIntervalCount * state.interval)
	}
	return loop.readClock()
}

// shouldYield is poll.shouldYield. After a batch of tasks the input has as much time as they took, so that they cannot starve it.
func (loop *Loop) shouldYield() bool {
	return loop.pendingTaskCount.Load() > 0 && getUptime() >= loop.yieldTime
}

// hasInputBacklog is node.Environment.HasInputBacklog.
func (loop *Loop) hasInputBacklog() bool {
	if state := loop.polling.Load(); state != nil && state.isFull.Load() {
		return true
	}
	startTime := time.Duration(loop.batchStart.Load())
	return startTime != 0 && getUptime()-startTime >= node.MaxBatchDuration
}

// deliverPolledPackets dates each packet by its arrival, from which machines measure delays and rates.
func (loop *Loop) deliverPolledPackets(packets []Packet) {
	reading, maxAge := loop.readClock(), maxAgeIntervalCount*loop.polling.Load().interval
	if len(packets) > 0 {
		loop.polling.Load().lastPacket.Store(int64(reading))
	}
	for _, packet := range packets {
		loop.now = max(loop.now, reading.Add(-min(packet.age, maxAge)))
		loop.machine.HandlePacket(loop.now, packet.Source, packet.Data)
	}
}

// processorMutex serializes the changes of GOMAXPROCS.
var processorMutex sync.Mutex

func addProcessors(count int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
}
