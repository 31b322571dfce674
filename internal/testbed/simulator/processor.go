package simulator

import (
	"bytes"
	"time"

	"example.com/meshrelay/internal/base/node"
)

// packetsPerPoll is how many packets a machine receives before its timer and further tasks run, about as in the native driver.
const packetsPerPoll = 512

// PacketCost is the processor time of one packet.
type PacketCost struct {
	SendTime, ReceiveTime time.Duration
}

// processor delays a machine's calls until the work of the earlier ones is done. The packets of a call leave at its start.
type processor struct {
	PacketCost
	// busyTime is all work so far, which ends at busyUntil.
	busyTime, busyUntil time.Duration
	input               []queuedPacket
	// The last poll was at pollTime, and had packetsPerPoll packets if isPollFull is true.
	pollTime   time.Duration
	isPollFull bool
}

type queuedPacket struct {
	source node.Endpoint
	data   []byte
}

func (processor *processor) addWork(now, duration time.Duration) {
	processor.busyTime, processor.busyUntil = processor.busyTime+duration, max(processor.busyUntil, now)+duration
}

func (processor *processor) enqueuePacket(source node.Endpoint, data []byte) {
	processor.input = append(processor.input, queuedPacket{source, bytes.Clone(data)})
}

// getBusyTime is node.Environment.GetBusyTime.
func (machine *machine) getBusyTime() time.Duration {
	return machine.processor.busyTime - max(machine.processor.busyUntil-machine.shard.GetTime(), 0)
}

// hasInputBacklog is node.Environment.HasInputBacklog.
func (machine *machine) hasInputBacklog() bool {
	processor, now := machine.processor, machine.shard.GetTime()
	return processor.isPollFull || now < processor.busyUntil && now-processor.pollTime >= node.MaxBatchDuration
}

// receiveQueuedPackets is one poll.
func (machine *machine) receiveQueuedPackets(now time.Duration) {
	processor := machine.processor
	count := min(len(processor.input), packetsPerPoll)
	processor.pollTime, processor.isPollFull = now, count == packetsPerPoll
	for _, packet := range processor.input[:count] {
		processor.addWork(now, processor.ReceiveTime)
		machine.handler.HandlePacket(machine.clock.ReadClock(now), packet.source, packet.data)
	}
	if processor.input = processor.input[count:]; processor.isPollFull {
		machine.scheduleWake(processor.busyUntil)
	}
}
