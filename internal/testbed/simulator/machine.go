package simulator

import (
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/simulator/engine"
	"example.com/meshrelay/internal/testbed/webrtcmodel"
)

// expiredDeadlineDelay is the wait for a deadline that HandleTimeout has left in the past. Without it,
// such a machine would stop the virtual clock.
const expiredDeadlineDelay = 100 * time.Microsecond

// machine drives one node.Machine. It is that machine's Network and Mailbox.
type machine struct {
	// handler is nil once the program has ended.
	handler node.Machine
	shard   *engine.Shard
	host    *link.Host
	clock   plan.ClockError
	// wakeTime is when the machine's earliest timer expires, and wakeReading is the local clock then.
	// A timer for any other time is obsolete.
	wakeTime    time.Duration
	wakeReading clock.Instant
	port        uint16
	isPaused    bool
	tasks       []func(now clock.Instant)
	owner       *Node
	// processor is nil if the calls take no time.
	processor *processor
}

// getProgram returns the handler without the testbed's wrapper.
func (machine *machine) getProgram() any {
	switch handler := machine.handler.(type) {
	case *speakerProgram:
		return handler.Speaker
	case *webrtcmodel.Stack:
		return handler.Machine
	default:
		return handler
	}
}

// ReceivePacket implements link.Receiver.
func (machine *machine) ReceivePacket(now time.Duration, _ uint16, source node.Endpoint, data []byte) {
	if machine.processor != nil {
		machine.processor.enqueuePacket(source, data)
		machine.scheduleWake(max(now, machine.processor.busyUntil))
		return
	}
	machine.handler.HandlePacket(machine.clock.ReadClock(now), source, data)
	if deadline := machine.handler.GetNextDeadline(); deadline < machine.wakeReading {
		machine.scheduleWake(max(machine.clock.GetElapsed(deadline), now))
	}
}

func (machine *machine) scheduleWake(at time.Duration) {
	if at < machine.wakeTime {
		machine.wakeTime, machine.wakeReading = at, machine.clock.ReadClock(at)
		machine.shard.ScheduleTimer(at, machine)
	}
}

// HandleExpiry implements engine.Timer.
func (machine *machine) HandleExpiry(now time.Duration) {
	if now != machine.wakeTime || machine.handler == nil {
		return
	}
	machine.wakeTime, machine.wakeReading = plan.Never, clock.Never
	if machine.isPaused {
		return
	}
	reading := machine.clock.ReadClock(now)
	if machine.processor != nil && now < machine.processor.busyUntil {
		machine.scheduleWake(machine.processor.busyUntil)
		return
	}
	if count := len(machine.tasks); count > 0 {
		if stack, hasStack := machine.handler.(*webrtcmodel.Stack); hasStack {
			stack.BeginEvent(reading)
		}
		for index := range count {
			machine.tasks[index](reading)
		}
		remainingCount := copy(machine.tasks, machine.tasks[count:])
		clear(machine.tasks[remainingCount:])
		machine.tasks = machine.tasks[:remainingCount]
	}
	if machine.processor != nil {
		machine.receiveQueuedPackets(now)
	}
	deadline := machine.handler.GetNextDeadline()
	if deadline <= reading {
		machine.handler.HandleTimeout(reading)
		if deadline = machine.handler.GetNextDeadline(); deadline <= reading {
			deadline = reading.Add(expiredDeadlineDelay)
			machine.owner.shard.expiredDeadlineCounts[machine.owner.role]++
		}
	}
	machine.scheduleWake(machine.clock.GetElapsed(deadline))
}

// Post implements node.Mailbox.
func (machine *machine) Post(task func(now clock.Instant)) {
	machine.tasks = append(machine.tasks, task)
	machine.scheduleWake(machine.shard.GetTime())
}

// SendPacket implements node.Network.
func (machine *machine) SendPacket(destination node.Endpoint, packet []byte) {
	if machine.processor != nil {
		machine.processor.addWork(machine.shard.GetTime(), machine.processor.SendTime)
	}
	machine.host.SendPacket(machine.shard.GetTime(), machine.port, destination, packet)
}

// GetUnsentBytes implements node.Network.
func (machine *machine) GetUnsentBytes(destination node.Endpoint) int {
	return machine.host.GetUnsentBytes(machine.port, destination)
}

func (machine *machine) takeStreamOverhead(destination node.Endpoint) int {
	return machine.host.TakeStreamOverhead(machine.port, destination)
}

func (machine *machine) getStreamState(destination node.Endpoint) node.StreamState {
	return machine.host.GetStreamState(machine.port, destination)
}

// CloseStream implements node.Network.
func (machine *machine) CloseStream(destination node.Endpoint) {
	machine.host.CloseStream(machine.shard.GetTime(), machine.port, destination)
}

// GetLocalAddress implements node.Network.
func (machine *machine) GetLocalAddress() (address netip.AddrPort, prefixBits int) {
	address, prefixBits = machine.host.GetLocalAddress()
	return netip.AddrPortFrom(address.Addr(), machine.port), prefixBits
}

// machineSet is the machines of a server, which have consecutive ports.
type machineSet []*machine

// ReceivePacket implements link.Receiver.
func (machines machineSet) ReceivePacket(now time.Duration, port uint16, source node.Endpoint, data []byte) {
	if index := int(port - machines[0].port); index < len(machines) {
		machines[index].ReceivePacket(now, port, source, data)
	}
}
