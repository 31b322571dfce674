//go:build linux

package worker

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/runner/part"
)

const progressSampleCount = 10

// readMachine returns the counters of this machine and this process.
func readMachine() (sample part.Sample, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return sample, fmt.Errorf("sample the machine: %w", err)
	}
	var usage unix.Rusage
	system, statError := files.Stat()
	devices, deviceError := files.NetDev()
	if err := errors.Join(statError, deviceError, unix.Getrusage(unix.RUSAGE_SELF, &usage)); err != nil {
		return sample, fmt.Errorf("sample the machine: %w", err)
	}
	times := system.CPUTotal
	for counter, seconds := range map[part.Counter]float64{
		part.UserTime: times.User + times.Nice, part.KernelTime: times.System + times.IRQ + times.SoftIRQ,
		part.DiskTime: times.Iowait, part.StealTime: times.Steal, part.IdleTime: times.Idle,
	} {
		sample[counter] = int64(seconds * 1000)
	}
	sample[part.WorkerTime] = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Milliseconds()
	for name, device := range devices {
		if name != "lo" { // A tunnel and the device beneath it count the same bytes.
			sample[part.SentKilobytes] = max(sample[part.SentKilobytes], int64(device.TxBytes/1000))
		}
	}
	return sample, nil
}

// takeSample returns the counters since the start of the machine or the process.
func (worker *worker) takeSample() part.Sample {
	sample, err := readMachine()
	worker.noteProblem(err)
	for _, loop := range worker.loops {
		published := loop.published.Load()
		for counter := range sample {
			sample[counter] += published[counter]
		}
	}
	for _, server := range worker.servers {
		sample[part.ServerTime] += server.process.readCPUTime().Milliseconds()
	}
	return sample
}

// publishCounters lets the sampler read the loop's counters without stopping it.
func (loop *loop) publishCounters() {
	var sample part.Sample
	sample[part.StageCount], sample[part.LateCount] = loop.lags[part.ObservedLag].CountAbove(part.LateThreshold)
	_, sample[part.BacklogCount] = loop.lags[part.RealTimeLag].CountAbove(part.LateThreshold)
	sample[part.StartedCount] = int64(loop.statistics.AttendeeCount)
	loop.published.Store(&sample)
}

// runSampler returns the increase of the counters in each second of the run, until ctx ends.
func (worker *worker) runSampler(ctx context.Context) (samples []part.Sample) {
	if worker.clock.waitUntil(ctx, 0) != nil {
		return nil
	}
	for previous := worker.takeSample(); worker.clock.waitUntil(ctx, time.Duration(len(samples)+1)*time.Second) == nil; {
		current := worker.takeSample()
		samples, previous = append(samples, current.Subtract(previous)), current
		if len(samples)%progressSampleCount == 0 {
			worker.writeProgress(samples, current[part.StartedCount])
		}
	}
	return samples
}

func (worker *worker) writeProgress(samples []part.Sample, startedCount int64) {
	sum := part.SumSamples(samples[len(samples)-progressSampleCount:])
	getPercent := func(counter part.Counter) float64 {
		return 100 * float64(sum[counter]) / float64(max(sum[part.StageCount], 1))
	}
	fmt.Fprintf(worker.Progress, "worker %d: %ds of %v, %d attendees started, %d stages/s, %.1f of %d cores, %.1f stolen, %.2f%% of stages over %v late (%.2f%% in real time)\n",
		worker.Index, len(samples), worker.Plan.End, startedCount, sum[part.StageCount]/progressSampleCount, float64(sum[part.WorkerTime])/1000/progressSampleCount, runtime.NumCPU(),
		float64(sum[part.StealTime])/1000/progressSampleCount, getPercent(part.LateCount), part.LateThreshold, getPercent(part.BacklogCount))
}
