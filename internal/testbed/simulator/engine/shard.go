package engine

import (
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

// Timer is called by its Shard at the time that it was scheduled for.
type Timer interface {
	HandleExpiry(now time.Duration)
}

// TimerFunc adapts a function to a Timer.
type TimerFunc func(now time.Duration)

// HandleExpiry implements Timer.
func (function TimerFunc) HandleExpiry(now time.Duration) { function(now) }

// transit is a packet on its way to another shard.
type transit struct {
	at     time.Duration
	packet *link.Packet
}

// hostLocation names the shard of a host.
type hostLocation struct {
	region, shard uint16
}

// Shard is a set of hosts whose events run in order of time on one goroutine at a time. It is the
// link.Driver of their Emulator.
type Shard struct {
	// isReady is true from the opening of a window until lastWorker takes the shard to run it to nextEnd.
	isReady    atomic.Bool
	nextEnd    time.Duration
	lastWorker atomic.Pointer[worker]
	_          [cacheLineBytes]byte

	now, windowEnd time.Duration
	engine         *Engine
	region         *region
	location       hostLocation
	emulator       *link.Emulator
	lookahead      time.Duration
	// backboneOutbox holds what this shard sends to other regions in an epoch.
	backboneOutbox  []transit
	eventCount      int64
	latePacketCount int64
	busyTime        time.Duration
	prefetched      []*link.Packet
	calendar        calendar
}

// GetTime returns the time of the running event, or the barrier's time between epochs.
func (shard *Shard) GetTime() time.Duration { return shard.now }

// GetEmulator returns the emulator of the shard's hosts.
func (shard *Shard) GetEmulator() *link.Emulator { return shard.emulator }

// ScheduleTimer calls timer at the given time, or after the running event if that time has passed.
// Only the shard's own events and barrier actions may call it.
func (shard *Shard) ScheduleTimer(at time.Duration, timer Timer) {
	shard.calendar.push(event{at: max(at, shard.now), timer: timer})
}

// SchedulePacket implements link.Driver.
func (shard *Shard) SchedulePacket(at time.Duration, packet *link.Packet) {
	shard.calendar.push(event{at: max(at, shard.now), packet: packet})
}

// ForwardPacket implements link.Driver.
func (shard *Shard) ForwardPacket(at time.Duration, packet *link.Packet) {
	at += shard.engine.network.GetArrivalDelay(packet)
	switch location := shard.engine.locateReceiver(packet); {
	case location == shard.location:
		shard.SchedulePacket(at, packet)
	case location.region == shard.location.region:
		outbox := &shard.region.outboxes[shard.region.parities[location.shard]][shard.location.shard][location.shard]
		*outbox = append(*outbox, transit{at: at, packet: packet})
	default:
		shard.backboneOutbox = append(shard.backboneOutbox, transit{at: at, packet: packet})
	}
}

func (shard *Shard) receiveTransit(received transit) {
	if received.at < shard.now {
		shard.latePacketCount++
	}
	shard.SchedulePacket(received.at, received.packet)
}

func (shard *Shard) prefetchEvents(nodes []listNode) {
	shard.prefetched = shard.prefetched[:0]
	for index := range nodes {
		if packet := nodes[index].packet; packet != nil && nodes[index].at >= shard.now && nodes[index].at < shard.windowEnd {
			shard.prefetched = append(shard.prefetched, packet)
		}
	}
	shard.emulator.PrefetchPackets(shard.prefetched)
}

// runWindow takes what the region's shards sent since the last call, and runs every event before end.
func (shard *Shard) runWindow(end time.Duration) {
	shard.windowEnd = end
	for _, sender := range shard.region.outboxes[shard.region.parities[shard.location.shard]^1] {
		if outbox := sender[shard.location.shard]; len(outbox) > 0 {
			for _, received := range outbox {
				shard.receiveTransit(received)
			}
			sender[shard.location.shard] = outbox[:0]
		}
	}
	shard.prefetchEvents(shard.calendar.nodes)
	for next := shard.calendar.pop(end); next != nil; next = shard.calendar.pop(end) {
		shard.now = next.at
		shard.eventCount++
		if next.packet != nil {
			shard.emulator.AdvancePacket(next.at, next.packet)
		} else {
			next.timer.HandleExpiry(next.at)
		}
	}
	shard.now = end
}
