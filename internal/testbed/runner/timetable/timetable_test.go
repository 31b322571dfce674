package timetable_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/runner/sample"
	"example.com/meshrelay/internal/testbed/runner/timetable"
	"example.com/meshrelay/internal/testbed/scenario"
)

// buildTable has 20 machines, of which the one at index n has its first audio 10(n + 1) ms after Go live. change edits each second of the last.
func buildTable(t *testing.T, change func(second *sample.Sample)) *timetable.Table {
	t.Helper()
	source, err := scenario.Load("../../../../scenarios/all-browsers.yaml")
	if err == nil {
		source, err = source.ApplyScale(0.001)
	}
	if err != nil {
		t.Fatal(err)
	}
	machines := make([]timetable.Machine, 20)
	for index := range machines {
		second := sample.Sample{sample.UserTime: 3000, sample.KernelTime: 1000, sample.IdleTime: 4000, sample.WorkerTime: 3500, sample.StageCount: 1e6, sample.SentKilobytes: 1000}
		if index == len(machines)-1 {
			change(&second)
		}
		machines[index] = timetable.Machine{Worker: index, CoreCount: 8, Samples: slices.Repeat([]sample.Sample{second}, 180)}
		machines[index].Waits.LiveAudio.AddSample(time.Duration(index+1) * 10 * time.Millisecond)
	}
	return timetable.New(plan.New(source), settings.GetDefaults(), machines)
}

func TestTableHasThePhasesAndTheMachinesTime(t *testing.T) {
	table := buildTable(t, func(*sample.Sample) {})
	for _, expected := range []string{
		"| Go live to first audio | 465 | 100 | 180 | 200 | 20 | 100 | 200 |\n\n",
		"| 20 with attendees | 65 to 80 | 38 | 12 | 0.0 | 0 | 50 | 3.50 | 0.00 | 8 | 0.00% |  |",
	} {
		if text := table.FormatMarkdown(); !strings.Contains(text, expected) {
			t.Errorf("the table lacks %q:\n%s", expected, text)
		}
	}
	if _, err := json.Marshal(table); err != nil {
		t.Error(err)
	}
}

func TestTableTellsWhyTheLastWereLast(t *testing.T) {
	for expected, change := range map[string]func(*sample.Sample){
		"waiting for others: 50% idle":               func(*sample.Sample) {},
		"a slower machine: 25% steal time":           func(second *sample.Sample) { second[sample.IdleTime], second[sample.StealTime] = 2000, 2000 },
		"a slower machine: 7.0 µs for a stage":       func(second *sample.Sample) { second[sample.WorkerTime] *= 2 },
		"more work: 250000 stages a second on each ": func(second *sample.Sample) { second[sample.StageCount] *= 2 },
	} {
		last := buildTable(t, change).Phases[0].LastMachines
		if len(last) != 2 || last[0].Worker != 19 || last[1].Worker != 18 || !strings.HasPrefix(last[0].Reason, expected) {
			t.Errorf("the last machines are %+v, expected 19 with the reason %q, and 18", last, expected)
		}
	}
}
