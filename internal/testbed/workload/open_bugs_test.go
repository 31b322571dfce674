package workload_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/testutil"
	"example.com/meshrelay/internal/testbed/workload"
)

func checkNoProblem(t testing.TB, meeting *workload.Workload, kind string) {
	t.Helper()
	problems, err := meeting.Simulate(t.Context(), simulator.Options{Settings: settings.GetDefaults()})
	if err != nil {
		t.Fatal(err)
	}
	for _, problem := range problems {
		if problem.Kind == kind {
			t.Errorf("%s: %s", kind, problem.Detail)
		}
	}
}

func TestFloorCarriesTheAudioThatIsDueOnTCP(t *testing.T) {
	t.Parallel()
	checkNoProblem(knownbug.ExpectFailure(t, "U7", `^audio_stall: .* played (\S+)% of the audio`).WithMinimum(72), newSmallWorkload(220, newHomes(1, "udp_blocked", 1e6)), "audio_stall")
}

// The condition is in docs/reference/promises.md.
func TestFloorKeepsTheAudioOf170WhenMoreAreOnTCP(t *testing.T) {
	t.Parallel()
	const attendeeCount, expectedCount = 220, 170
	meeting := newSmallWorkload(attendeeCount, newHomes(1, "udp_blocked", 1e6))
	source, err := scenario.Parse("workload.yaml", []byte(meeting.FormatScenario()))
	testutil.CheckNoError(t, err)
	outcome, err := simulator.Run(t.Context(), simulator.Options{Settings: settings.GetDefaults(), Plan: plan.New(source)})
	testutil.CheckNoError(t, err)
	if count := outcome.Result.Violations["egress_cap"]; count > 0 {
		t.Errorf("egress_cap is %d, expected 0", count)
	}
	for _, point := range outcome.Result.Timeline {
		audio := point.DueCounts[stripe.AudioLevel]
		if point.Second >= meeting.GetFirstJudgedSecond() && attendeeCount*audio.OnTime < expectedCount*audio.Due {
			t.Errorf("second %d has the audio of %.0f attendees, expected at least %d", point.Second, attendeeCount*audio.OnTime/audio.Due, expectedCount)
		}
	}
}

// With one manifest in each packet, the floor pays for 140.
func TestFloorCarriesTheAudioOf165OnTCP(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, newSmallWorkload(165, newHomes(1, "udp_blocked", 1e6)), "due_audio")
}

func TestAudioOnTCPStartsWithinTenSecondsWhereVideoPaysForIt(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, workload.DrawWithAgents(70127), "audio_stall")
}

func TestLargeMeetingWhoseUplinksCarryOnlyAudioKeepsTheCap(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, newSmallWorkload(1000, newHomes(1, "cone", 500e3)), "egress_cap")
}

func TestAudioBeyondTheFloorOutlastsADownlinkOutage(t *testing.T) {
	checkNoProblem(knownbug.ExpectFailure(t, "U8", `^audio_stall: (\d+) times`).WithMaximum(10), workload.DrawWithAgents(43), "audio_stall")
}

func TestLargeMeetingOfAudioWithHalfBehindSymmetricNATsKeepsTheCap(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, workload.DrawWithAgents(70324), "egress_cap")
}
