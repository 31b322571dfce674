package native

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

const (
	// maxTimerDuration bounds how late a deadline is noticed after a suspend that the timer did not count.
	maxTimerDuration = time.Second
	// timerResolution rounds deadlines up, so that near ones, also of different loops, share a wake-up.
	timerResolution = clock.Instant(time.Millisecond)
)

// Packet is one received packet. Its Data is valid only during the call that delivers it.
type Packet struct {
	Source node.Endpoint
	Data   []byte
	age    time.Duration
}

// GetAge returns how long the packet waited in its socket. It is 0 without Socket.EnablePacketAges.
func (packet Packet) GetAge() time.Duration { return packet.age }

// Loop serializes all calls into one machine and runs its timer. It implements node.Mailbox. Its
// methods are safe for concurrent use, but only Post may be called from the machine's own context.
type Loop struct {
	readClock func() clock.Instant
	flush     func()
	timer     loopTimer
	wakeup    chan struct{}
	stopped   chan struct{}
	stopOnce  sync.Once
	// polling is nil for a loop that every event wakes.
	polling atomic.Pointer[polling]
	// batchStart is the result of getUptime at the start of the present batch of calls, and 0 between two batches.
	batchStart atomic.Int64

	// machineMutex is held during every call into the machine, and guards the next fields.
	machineMutex  sync.Mutex
	machine       node.Machine // nil before Start and after Stop
	now           clock.Instant
	timerDeadline clock.Instant
	// busyTime is the duration of all batches of calls before the one that began at batchStart.
	busyTime time.Duration
	load     loadMeter
	// yieldTime is the result of getUptime from which a poll yields to tasks again.
	yieldTime time.Duration

	taskMutex sync.Mutex
	tasks     []func(now clock.Instant)
	// pendingTaskCount counts the tasks that have been posted and have not run.
	pendingTaskCount atomic.Int64
}

// NewLoop returns a loop that waits for Start, and that Stop releases. A nil readClock selects
// ReadClock. The loop calls flush, if it is not nil, in the machine's context after each batch of calls.
func NewLoop(readClock func() clock.Instant, flush func()) *Loop {
	if readClock == nil {
		readClock = ReadClock
	}
	if flush == nil {
		flush = func() {}
	}
	return &Loop{
		readClock: readClock,
		flush:     flush,
		timer:     newLoopTimer(),
		wakeup:    make(chan struct{}, 1),
		stopped:   make(chan struct{}),
	}
}

// Start begins to drive machine. Tasks that were posted earlier run first.
func (loop *Loop) Start(machine node.Machine) {
	loop.attachMachine(machine)
	go loop.serveTimer()
	go loop.serveTasks()
}

func (loop *Loop) attachMachine(machine node.Machine) {
	loop.machineMutex.Lock()
	loop.machine = machine
	loop.machineMutex.Unlock()
	loop.runTasks(nil)
}

func (loop *Loop) isStopped() bool {
	select {
	case <-loop.stopped:
		return true
	default:
		return false
	}
}

// Stop waits for the current call into the machine and prevents all further ones.
func (loop *Loop) Stop() {
	loop.stopOnce.Do(func() { close(loop.stopped) })
	loop.wakeLoop()
	loop.machineMutex.Lock()
	defer loop.machineMutex.Unlock()
	loop.machine = nil
	loop.timer.closeTimer()
}

// Post implements node.Mailbox. After Stop it discards task.
func (loop *Loop) Post(task func(now clock.Instant)) {
	if loop.isStopped() {
		return
	}
	loop.pendingTaskCount.Add(1)
	loop.taskMutex.Lock()
	loop.tasks = append(loop.tasks, task)
	loop.taskMutex.Unlock()
	loop.wakeLoop()
}

func (loop *Loop) wakeLoop() {
	if state := loop.polling.Load(); state != nil {
		state.receiver.interruptSleep()
	} else {
		signalWakeup(loop.wakeup)
	}
}

// Call runs task in the machine's context, on the calling goroutine, possibly before tasks that were
// posted earlier. It returns false without running task before Start and after Stop.
func (loop *Loop) Call(task func(now clock.Instant)) bool {
	if !loop.beginBatch() {
		return false
	}
	task(loop.now)
	loop.endBatch()
	return true
}

// HandlePacket passes one packet to the machine. It drops the packet before Start and after Stop.
func (loop *Loop) HandlePacket(source node.Endpoint, data []byte) {
	loop.HandlePackets([]Packet{{Source: source, Data: data}})
}

// HandlePackets is HandlePacket for a batch, with one clock reading and one flush.
func (loop *Loop) HandlePackets(packets []Packet) {
	if !loop.beginBatch() {
		return
	}
	for _, packet := range packets {
		loop.machine.HandlePacket(loop.now, packet.Source, packet.Data)
	}
	loop.endBatch()
}

func (loop *Loop) serveTimer() {
	for loop.timer.waitForExpiry() && loop.beginBatch() {
		loop.timerDeadline = 0
		loop.endBatch()
	}
}

func (loop *Loop) serveTasks() {
	var spare []func(now clock.Instant)
	for {
		select {
		case <-loop.stopped:
			return
		case <-loop.wakeup:
			spare = loop.runTasks(spare)
		}
	}
}

// runTasks runs the posted tasks, gives spare to Post, and returns the emptied slice for the next call.
func (loop *Loop) runTasks(spare []func(now clock.Instant)) []func(now clock.Instant) {
	loop.taskMutex.Lock()
	tasks := loop.tasks
	loop.tasks = spare
	loop.taskMutex.Unlock()
	if loop.beginBatch() {
		if len(tasks) > 0 {
			loop.callTasks(tasks)
		}
		loop.endBatch()
	}
	clear(tasks)
	return tasks[:0]
}

// callTasks flushes the output of tasks at once, because an expired timer can take longer than they do.
func (loop *Loop) callTasks(tasks []func(now clock.Instant)) {
	startTime := getUptime()
	for _, task := range tasks {
		task(loop.now)
	}
	if loop.polling.Load() != nil {
		loop.flush()
	}
	loop.pendingTaskCount.Add(-int64(len(tasks)))
	loop.yieldTime = 2*getUptime() - startTime
}

// beginBatch enters the machine's context and advances now. If it returns true, endBatch must follow.
func (loop *Loop) beginBatch() bool {
	loop.machineMutex.Lock()
	if loop.machine == nil {
		loop.machineMutex.Unlock()
		return false
	}
	loop.batchStart.Store(int64(getUptime()))
	if state := loop.polling.Load(); state != nil {
		reading := loop.pollSocket(state)
		loop.now = max(loop.now, reading)
	} else {
		loop.now = max(loop.now, loop.readClock())
	}
	return true
}

// endBatch runs expired timers, flushes the output, sets the timer and leaves the machine's context.
func (loop *Loop) endBatch() {
	deadline := loop.machine.GetNextDeadline()
	if deadline <= loop.now {
		loop.machine.HandleTimeout(loop.now)
		deadline = loop.machine.GetNextDeadline()
	}
	loop.load.addSample(getUptime(), loop.getBusyTime())
	loop.flush()
	if state := loop.polling.Load(); state != nil {
		state.deadline.Store(int64(deadline))
	} else {
		loop.setDeadline(deadline)
	}
	loop.busyTime = loop.getBusyTime()
	loop.batchStart.Store(0)
	loop.machineMutex.Unlock()
}

// getBusyTime is node.Environment.GetBusyTime.
func (loop *Loop) getBusyTime() time.Duration {
	return loop.busyTime + getUptime() - time.Duration(loop.batchStart.Load())
}

func (loop *Loop) setDeadline(deadline clock.Instant) {
	if deadline > loop.now && deadline != clock.Never {
		deadline += timerResolution - 1 - (deadline-1)%timerResolution
	}
	if deadline != loop.timerDeadline || deadline <= loop.now {
		loop.timerDeadline = deadline
		loop.timer.setTimer(min(deadline.Sub(loop.readClock()), maxTimerDuration))
	}
}

// signalWakeup fills wakeup, a channel of capacity 1, unless it is full.
func signalWakeup(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
