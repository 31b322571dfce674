package statistics_test

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/cell"
)

func TestRegionWhoseServersNeverSampledTheLiveMeetingIsMissing(t *testing.T) {
	regions := []string{"europe", "america"}
	for _, liveSeconds := range []int{0, 20} {
		europe, america := newRun("europe-1", startSecond), newRun("america-1", startSecond)
		europe.Recorder = statistics.NewRecorder(period, regions, "europe", "europe-1")
		america.Recorder = statistics.NewRecorder(period, regions, "america", "america-1")
		europe.addSeconds(20, cell.Attendee{Subject: "ann"})
		america.addSeconds(liveSeconds)
		// A restored server learns the ended meeting's commands from the other regions.
		america.SetActions(statistics.Actions{Log: []control.Entry{{Action: control.Action{Kind: control.EndMeeting}}}})
		warnings := strings.Join(buildReport(europe, america).Warnings, " ")
		if strings.Contains(warnings, "Region america is missing") != (liveSeconds == 0) {
			t.Errorf("warnings are %q after america sampled %d live seconds, expected it to be missing only after 0", warnings, liveSeconds)
		}
	}
}

func TestRegionThatLacksAPartOfTheLiveTimeIsNamed(t *testing.T) {
	for _, test := range []struct {
		startOffset, sampledSeconds int
		expected                    string
	}{{0, 60, ""}, {2, 56, ""}, {0, 8, "america has figures for 52 s"}, {40, 20, "america has figures for 40 s"}} {
		europe, america := newRun("europe-1", startSecond), newRun("america-1", startSecond+int64(test.startOffset))
		america.Recorder = statistics.NewRecorder(period, nil, "america", "america-1")
		europe.addSeconds(60, cell.Attendee{Subject: "ann"})
		america.addSeconds(test.sampledSeconds)
		warnings := strings.Join(buildReport(europe, america).Warnings, " ")
		if !strings.Contains(warnings, test.expected) || test.expected == "" && warnings != "" {
			t.Errorf("warnings are %q for %+v, expected %q", warnings, test, test.expected)
		}
	}
}

func TestRegionThatSawTheEndIsNotNamedForAServerThatMissedIt(t *testing.T) {
	europe, america := newRun("europe-1", startSecond), newRun("america-1", startSecond)
	america.Recorder = statistics.NewRecorder(period, nil, "america", "america-1")
	europe.addSeconds(20)
	europe.AddSample(statistics.Sample{})
	america.addSeconds(40, cell.Attendee{Subject: "ann"})
	if warnings := buildReport(europe, america).Warnings; len(warnings) > 0 {
		t.Errorf("warnings are %q, expected none", warnings)
	}
}

func TestRegionThatLostTheRestOfTheOnlyAudienceIsNamed(t *testing.T) {
	europe, america := newRun("europe-1", startSecond), newRun("america-1", startSecond)
	america.Recorder = statistics.NewRecorder(period, nil, "america", "america-1")
	europe.addSeconds(40)
	america.addSeconds(22, cell.Attendee{Subject: "ann"})
	if warnings := buildReport(europe, america).Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], "america has figures for 18 s") {
		t.Errorf("warnings are %q, expected one that names 18 s of america", warnings)
	}
}
