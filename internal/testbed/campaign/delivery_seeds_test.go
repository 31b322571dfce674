package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/testutil"
)

// checkFaultsPass runs the trial of seed with only the faults at indexes.
func checkFaultsPass(t testing.TB, seed uint64, indexes ...int) {
	t.Helper()
	trial, err := campaign.DrawTrial(seed)
	testutil.CheckNoError(t, err)
	trial, err = trial.SelectFaults(indexes)
	testutil.CheckNoError(t, err)
	if verdict := trial.Run(t.Context(), getDefaultOptions()); len(verdict.Problems) > 0 {
		t.Errorf("seed %d has the problems\n%vexpected none", seed, verdict)
	}
}

func TestFirewalledOfficeFollowsItsFirstMemberAfterTheLossOfAllServers(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 8000445, 20, 21, 22, 23)
}

func TestAttendeeKeepsThePrimaryThatItFoundDuringAnOutage(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7000733)
}

func TestSupplierThatRejoinsAfterARemovalDropsTheRemovedAttendeeInTime(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 8000804, 30, 40, 54)
}

func TestRemovedAttendeeLearnsOfThatAfterARestartOfAllServers(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 8000804)
}

// An attendee in the fallback region has a neighbor at home, and the notice of the end has not arrived yet.
func TestAttendeePlaysNothingWhileTheNoticeOfAnEndIsInTransit(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7200283, 8000482)
}

// The attendee's server has reported that all have the end, and a neighbor then passes on an earlier manifest.
func TestAttendeeRejectsALateManifestFromBeforeItsSignerHadTheEnd(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9500010)
}

// The home region's first feedback with the end arrives on a session that the speaker has replaced.
func TestSpeakerObeysAnEndAfterAPauseOfItsRegion(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 9501255, 37, 42, 43, 44, 46)
}

func TestSpeakerObeysAShorterLogAtOnce(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7200301)
}

// Its supplier has changed its address during the outage, and the first manifest of the new timeline is idle.
func TestOfficeMemberReplacesADeadSupplierAfterAnIdleManifest(t *testing.T) {
	t.Parallel()
	checkFaultsPass(t, 9001026, 0, 1, 6, 10, 12, 35, 36, 38, 39, 40)
}
