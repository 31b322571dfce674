package workload_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/testutil"
	"example.com/meshrelay/internal/testbed/workload"
)

// checkAudioFrom requires minShare of the due audio in each second from firstSecond to endSecond, and no violation.
func checkAudioFrom(t *testing.T, meeting *workload.Workload, minShare float64, firstSecond, endSecond int) {
	t.Helper()
	source, err := scenario.Parse("workload.yaml", []byte(meeting.FormatScenario()))
	testutil.CheckNoError(t, err)
	source.Duration = time.Duration(endSecond) * time.Second
	outcome, err := simulator.Run(t.Context(), simulator.Options{Settings: settings.GetDefaults(), Plan: plan.New(source)})
	testutil.CheckNoError(t, err)
	for name, count := range outcome.Result.Violations {
		if count > 0 {
			t.Errorf("%s is %d, expected 0", name, count)
		}
	}
	checkedCount := 0
	for _, point := range outcome.Result.Timeline {
		if audio := point.DueCounts[stripe.AudioLevel]; point.Second >= firstSecond && audio.Due > 0 {
			if checkedCount++; audio.OnTime < minShare*audio.Due {
				t.Errorf("second %d has %.3f of the due audio, expected at least %v", point.Second, audio.OnTime/audio.Due, minShare)
			}
		}
	}
	if checkedCount != endSecond-firstSecond {
		t.Errorf("audio was due in %d seconds, expected %d", checkedCount, endSecond-firstSecond)
	}
}

// With the digests of video in their manifests, the floor pays for about 100 offices.
func TestFloorCarriesTheAudioOf125SmallOffices(t *testing.T) {
	t.Parallel()
	offices := newHomes(1, "udp_blocked", 50e6)
	offices.Delay, offices.Site = 2*time.Millisecond, scenario.Site{Size: 3, Uplink: 20e6, Downlink: 100e6}
	checkAudioFrom(t, newSmallWorkload(375, offices), 0.97, 8, 12)
}

// With a first cohort that plays video, a fifth had audio in the first two seconds.
func TestSmallBurstOfPagesGetsItsAudioBeforeVideoEarnsCredit(t *testing.T) {
	t.Parallel()
	meeting := newSmallWorkload(350, newHomes(1, "cone", 1.2e6))
	meeting.PagePercent, meeting.WarmupSeconds = 100, 2
	checkAudioFrom(t, meeting, 0.6, 0, 4)
}

func TestSmallAudienceAdmitsNewcomersWhileItReturnsFromARestart(t *testing.T) {
	t.Parallel()
	meeting := newSmallWorkload(250, newHomes(1, "cone", 5e6))
	meeting.Events = []workload.Event{{Start: 1, End: 2, Keys: "action: join, region: audience, count: 60, over: 1s"}}
	for index := range meeting.ServerCount {
		meeting.Events = append(meeting.Events, workload.Event{End: 4, Keys: fmt.Sprintf("action: kill_server, for: 4s, server: {region: audience, index: %d}", index)})
	}
	checkAudioFrom(t, meeting, 0.95, 8, 10)
}
