package timetable

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/runner/sample"
)

const (
	// goLiveDuration is the time after Go live that has its own row.
	goLiveDuration = 15 * time.Second
	// A machine counts as slower or busier than the median one from outlierFactor times its figure, and for steal time from minStealShare.
	outlierFactor, minStealShare = 1.3, 0.05
)

// Usage is the time of one machine or of the mean of several. Its first five shares are of all processors, and add up to 1.
type Usage struct {
	Machines string `json:"machines"`
	// StartSecond and EndSecond count from the start of the warmup.
	StartSecond int     `json:"start_s"`
	EndSecond   int     `json:"end_s"`
	Computing   float64 `json:"computing"`
	Kernel      float64 `json:"kernel"`
	Disk        float64 `json:"disk"`
	Steal       float64 `json:"steal"`
	Idle        float64 `json:"idle"`
	// WorkerCores and ServerCores are the processor time of the testbed and of the server processes.
	WorkerCores float64 `json:"worker_cores"`
	ServerCores float64 `json:"server_cores"`
	SentMbps    float64 `json:"sent_mbps"`
	// LateShare is the share of stages whose observed lag is above the limit.
	LateShare   float64        `json:"late_stage_share"`
	AudioOnTime checker.Figure `json:"audio_on_time"`
}

// sumSamples covers the seconds that overlap during.
func (machine *Machine) sumSamples(during checker.Period) (sum sample.Sample, secondCount int) {
	end := min(int((during.End+time.Second-1)/time.Second), len(machine.Samples))
	samples := machine.Samples[min(int(during.Start/time.Second), end):end]
	return sample.Sum(samples...), len(samples)
}

func measureUsage(name string, machines []Machine, during checker.Period) Usage {
	var total sample.Sample
	var totalSeconds int
	for _, machine := range machines {
		sum, secondCount := machine.sumSamples(during)
		total, totalSeconds = sample.Sum(total, sum), totalSeconds+secondCount
	}
	getRate := func(counter sample.Counter) float64 {
		return float64(total[counter]) / 1000 / float64(max(totalSeconds, 1))
	}
	return Usage{
		Machines: name, StartSecond: int(during.Start / time.Second), EndSecond: int(during.End / time.Second),
		Computing: total.GetTimeShare(sample.UserTime), Kernel: total.GetTimeShare(sample.KernelTime), Disk: total.GetTimeShare(sample.DiskTime),
		Steal: total.GetTimeShare(sample.StealTime), Idle: total.GetTimeShare(sample.IdleTime),
		WorkerCores: getRate(sample.WorkerTime), ServerCores: getRate(sample.ServerTime), SentMbps: 8 * getRate(sample.SentKilobytes),
		LateShare: total.GetStageShare(sample.LateCount), AudioOnTime: checker.Figure(math.NaN()),
	}
}

func (table *Table) addUsages(run *plan.Plan, machines []Machine) {
	measured := checker.Period{Start: run.Scenario.Warmup, End: run.End}
	boundaries := []time.Duration{0, measured.Start, measured.End}
	if goLiveTime, startsWaiting := run.GetGoLiveTime(); startsWaiting {
		boundaries = append(boundaries, goLiveTime, min(goLiveTime+goLiveDuration, run.End))
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for _, role := range []string{"servers", "attendees"} {
		selected := slices.DeleteFunc(slices.Clone(machines), func(machine Machine) bool { return (machine.ServerCount > 0) != (role == "servers") })
		for index := 1; index < len(boundaries) && len(selected) > 0; index++ {
			name := fmt.Sprintf("%d with %s", len(selected), role)
			table.Periods = append(table.Periods, measureUsage(name, selected, checker.Period{Start: boundaries[index-1], End: boundaries[index]}))
		}
	}
	for index, machine := range machines {
		usage := measureUsage(fmt.Sprintf("%d: %s, %d cores", machine.Worker, machine.Address, machine.CoreCount), machines[index:index+1], measured)
		usage.AudioOnTime = checker.Figure(machine.Waits.AudioOnTime) / checker.Figure(machine.Waits.AudioOwed)
		table.Machines = append(table.Machines, usage)
	}
}

// load is what explainDelay compares between machines.
type load struct{ stealShare, microsecondsPerStage, stagesPerCoreSecond, idleShare float64 }

func measureLoad(machine *Machine, during checker.Period) load {
	sum, secondCount := machine.sumSamples(during)
	return load{
		stealShare: sum.GetTimeShare(sample.StealTime), idleShare: sum.GetTimeShare(sample.IdleTime),
		microsecondsPerStage: 1000 * sum.GetStageShare(sample.WorkerTime),
		stagesPerCoreSecond:  float64(sum[sample.StageCount]) / float64(max(secondCount*machine.CoreCount, 1)),
	}
}

// explainDelay compares last with the median of peers, which include it.
func explainDelay(run *plan.Plan, last *Machine, peers []*Machine, during checker.Period) string {
	getMedian := func(getValue func(load) float64) float64 {
		var values []float64
		for _, peer := range peers {
			values = append(values, getValue(measureLoad(peer, during)))
		}
		slices.Sort(values)
		return values[(len(values)-1)/2]
	}
	own := measureLoad(last, during)
	if last.HasFailed {
		return "a fault: the worker or its server failed"
	}
	if median := getMedian(func(peer load) float64 { return peer.stealShare }); own.stealShare > max(minStealShare, outlierFactor*median) {
		return fmt.Sprintf("a slower machine: %.0f%% steal time, against %.0f%%", 100*own.stealShare, 100*median)
	}
	if median := getMedian(func(peer load) float64 { return peer.stagesPerCoreSecond }); own.stagesPerCoreSecond > outlierFactor*median {
		return fmt.Sprintf("more work: %.0f stages a second on each core, against %.0f", own.stagesPerCoreSecond, median)
	}
	if median := getMedian(func(peer load) float64 { return peer.microsecondsPerStage }); own.microsecondsPerStage > outlierFactor*median {
		return fmt.Sprintf("a slower machine: %.1f µs for a stage, against %.1f", own.microsecondsPerStage, median)
	}
	reason := fmt.Sprintf("waiting for others: %.0f%% idle", 100*own.idleShare)
	if index := slices.IndexFunc(run.Events, func(event plan.Event) bool { return event.Start >= during.Start && event.Start < during.End }); index >= 0 {
		reason += fmt.Sprintf(", with the scenario's events from %v at second %.0f on", run.Events[index].Action, run.Events[index].Start.Seconds())
	}
	return reason
}
