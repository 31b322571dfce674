package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The fallback region is 169 ms away, and the attendees keep their neighbors.
func TestAttendeesOnTCPFinishTheHandshakeWithADistantFallbackRegion(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 9500720, 6, 33, 37)
	checkFaultsPass(t, 8000568, 27, 28, 29, 30, 31, 44, 45, 46)
}

// That server is the assigned backup, and has failed the attendee a second before.
func TestAttendeeDialsTheOnlyServerThatAnswersItsProbe(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 9100214, 5, 42, 43)
}

func TestParticipantThatIsBlockedFromTheLastServerMayUseTheFallbackRegion(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 9100178, 8, 13, 14)
	checkFaultsPass(t, 9500123, 5, 10, 11)
}

func TestProducerRepeatsACompleteCommandThatAllDisksHaveLost(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 9001314, 1, 26, 38, 39)
}

// The supplier of an office is blocked from the last server, and its consumers are not.
func TestConsumerTriesItsBackupBeforeItFollowsItsSupplierToTheFallbackRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9500123)
}

// A policer drops the probes of agents on UDP, whose servers still answer on TCP.
func TestPolicedAgentsStayInTheirRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 12100072, 12200020)
}

// The removed attendee never reaches a server, so only its supplier can stop it.
func TestSupplierDropsARemovedAttendeeInTimeAfterARestartOfAllServers(t *testing.T) {
	t.Parallel()
	trial, err := campaign.DrawTrial(8000804)
	testutil.CheckNoError(t, err)
	removed := trial.Plan.GetAttendeeHost(1)
	for index, fault := range trial.Faults {
		if fault.Host == removed && fault.Kind == campaign.BlockToServers {
			trial.Faults[index].End = trial.Plan.End
		}
	}
	verdict := trial.Run(t.Context(), getDefaultOptions())
	if verdict.Result == nil {
		t.Fatalf("the trial has the problems\n%vexpected a result", verdict)
	}
	for _, example := range verdict.Result.Examples[checker.RemovedAdmitted.String()] {
		t.Errorf("%s %s", example.Node, example.Detail)
	}
}

// All servers restart. Its supplier on the LAN has sent the new timeline before the attendee suspected its primary.
func TestOfficeMemberLeavesADeadPrimaryForABackupThatAnswers(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9500702)
}

// The region that takes the end loses power 2.7 s later, and the export withholds frames from before that command.
func TestExportHasTheFramesBeforeAnEndWhoseRegionLosesPower(t *testing.T) {
	t.Parallel()
	checkSeedsPass(knownbug.ExpectFailure(t, "n-campaign13",
		`problems\n  on_air_not_exported: count is 1\d\d; at 2[89]\.\d+ s [^\n]*\(marked: false, [^\n]*cannot be dated closely enough[^\n]*\nexpected none$`), 9600169)
}

// An attendee's last Status is 10 s old, and its only session is its backup in the fallback region, which gets the end 0.3 s late.
func TestAttendeeWithOnlyABackupPlaysNothingAfterAnEndInItsHomeRegion(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 20000195, 1, 2, 7, 8, 9, 10, 11, 12, 17, 30, 31)
}
