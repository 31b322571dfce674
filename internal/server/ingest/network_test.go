package ingest_test

import (
	"bytes"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

var startWallTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// scheduler is a virtual clock and the link.Driver of one emulator.
type scheduler struct {
	testutil.Scheduler[time.Duration]
	network  *link.Network
	emulator *link.Emulator
	// corruptMessage, if not nil, changes every message before it is sealed.
	corruptMessage func(message []byte) []byte
}

func (scheduler *scheduler) SchedulePacket(at time.Duration, packet *link.Packet) {
	scheduler.ScheduleAt(at, func() { scheduler.emulator.AdvancePacket(at, packet) })
}

func (scheduler *scheduler) ForwardPacket(at time.Duration, packet *link.Packet) {
	scheduler.SchedulePacket(at+scheduler.network.GetArrivalDelay(packet), packet)
}

func (scheduler *scheduler) filterMessage(message []byte) []byte {
	if scheduler.corruptMessage == nil {
		return message
	}
	return scheduler.corruptMessage(message)
}

// host is one machine. Its disk outlives its processes.
type host struct {
	scheduler *scheduler
	link      *link.Host
	port      uint16
	disk      *disk.Disk
	random    *rand.Rand
	// wallStep is added to the calendar time.
	wallStep time.Duration
	// filterPacket, if not nil, sees each packet that the host sends, and drops it by returning false.
	filterPacket func(destination node.Endpoint) bool
	// inboundLoss is the share of the received packets that the host drops.
	inboundLoss float64
	// inboundDelays holds back the packets from some addresses.
	inboundDelays map[netip.Addr]time.Duration
	// process is nil while nothing runs.
	process *process
	// bootClock is the clock of the next process, or nil if the host boots before that.
	bootClock *plan.ClockError
}

// process drives one node.Machine, and is its Network and Disk.
type process struct {
	*host
	machine  node.Machine
	clock    plan.ClockError
	wakeTime time.Duration
	isPaused bool
	// closedStreams has the argument of each call of CloseStream.
	closedStreams []node.Endpoint
	// heldTasks are the disk completions of a paused process.
	heldTasks []func(now clock.Instant)
}

// startProcess gives the new process a clock with another origin and drift, unless it follows killProcess.
func (host *host) startProcess(newMachine func(now clock.Instant, env node.Environment) node.Machine) {
	started := &process{host: host, wakeTime: plan.Never}
	started.clock = plan.ClockError{Offset: time.Duration(host.random.Int64N(int64(time.Hour))), DriftPPM: 400*host.random.Float64() - 200}
	if host.bootClock != nil {
		started.clock, host.bootClock = *host.bootClock, nil
	}
	host.process = started
	host.scheduler.emulator.AttachHost(int(host.link.GetInfo().Index), started)
	var entropySeed [32]byte
	for index := range entropySeed {
		entropySeed[index] = byte(host.random.Uint32())
	}
	started.machine = newMachine(started.readClock(), node.Environment{
		Network: started, Disk: started, Suite: corruptingSuite{corruptMessage: host.scheduler.filterMessage}, Entropy: rand.NewChaCha8(entropySeed), Random: host.random, Logger: slog.New(slog.DiscardHandler),
		GetWallTime: func() time.Time { return startWallTime.Add(host.scheduler.Now + host.wallStep) }, BootID: math.Float64bits(started.clock.DriftPPM),
	})
	started.runTask(func(clock.Instant) {})
}

func (host *host) cutPower() {
	host.process = nil
	host.link.Detach()
	host.disk.CutPower()
}

// killProcess is cutPower without a reboot.
func (host *host) killProcess() {
	host.bootClock = &host.process.clock
	host.cutPower()
}

func (host *host) setPaused(isPaused bool) {
	running := host.process
	running.isPaused = isPaused
	host.link.SetPaused(host.scheduler.Now, isPaused)
	if !isPaused {
		for _, task := range append(running.heldTasks, running.machine.HandleTimeout) {
			running.runTask(task)
		}
		running.heldTasks = nil
	}
}

func (running *process) readClock() clock.Instant {
	return running.clock.ReadClock(running.scheduler.Now)
}

// runTask calls task in the machine's context, and then sets the machine's timer.
func (running *process) runTask(task func(now clock.Instant)) {
	if running.process != running {
		return
	}
	if running.isPaused {
		running.heldTasks = append(running.heldTasks, task)
		return
	}
	task(running.readClock())
	at := max(running.clock.GetElapsed(running.machine.GetNextDeadline()), running.scheduler.Now+time.Microsecond)
	if at < running.wakeTime {
		running.wakeTime = at
		running.scheduler.ScheduleAt(at, func() {
			if running.wakeTime == at {
				running.wakeTime = plan.Never
				running.runTask(running.machine.HandleTimeout)
			}
		})
	}
}

func (running *process) ReceivePacket(_ time.Duration, _ uint16, source node.Endpoint, data []byte) {
	if running.inboundLoss > 0 && running.random.Float64() < running.inboundLoss {
		return
	}
	deliverPacket := func() { running.runTask(func(now clock.Instant) { running.machine.HandlePacket(now, source, data) }) }
	if delay := running.inboundDelays[source.Address.Addr()]; delay > 0 {
		data = bytes.Clone(data)
		running.scheduler.ScheduleAt(running.scheduler.Now+delay, deliverPacket)
		return
	}
	deliverPacket()
}

func (running *process) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	running.scheduler.ScheduleAt(running.scheduler.Now+time.Millisecond, func() {
		running.runTask(func(now clock.Instant) { done(now, running.disk.ExecuteRequest(&request)) })
	})
}

func (running *process) SendPacket(destination node.Endpoint, packet []byte) {
	if running.filterPacket == nil || running.filterPacket(destination) {
		running.link.SendPacket(running.scheduler.Now, running.port, destination, packet)
	}
}
func (running *process) GetUnsentBytes(node.Endpoint) int { return 0 }
func (running *process) CloseStream(destination node.Endpoint) {
	running.closedStreams = append(running.closedStreams, destination)
	running.link.CloseStream(running.scheduler.Now, running.port, destination)
}
func (running *process) GetLocalAddress() (netip.AddrPort, int) {
	return running.link.GetLocalAddress()
}
