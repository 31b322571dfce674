package workload_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/workload"
)

func newHomes(weight int, nat string, uplink scenario.Rate) workload.Class {
	return workload.Class{
		Weight: weight, NAT: nat, Uplink: uplink, Downlink: 20e6, Delay: 12 * time.Millisecond, Queue: 100 * time.Millisecond, LossPercent: 0.2,
	}
}

func newSmallWorkload(attendeeCount int, classes ...workload.Class) *workload.Workload {
	return &workload.Workload{
		Seed: 1, AttendeeCount: attendeeCount, PlannedAttendeeCount: attendeeCount, ServerCount: 3, WarmupSeconds: 4,
		Diameter: 25 * time.Millisecond, BackboneDelay: 50 * time.Millisecond, Classes: classes,
		Media: workload.Media{MainBitrate: 1_200_000, MainFrameRate: 30, ThumbnailFrameRate: 15, AudioFrame: 20 * time.Millisecond},
	}
}

func drawWithoutEvents(seed uint64) *workload.Workload {
	drawn := workload.DrawWithAgents(seed)
	drawn.Events = nil
	return drawn
}

// Each workload is a drawn one that has failed, reduced to its cause.
func TestReducedWorkloadsReachTheDueQuality(t *testing.T) {
	t.Parallel()
	for name, reduced := range map[string]*workload.Workload{
		"audio that only servers can supply":     newSmallWorkload(125, newHomes(1, "symmetric", 1e6)),
		"a picture that only servers can supply": newSmallWorkload(42, newHomes(1, "udp_blocked", 1e6)),
		"upload only behind symmetric NATs":      newSmallWorkload(50, newHomes(1, "symmetric", 20e6), newHomes(4, "none", 1e6)),
		"a large office among small ones":        drawWithoutEvents(1011),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			problems, err := reduced.Simulate(t.Context(), simulator.Options{Settings: settings.GetDefaults(), WorkerCount: 1})
			if err != nil || len(problems) > 0 {
				t.Errorf("the error is %v and the problems are %v, expected none:\n%s", err, problems, reduced.FormatScenario())
			}
		})
	}
}

func TestPagesReachTheDueQualityIfAQuarterCannotUpload(t *testing.T) {
	t.Parallel()
	phones := newHomes(1, "cone", 20e6)
	phones.IsReceiveOnly = true
	meeting := newSmallWorkload(120, newHomes(3, "cone", 8e6), phones)
	meeting.PagePercent = 100
	problems, err := meeting.Simulate(t.Context(), simulator.Options{Settings: settings.GetDefaults(), WorkerCount: 1})
	if err != nil || len(problems) > 0 {
		t.Errorf("the error is %v and the problems are %v, expected none:\n%s", err, problems, meeting.FormatScenario())
	}
}

func TestSmallMeshBesideManyOnTCPGetsMainVideo(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, workload.Draw(31137), "due_main")
}
