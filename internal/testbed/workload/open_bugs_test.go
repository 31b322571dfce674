package workload_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/workload"
)

func checkNoProblem(t *testing.T, meeting *workload.Workload, kind string) {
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
	knownbug.ExpectFailure(t, "U7")
	checkNoProblem(t, newSmallWorkload(220, newHomes(1, "udp_blocked", 1e6)), "audio_stall")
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
	knownbug.ExpectIntermittentFailure(t, "U8")
	checkNoProblem(t, workload.DrawWithAgents(43), "audio_stall")
}

func TestLargeMeetingOfAudioWithHalfBehindSymmetricNATsKeepsTheCap(t *testing.T) {
	t.Parallel()
	checkNoProblem(t, workload.DrawWithAgents(70324), "egress_cap")
}
