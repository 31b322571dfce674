package machine

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/runner/part"
	"example.com/meshrelay/internal/testbed/runner/sample"
)

const (
	// A thread of the probe works for busyTime in each tickInterval, as a worker's loop does.
	tickInterval, busyTime = time.Millisecond, 500 * time.Microsecond
	// stateBytes is the state of a loop's pages.
	stateBytes = 32 << 20
	// A step reads readsPerStep random lines of that state and hashes hashedBytes, which is about a stage of a packet.
	readsPerStep, hashedBytes = 8, 512
)

type threadResult struct {
	// stepCounts has the steps of each tick.
	stepCounts []int
	lateTime   time.Duration
}

// RunProbe loads every processor for duration, or until ctx ends, and measures the machine.
func RunProbe(ctx context.Context, duration time.Duration) (Probe, error) {
	results, states := make([]threadResult, runtime.NumCPU()), make([]byte, runtime.NumCPU()*stateBytes)
	for index := 0; index < len(states); index += os.Getpagesize() {
		states[index] = 1
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(results) + 1))
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var group sync.WaitGroup
	before, beforeError := sample.ReadMachine()
	start := time.Now()
	for index := range results {
		group.Go(func() { results[index] = runThread(ctx, states[index*stateBytes:][:stateBytes]) })
	}
	group.Wait()
	after, afterError := sample.ReadMachine()
	probe, elapsed := Probe{CoreCount: len(results), StealShare: after.Subtract(before).GetTimeShare(sample.StealTime)}, time.Since(start)
	for _, result := range results {
		slices.Sort(result.stepCounts)
		probe.Speed += float64(result.stepCounts[len(result.stepCounts)/2]) / busyTime.Seconds() / 1e6 / float64(len(results))
		probe.LateShare += result.lateTime.Seconds() / elapsed.Seconds() / float64(len(results))
	}
	return probe, errors.Join(beforeError, afterError)
}

// runThread runs at least one tick.
func runThread(ctx context.Context, state []byte) (result threadResult) {
	for tickTime := time.Now(); ctx.Err() == nil || result.stepCounts == nil; {
		start, stepCount := time.Now(), 0
		for ; stepCount == 0 || time.Since(start) < busyTime; stepCount++ {
			offset := rand.IntN(stateBytes - hashedBytes)
			for range readsPerStep {
				offset = (offset*31 + int(state[offset]) + 4099) % (stateBytes - hashedBytes)
			}
			state[offset] = sha256.Sum256(state[offset:][:hashedBytes])[0]
		}
		result.stepCounts = append(result.stepCounts, stepCount)
		remainder := unix.NsecToTimespec(int64(max(tickInterval-time.Since(start), 0)))
		_ = unix.Nanosleep(&remainder, nil) // An early return only shortens this tick.
		// Of the events that are due during a gap, all but those of its last LateThreshold would be late.
		now := time.Now()
		result.lateTime, tickTime = result.lateTime+max(now.Sub(tickTime)-part.LateThreshold, 0), now
	}
	return result
}
