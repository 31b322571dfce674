package machine

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/runner/part"
)

const (
	// A thread of the probe works for busyTime in each tickInterval, as a worker's loop does.
	tickInterval, busyTime = time.Millisecond, 500 * time.Microsecond
	// stateBytes is the state of a loop's pages.
	stateBytes = 64 << 20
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
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	results := make([]threadResult, runtime.NumCPU())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(results) + 1))
	var group sync.WaitGroup
	start := time.Now()
	for index := range results {
		group.Go(func() { results[index] = runThread(ctx) })
	}
	group.Wait()
	probe, elapsed := Probe{CoreCount: len(results)}, time.Since(start)
	for _, result := range results {
		probe.Speed += float64(getMedian(result.stepCounts)) / busyTime.Seconds() / 1e6 / float64(len(results))
		probe.LateShare += result.lateTime.Seconds() / elapsed.Seconds() / float64(len(results))
	}
	return probe, nil
}

func runThread(ctx context.Context) (result threadResult) {
	state := make([]byte, stateBytes)
	for index := 0; index < stateBytes; index += 4096 {
		state[index] = 1
	}
	for tickTime := time.Now(); ctx.Err() == nil; {
		start, stepCount := time.Now(), 0
		for ; time.Since(start) < busyTime; stepCount++ {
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
