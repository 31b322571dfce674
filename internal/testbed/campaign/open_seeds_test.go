package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// In this trial a server answers a request for audio while its outgoing packets are dropped.
func TestRepeatedRequestAfterBlockedOutputIsNoPriorityViolation(t *testing.T) {
	checkSeedsPass(t, 1502610)
}

func TestMobileAttendeeKeepsThePictureAfterTheLastFault(t *testing.T) {
	checkSeedsPass(t, 1502668)
}

// In these trials a restore loses only off-air media from after the end, or a sound check that is deleted later.
func TestExportStatusIsTrueAfterRestores(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 4000002, 4000049, 4000059)
}

func TestSwitchToACongestedSpeakerIsNoViolation(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 4200284)
}

// In these trials, which have pages, a restore loses off-air chunks that a speaker has reported and saved.
func TestRestoreDoesNotReopenAClosedEpoch(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 5000032, 5000090, 5002067)
}

// In this trial a speaker crashes after it has reported chunks that had not reached its spool.
func TestRestartClosesAnEpochWhoseSpoolLacksReportedChunks(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 5000313)
}

func TestProgrammeKeepsAKeyFrameBeforeItsFirstTurn(t *testing.T) {
	checkSeedsPass(t, 5000142)
}

// A speaker starts after the end and the backup, and crashes at the restore, which loses that start's chunks and its final report.
func TestRestoreThatLosesAStartAfterTheEndKeepsTheExportComplete(t *testing.T) {
	checkSeedsPass(t, 5002903)
}

func TestPageOnTCPRecoversFromAStalledReadAndServerRestarts(t *testing.T) {
	checkSeedsPass(t, 5002389)
}

func TestPageOnTCPRegainsThePictureAtTheCapAfterServerStalls(t *testing.T) {
	checkSeedsPass(t, 5003058)
}

func TestTwoComputersOfOneSpeakerRecordEachFrameOnce(t *testing.T) {
	checkSeedsPass(t, 5003095)
}

func TestClearedSoundCheckStaysDeletedAfterARestoreAndAResend(t *testing.T) {
	checkSeedsPass(knownbug.ExpectFailure(t, "n-campaign11", `problems\n  wrong_deletion: .* which was saved before a complete deletion\nexpected none$`), 5103195)
}

func TestOfflineEpochAndASecondProgramRecordEachFrameOnce(t *testing.T) {
	checkSeedsPass(t, 5103137)
}
