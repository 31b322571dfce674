//go:build linux

package worker

import (
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/driver/hugepages"
)

const (
	// A collection takes the loops' processors for 100 ms or more, so the heap may grow to heapGrowthFactor times what is live.
	heapGrowthFactor = 5
	// An attendee has about 0.4 MiB of live heap. With these ballasts, a worker collects less than once a minute.
	ballastBytesPerClient, ballastBytesPerServer = 1 << 20, 64 << 20
	// maxBallastShare of the machine's memory bounds the ballast.
	maxBallastShare = 1.0 / 32
	// setupTime is left between the population of the heap and the start, for opening the hosts and following the clock.
	setupTime = 3 * time.Second
)

// prepareHeap tunes the garbage collector for hosts, of which those below serverHostEnd are servers. The result counts as live
// heap while the caller keeps it. It is never touched, and so takes no memory. The rest of the heap becomes resident until populateDeadline.
func prepareHeap(hosts []int, serverHostEnd int, populateDeadline time.Time) (ballast []byte) {
	var ballastBytes int64
	for _, host := range hosts {
		if host < serverHostEnd {
			ballastBytes += ballastBytesPerServer
		} else {
			ballastBytes += ballastBytesPerClient
		}
	}
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // After a failure there is no ballast.
	ballastBytes = min(ballastBytes, int64(float64(system.Totalram)*float64(system.Unit)*maxBallastShare))
	debug.SetGCPercent(100 * (heapGrowthFactor - 1))
	ballast = make([]byte, ballastBytes)
	hugepages.PopulateHeap(2*heapGrowthFactor*ballastBytes, populateDeadline)
	return ballast
}

// getPopulateDeadline returns the zero time if the workers share one machine, whose memory may not hold all their reserves.
func (worker *worker) getPopulateDeadline() time.Time {
	if worker.addresses[0].Addr().IsLoopback() {
		return time.Time{}
	}
	return worker.StartTime.Add(-setupTime)
}
