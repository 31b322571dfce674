package machine_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/runner/machine"
)

func TestServersGetTheBestMachinesAndSlowOnesFewerAttendees(t *testing.T) {
	probes := []machine.Probe{
		{Address: "slow", CoreCount: 8, Speed: 0.25},
		{Address: "stalling", CoreCount: 8, Speed: 4, StealShare: 0.25},
		{Address: "small", CoreCount: 4, Speed: 1},
		{Address: "fast", CoreCount: 8, Speed: 4},
		{Address: "good", CoreCount: 8, Speed: 1, StealShare: 0.05},
	}
	for expected, selection := range map[string]machine.Selection{
		"fast 16\nsmall 4\ngood 7.6\nslow 4\n":              {ServerWorkerCount: 1, MaxStealShare: 0.1},
		"small 4\nfast 16\ngood 7.6\n":                      {ServerWorkerCount: 1, ServerCoreCount: 4, AttendeeWorkerCount: 2, MaxStealShare: 0.1},
		"fast 16\nsmall 4\ngood 7.6\nslow 4\nstalling 12\n": {MaxStealShare: 1},
	} {
		hosts, err := machine.SelectHosts(probes, selection)
		if actual := machine.FormatHosts(hosts); err != nil || actual != expected {
			t.Errorf("%+v selects %q (%v), expected %q", selection, actual, err, expected)
		}
	}
	if _, err := machine.SelectHosts(probes, machine.Selection{ServerWorkerCount: 2, ServerCoreCount: 4, MaxStealShare: 1}); err == nil {
		t.Error("two servers got the one machine of 4 cores, expected an error")
	}
	if _, err := machine.SelectHosts(append(probes, probes[0]), machine.Selection{MaxStealShare: 1}); err == nil {
		t.Error("two probes of one address are accepted, expected an error")
	}
}

func TestParseHosts(t *testing.T) {
	hosts, err := machine.ParseHosts("# servers\r\na\r\n\r\n b:12001\t2.5 # fast\n")
	if expected := []machine.Host{{Address: "a", Weight: 1}, {Address: "b:12001", Weight: 2.5}}; err != nil || !slices.Equal(hosts, expected) {
		t.Errorf("hosts are %v (%v), expected %v", hosts, err, expected)
	}
	for _, line := range []string{"a b", "a 0", "a -1", "a NaN", "a Inf", "a 1 2"} {
		if _, err := machine.ParseHosts("c\n" + line); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("the error for %q is %v, expected one that names line 2", line, err)
		}
	}
}

func TestProbeMeasuresEveryCore(t *testing.T) {
	probe, err := machine.RunProbe(t.Context(), 200*time.Millisecond)
	if runtime.GOOS != "linux" {
		t.Skip(err)
	}
	if err != nil || probe.CoreCount != runtime.NumCPU() || !(probe.Speed > 0) || !(probe.LateShare >= 0 && probe.LateShare <= 1) || !(probe.StealShare >= 0 && probe.StealShare <= 1) {
		t.Errorf("the probe is %+v (%v), expected %d cores, a speed above 0 and shares of 0 to 1", probe, err, runtime.NumCPU())
	}
}
