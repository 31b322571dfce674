// Package timetable shows where the time of a run on sockets goes: how long each phase took on each machine, what the machines
// did meanwhile, and why the last ones were last. A meeting takes as long as its speakers talk, so its phases are the waits inside it.
package timetable

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/runner/sample"
)

// finishedShare is the share of its requests after which a machine has finished a phase.
const finishedShare = 0.99

// Machine is what one worker measured.
type Machine struct {
	Worker                 int
	Address                string
	CoreCount, ServerCount int
	Waits                  checker.Waits
	// Samples has the increase of the counters in each second of the run.
	Samples []sample.Sample
	// ReadTime is how long the worker took to read and verify the RecordedBytes of its servers.
	ReadTime      time.Duration
	RecordedBytes int64
	HasFailed     bool
}

// Phase is one kind of wait. Its figures are milliseconds.
type Phase struct {
	Name string `json:"name"`
	// Limit is the least time that it could take, and LimitReason how that is counted.
	Limit       checker.Figure `json:"limit_ms"`
	LimitReason string         `json:"limit_reason"`
	// These tell when half of the machines, 90% and the last had finished.
	HalfFinished checker.Figure `json:"half_finished_ms"`
	MostFinished checker.Figure `json:"most_finished_ms"`
	LastFinished checker.Figure `json:"last_finished_ms"`
	// Typical and Slowest are the median and the p99 of the requests of all machines.
	Typical checker.Figure `json:"typical_ms"`
	Slowest checker.Figure `json:"slowest_ms"`
	// LastMachines lists the last machine and the others after MostFinished, the last first.
	LastMachines []LastMachine `json:"last_machines"`
}

// LastMachine tells why a machine was among the last of a phase.
type LastMachine struct {
	Worker   int            `json:"worker"`
	Finished checker.Figure `json:"finished_ms"`
	Reason   string         `json:"reason"`
}

// Table is the result of New.
type Table struct {
	Phases []Phase `json:"phases"`
	// Periods has the mean machine of each role in each period, and Machines each machine in the measured time.
	Periods  []Usage `json:"periods"`
	Machines []Usage `json:"machines"`
}

// New returns the table of a run. It omits the phases without requests.
func New(run *plan.Plan, relaySettings settings.Settings, machines []Machine) *Table {
	table := &Table{}
	for _, definition := range listPhases(run, relaySettings, machines) {
		if phase, hasRequests := measurePhase(run, definition, machines); hasRequests {
			table.Phases = append(table.Phases, phase)
		}
	}
	table.addUsages(run, machines)
	return table
}

func measurePhase(run *plan.Plan, definition phaseDefinition, machines []Machine) (phase Phase, hasRequests bool) {
	type finish struct {
		machine *Machine
		time    checker.Figure
	}
	var finishes []finish
	var pooled checker.Durations
	for index := range machines {
		waits := definition.getWaits(&machines[index])
		if finished := waits.GetPercentile(finishedShare); !finished.IsMissing() {
			finishes = append(finishes, finish{&machines[index], finished})
			pooled.Merge(waits)
		}
	}
	if len(finishes) == 0 {
		return phase, false
	}
	slices.SortStableFunc(finishes, func(left, right finish) int { return cmp.Compare(left.time, right.time) })
	getIndex := func(share float64) int { return int(math.Ceil(share*float64(len(finishes)))) - 1 }
	phase = Phase{
		Name: definition.name, Limit: checker.Figure(definition.limit.Milliseconds()), LimitReason: definition.limitReason,
		HalfFinished: finishes[getIndex(0.5)].time, MostFinished: finishes[getIndex(0.9)].time, LastFinished: finishes[getIndex(1)].time,
		Typical: pooled.GetPercentile(0.5), Slowest: pooled.GetPercentile(0.99),
	}
	var peers []*Machine
	for _, finished := range finishes {
		peers = append(peers, finished.machine)
	}
	for _, last := range slices.Backward(finishes[min(getIndex(0.9)+1, len(finishes)-1):]) {
		during := definition.period
		if during.End == during.Start {
			during.End += time.Duration(last.time) * time.Millisecond
		}
		phase.LastMachines = append(phase.LastMachines, LastMachine{last.machine.Worker, last.time, explainDelay(run, last.machine, peers, during)})
	}
	return phase, true
}
