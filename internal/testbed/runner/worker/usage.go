//go:build linux

package worker

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// readCPUTime returns the processor time of all of the server's programs so far. It is safe for concurrent use.
func (process *serverProcess) readCPUTime() time.Duration {
	process.usageMutex.Lock()
	defer process.usageMutex.Unlock()
	if process.running == nil {
		return process.cpuTime
	}
	// This is clock_getcpuclockid(3): the process ID above the 3 bits that select the scheduler's clock.
	const schedulerClock = 2
	var reading unix.Timespec
	_ = unix.ClockGettime(int32(^process.running.command.Process.Pid<<3|schedulerClock), &reading) // An unexpected exit is noted already.
	return process.cpuTime + time.Duration(reading.Nano())
}

// setRunning replaces the running program, and keeps the processor time of the previous one.
func (process *serverProcess) setRunning(instance *processInstance) {
	cpuTime := process.readCPUTime()
	process.usageMutex.Lock()
	defer process.usageMutex.Unlock()
	process.running, process.cpuTime = instance, cpuTime
}

// sampleCPUTimes reads the processor time of the worker's servers at the start and the end of the measured time.
func (worker *worker) sampleCPUTimes(ctx context.Context) {
	for _, at := range []time.Duration{worker.Plan.Scenario.Warmup, worker.Plan.End} {
		if worker.clock.waitUntil(ctx, at) != nil {
			return
		}
		for _, proxy := range worker.servers {
			proxy.process.measuredCPUTime = proxy.process.readCPUTime() - proxy.process.measuredCPUTime
		}
	}
}

// readPeakResidentBytes returns 0 if the process has ended. The peak of getrusage would include the
// worker's memory, which the process shared until it executed the program.
func readPeakResidentBytes(processID int) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, _ = fmt.Sscan(value, &kibibytes)
	return kibibytes << 10
}
