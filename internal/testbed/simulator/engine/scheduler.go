package engine

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stealDelay lets a polling worker take its own shard before an idle one does.
	stealDelay = 3 * time.Microsecond
	// spinDuration is how long an idle worker polls before it sleeps. It is about the cost of waking one,
	// so a loaded machine loses little to polling.
	spinDuration = 50 * time.Microsecond
	// maxStackShardCount is the number of ready shards that openWindow lists without allocating.
	maxStackShardCount = 256
)

// scheduler hands shards to workers. No worker waits at a barrier: the one that finishes a region's
// window opens the next, and the others meanwhile take shards of other regions.
type scheduler struct {
	engine *Engine
	// cancellation is closed when the run must stop at the next barrier.
	cancellation       <-chan struct{}
	runningRegionCount atomic.Int32
	isFinished         atomic.Bool
	failure            atomic.Pointer[error]

	sleeperCount atomic.Int32
	mutex        sync.Mutex
	wakeup       *sync.Cond
}

func newScheduler(ctx context.Context, engine *Engine) *scheduler {
	scheduler := &scheduler{engine: engine, cancellation: ctx.Done()}
	scheduler.wakeup = sync.NewCond(&scheduler.mutex)
	return scheduler
}

func (scheduler *scheduler) runWorkers(workerCount int) {
	scheduler.openEpoch()
	var workers sync.WaitGroup
	for range workerCount - 1 {
		workers.Go(scheduler.runWorker)
	}
	scheduler.runWorker()
	workers.Wait()
}

// stopOnPanic turns a panic of a simulated program into the run's error, so that the caller can name
// the seed that causes it.
func (scheduler *scheduler) stopOnPanic() {
	if value := recover(); value != nil {
		err := fmt.Errorf("simulation panicked before %v: %v\n%s", scheduler.engine.epochEnd, value, debug.Stack())
		scheduler.failure.CompareAndSwap(nil, &err)
		scheduler.isFinished.Store(true)
		scheduler.wakeWorkers(math.MaxInt)
	}
}

func (scheduler *scheduler) runWorker() {
	defer scheduler.stopOnPanic()
	current := &worker{}
	for idleStart := time.Now(); !scheduler.isFinished.Load(); {
		shard, start := current.claimOwnShard(), time.Now()
		if shard == nil && start.Sub(idleStart) >= stealDelay {
			shard = current.stealShard(scheduler.engine.regions)
		}
		switch {
		case shard != nil:
			shard.runWindow(shard.nextEnd)
			idleStart = time.Now()
			shard.busyTime += idleStart.Sub(start)
			scheduler.finishShard(shard.region)
		case start.Sub(idleStart) >= spinDuration:
			scheduler.waitForWork()
			idleStart = time.Now()
		}
	}
}

// worker keeps to the shards that it ran last, whose state may still be in its core's cache.
type worker struct {
	// shards is sorted by region. Preferring the first region finishes its epoch before the others evict it.
	shards []*Shard
}

func claimShard(shard *Shard) bool {
	return shard.isReady.Load() && shard.isReady.Swap(false)
}

func (worker *worker) claimOwnShard() *Shard {
	for _, shard := range worker.shards {
		if shard.lastWorker.Load() == worker && claimShard(shard) {
			return shard
		}
	}
	return nil
}

// stealShard takes a ready shard from another worker, for this window and the following ones.
func (worker *worker) stealShard(regions []*region) *Shard {
	for _, region := range regions {
		for int(region.offeredCount.Load()) < len(region.shards) {
			index := int(region.offeredCount.Add(1)) - 1
			if index >= len(region.shards) || !claimShard(region.shards[index]) {
				continue
			}
			stolen := region.shards[index]
			worker.shards = append(slices.DeleteFunc(worker.shards, func(shard *Shard) bool { return shard == stolen || shard.lastWorker.Load() != worker }), stolen)
			slices.SortFunc(worker.shards, func(left, right *Shard) int {
				return cmp.Or(cmp.Compare(left.location.region, right.location.region), cmp.Compare(left.location.shard, right.location.shard))
			})
			stolen.lastWorker.Store(worker)
			return stolen
		}
	}
	return nil
}

func (scheduler *scheduler) finishShard(region *region) {
	if region.runningCount.Add(-1) > 0 {
		return
	}
	if readyCount := region.openWindow(scheduler.engine.epochEnd); readyCount > 0 {
		scheduler.wakeWorkers(readyCount - 1)
	} else if scheduler.runningRegionCount.Add(-1) == 0 {
		scheduler.openEpoch()
	}
}

// openWindow makes the shards ready that are within one window of the earliest. None is at epochEnd.
func (region *region) openWindow(epochEnd time.Duration) (readyCount int) {
	start := epochEnd
	for _, shard := range region.shards {
		start = min(start, shard.nextEnd)
	}
	ready := make([]*Shard, 0, maxStackShardCount)
	for index, shard := range region.shards {
		if shard.nextEnd < min(start+region.window, epochEnd) {
			shard.nextEnd, ready = min(start+shard.lookahead, epochEnd), append(ready, shard)
			region.parities[index] ^= 1
		}
	}
	region.runningCount.Store(int32(len(ready)))
	for _, shard := range ready {
		shard.isReady.Store(true)
	}
	region.offeredCount.Store(0)
	return len(ready)
}

func (scheduler *scheduler) openEpoch() {
	engine := scheduler.engine
	isFinished := engine.epochEnd >= engine.end
	select {
	case <-scheduler.cancellation:
		isFinished = true
	default:
	}
	if isFinished {
		scheduler.isFinished.Store(true)
	} else {
		engine.runBarrier()
		scheduler.runningRegionCount.Store(int32(len(engine.regions)))
		for _, region := range engine.regions {
			region.openWindow(engine.epochEnd)
		}
	}
	scheduler.wakeWorkers(math.MaxInt)
}

func (scheduler *scheduler) wakeWorkers(count int) {
	if count = min(count, int(scheduler.sleeperCount.Load())); count == 0 {
		return
	}
	// A counted sleeper holds the mutex until it waits, so it cannot miss the signal.
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	for range count {
		scheduler.wakeup.Signal()
	}
}

func (scheduler *scheduler) waitForWork() {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.sleeperCount.Add(1)
	hasOffer := func(region *region) bool { return int(region.offeredCount.Load()) < len(region.shards) }
	if !slices.ContainsFunc(scheduler.engine.regions, hasOffer) && !scheduler.isFinished.Load() {
		scheduler.wakeup.Wait()
	}
	scheduler.sleeperCount.Add(-1)
}
