package attendee

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/wire"
)

// One schedule starts at each position, and all change their mode together at random.
func TestReportsStandForEachIntervalOnceAndKeepTheirPauses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var schedules [wire.SampleStride]reportSchedule
	var deadlines [wire.SampleStride]time.Duration
	for index := range schedules {
		schedules[index].position = index
	}
	canSample := false
	for now := time.Duration(0); now < 500*wire.ReportInterval; now += wire.ReportInterval {
		wasSampling, representedCount, sentCount := canSample, 0, 0
		canSample = canSample != (random.IntN(5) == 0)
		for index := range schedules {
			if !schedules[index].closeInterval(canSample) {
				if now >= deadlines[index] {
					t.Fatalf("schedule %d skips the report at %v, expected one by %v", index, now, deadlines[index])
				}
				continue
			}
			var report wire.Report
			schedules[index].describeReport(&report, true)
			deadlines[index], sentCount = now+wire.ReportInterval+report.Pause, sentCount+1
			if report.IsSample {
				representedCount += wire.SampleStride
			} else if report.Pause == 0 {
				representedCount++
			}
		}
		if representedCount != len(schedules) || wasSampling && canSample && sentCount != 1 {
			t.Fatalf("at %v, %d reports stand for %d, expected %d, from 1 report while sampling", now, sentCount, representedCount, len(schedules))
		}
	}
}
