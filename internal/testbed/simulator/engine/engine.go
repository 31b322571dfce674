// Package engine is a parallel, deterministic discrete-event scheduler for hosts on the link model.
//
// Hosts are split into shards. A shard's lookahead is the least delay of a packet from another shard of
// its region. When all of those have reached a time, the shard can therefore run up to that time plus
// its lookahead. A region advances in windows of its least lookahead, and a shard with a longer one runs
// only in some of them. Regions advance independently for an epoch, which is no longer than the least
// backbone delay. Between epochs, one goroutine moves the packets between regions and runs the barrier
// actions, which may touch any shard.
//
// The order of events depends on the shards and windows, and not on the number of workers.
package engine

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

// MinLookahead bounds windows and epochs from below. A packet between two shards whose delay is even
// shorter arrives up to this much late.
const MinLookahead = 250 * time.Microsecond

const cacheLineBytes = 64

type region struct {
	window time.Duration
	shards []*Shard
	// outboxes[parity][sender][receiver] holds the packets between two shards. Senders write the parity
	// in parities[receiver], which flips before the receiver runs and empties the other one.
	outboxes [2][][][]transit
	parities []uint8
	_        [cacheLineBytes]byte
	// offeredCount counts the shards that idle workers have tried to take in the current window, and
	// runningCount those that have not finished it.
	offeredCount, runningCount atomic.Int32
	_                          [cacheLineBytes]byte
}

type barrierAction struct {
	at  time.Duration
	run func(now time.Duration)
}

// Engine runs one simulation.
type Engine struct {
	// Observe, if not nil, is called at every barrier. It must change nothing.
	Observe func(now time.Duration)

	network *link.Network
	regions []*region
	epoch   time.Duration
	// actions is sorted by time, then by order of scheduling.
	actions       []barrierAction
	epochEnd, end time.Duration
}

// New returns an engine without shards. epoch is the least delay between two regions.
func New(network *link.Network, regionCount int, epoch time.Duration) *Engine {
	engine := &Engine{network: network, epoch: max(epoch, MinLookahead)}
	for range regionCount {
		engine.regions = append(engine.regions, &region{window: engine.epoch})
	}
	return engine
}

// AddShard adds a shard of hosts to a region. Workers start a region's shards in the order of these
// calls, so the busiest should come first. Before Run, every host must be in exactly one shard and every
// region must have a shard.
func (engine *Engine) AddShard(regionIndex int, hosts []int, lookahead time.Duration, observer link.Observer) *Shard {
	region := engine.regions[regionIndex]
	shard := &Shard{
		engine: engine, region: region, lookahead: max(lookahead, MinLookahead),
		location: hostLocation{region: uint16(regionIndex), shard: uint16(len(region.shards))},
	}
	region.window = min(region.window, shard.lookahead)
	shard.calendar.prefetchEvents = shard.prefetchEvents
	shard.emulator = engine.network.NewEmulator(shard, observer)
	region.shards = append(region.shards, shard)
	for _, host := range hosts {
		engine.network.SetOwner(host, uint32(shard.location.region)<<16|uint32(shard.location.shard))
	}
	return shard
}

func (engine *Engine) locateReceiver(packet *link.Packet) hostLocation {
	owner := engine.network.GetOwner(packet)
	return hostLocation{region: uint16(owner >> 16), shard: uint16(owner)}
}

// ScheduleAction runs action at the given time, before that time's events and while no shard runs. It
// may be called before Run and from another action.
func (engine *Engine) ScheduleAction(at time.Duration, action func(now time.Duration)) {
	position := sort.Search(len(engine.actions), func(index int) bool { return engine.actions[index].at > at })
	engine.actions = slices.Insert(engine.actions, position, barrierAction{at: at, run: action})
}

// Run advances every shard to end on workerCount goroutines. It is called once.
func (engine *Engine) Run(ctx context.Context, end time.Duration, workerCount int) error {
	engine.end = end
	shardCount := 0
	for _, region := range engine.regions {
		region.allocateOutboxes()
		shardCount += len(region.shards)
	}
	scheduler := newScheduler(ctx, engine)
	scheduler.runWorkers(min(max(workerCount, 1), shardCount))
	if err := scheduler.failure.Load(); err != nil {
		return *err
	}
	if engine.epochEnd < end {
		return fmt.Errorf("simulation stopped at %v of %v: %w", engine.epochEnd, end, context.Cause(ctx))
	}
	return nil
}

func (region *region) allocateOutboxes() {
	for parity := range region.outboxes {
		for range region.shards {
			region.outboxes[parity] = append(region.outboxes[parity], make([][]transit, len(region.shards)))
		}
	}
	region.parities = make([]uint8, len(region.shards))
}

// runBarrier runs the due actions, moves the packets between regions and selects the next epoch's end.
func (engine *Engine) runBarrier() {
	now := engine.epochEnd
	if engine.Observe != nil {
		engine.Observe(now)
	}
	for len(engine.actions) > 0 && engine.actions[0].at <= now {
		action := engine.actions[0]
		engine.actions = engine.actions[1:]
		action.run(now)
	}
	for _, region := range engine.regions {
		for _, shard := range region.shards {
			for _, sent := range shard.backboneOutbox {
				location := engine.locateReceiver(sent.packet)
				engine.regions[location.region].shards[location.shard].receiveTransit(sent)
			}
			shard.backboneOutbox = shard.backboneOutbox[:0]
		}
	}
	engine.epochEnd = min(now+engine.epoch, engine.end)
	if len(engine.actions) > 0 {
		engine.epochEnd = min(engine.epochEnd, engine.actions[0].at)
	}
}

// Statistics describes the cost of a run.
type Statistics struct {
	ShardCount int
	EventCount int64
	// LatePacketCount counts the packets whose delay was below a lookahead or the epoch.
	LatePacketCount int64
	// BusyTime is the real time that workers spent in shards. MaxShardTime is the part of the busiest
	// shard, which bounds the duration of the run on any number of cores.
	BusyTime, MaxShardTime time.Duration
}

// GetStatistics may be called from a barrier action or after Run.
func (engine *Engine) GetStatistics() (statistics Statistics) {
	for _, region := range engine.regions {
		for _, shard := range region.shards {
			statistics.ShardCount++
			statistics.EventCount += shard.eventCount
			statistics.LatePacketCount += shard.latePacketCount
			statistics.BusyTime += shard.busyTime
			statistics.MaxShardTime = max(statistics.MaxShardTime, shard.busyTime)
		}
	}
	return statistics
}
