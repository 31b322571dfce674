//go:build linux

package worker

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"example.com/meshrelay/internal/testbed/runner/part"
	"example.com/meshrelay/internal/testbed/runner/sample"
)

const progressSampleCount = 10

// takeSample returns the counters since the start of the machine or the process.
func (worker *worker) takeSample() sample.Sample {
	counters, err := sample.ReadMachine()
	worker.noteProblem(err)
	for _, loop := range worker.loops {
		counters = sample.Sum(counters, *loop.published.Load())
	}
	for _, server := range worker.servers {
		counters[sample.ServerTime] += server.process.readCPUTime().Milliseconds()
	}
	return counters
}

// publishCounters lets the sampler read the loop's counters without stopping it.
func (loop *loop) publishCounters() {
	var counters sample.Sample
	counters[sample.StageCount], counters[sample.LateCount] = loop.lags[part.ObservedLag].CountAbove(part.LateThreshold)
	_, counters[sample.BacklogCount] = loop.lags[part.RealTimeLag].CountAbove(part.LateThreshold)
	counters[sample.ReceivedCount], counters[sample.LateReceivedCount] = loop.lags[part.TransferLag].CountAbove(part.LateThreshold)
	counters[sample.StartedCount] = int64(loop.statistics.AttendeeCount)
	loop.published.Store(&counters)
}

// runSampler returns the increase of the counters in each second of the run, until ctx ends.
func (worker *worker) runSampler(ctx context.Context) (samples []sample.Sample) {
	if worker.clock.waitUntil(ctx, 0) != nil {
		return nil
	}
	for previous := worker.takeSample(); worker.clock.waitUntil(ctx, time.Duration(len(samples)+1)*time.Second) == nil; {
		current := worker.takeSample()
		samples, previous = append(samples, current.Subtract(previous)), current
		if len(samples)%progressSampleCount == 0 {
			worker.writeProgress(samples, current[sample.StartedCount])
		}
	}
	return samples
}

func (worker *worker) writeProgress(samples []sample.Sample, startedCount int64) {
	sum := sample.Sum(samples[len(samples)-progressSampleCount:]...)
	fmt.Fprintf(worker.Progress, "worker %d: %ds of %v, %d attendees started, %d stages/s, %.1f of %d cores, %.1f stolen, %.2f%% of stages over %v late (%.2f%% in real time)\n",
		worker.Index, len(samples), worker.Plan.End, startedCount, sum[sample.StageCount]/progressSampleCount, float64(sum[sample.WorkerTime])/1000/progressSampleCount, runtime.NumCPU(),
		float64(sum[sample.StealTime])/1000/progressSampleCount, 100*sum.GetStageShare(sample.LateCount), part.LateThreshold, 100*sum.GetStageShare(sample.BacklogCount))
}
