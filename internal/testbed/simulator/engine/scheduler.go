package engine

import (
	"context"
	"fmt"
	"math"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// spinDuration is how long an idle worker polls before it sleeps. It is about the cost of waking one,
// so a loaded machine loses little to polling.
const spinDuration = 30 * time.Microsecond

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
	for !scheduler.isFinished.Load() {
		region := scheduler.findRegion()
		if region == nil {
			scheduler.waitForWork()
			continue
		}
		// The claim is ordered after openWindow's writes, even if that window opened after findRegion.
		index := int(region.claimedCount.Add(1)) - 1
		if index >= len(region.shards) {
			continue
		}
		shard, windowEnd, start := region.shards[index], time.Duration(region.windowEnd.Load()), time.Now()
		shard.runWindow(windowEnd, region.parity)
		shard.busyTime += time.Since(start)
		if int(region.finishedCount.Add(1)) < len(region.shards) {
			continue
		}
		if windowEnd < scheduler.engine.epochEnd {
			scheduler.openWindow(region)
			scheduler.wakeWorkers(len(region.shards) - 1)
		} else if scheduler.runningRegionCount.Add(-1) == 0 {
			scheduler.openEpoch()
		}
	}
}

// findRegion returns the region that is furthest behind among those with an unclaimed shard, or nil.
func (scheduler *scheduler) findRegion() (found *region) {
	for _, region := range scheduler.engine.regions {
		if int(region.claimedCount.Load()) < len(region.shards) && (found == nil || region.windowEnd.Load() < found.windowEnd.Load()) {
			found = region
		}
	}
	return found
}

func (scheduler *scheduler) openWindow(region *region) {
	start, end := time.Duration(region.windowEnd.Load()), scheduler.engine.epochEnd
	if len(region.shards) > 1 {
		windowCount := (end - start + region.window - 1) / region.window
		end = start + (end-start+windowCount-1)/windowCount
	}
	region.parity ^= 1
	region.windowEnd.Store(int64(end))
	region.finishedCount.Store(0)
	region.claimedCount.Store(0)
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
			scheduler.openWindow(region)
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
	isIdle := func() bool { return scheduler.findRegion() == nil && !scheduler.isFinished.Load() }
	for start := time.Now(); time.Since(start) < spinDuration; {
		if !isIdle() {
			return
		}
	}
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.sleeperCount.Add(1)
	if isIdle() {
		scheduler.wakeup.Wait()
	}
	scheduler.sleeperCount.Add(-1)
}
