package campaign_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// In these trials a speaker who was never on air loses chunks with an old or damaged spool.
func TestLostBackstageChunksKeepTheExportComplete(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7004660, 7004878)
}

// In this trial the attendees' picture in the fallback region starts before a server counts them.
func TestProgrammeHasTheFirstPictureOfAFallbackRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7004835)
}

// In this trial a cut-off region takes the end between two reboots, while its speaker uses the fallback region.
func TestExportNamesFramesBeforeAnEndThatNoClockDates(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7004899)
}

// In this trial two computers of one speaker overlap, and their clocks date the frame at the boundary a few milliseconds apart.
func TestProgrammeHasTheAudioAtTheStartOfAnOverlapOnce(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7200319)
}

// In these trials a speaker marks frames as off air, since its fallback region lacks the command that put it on air.
func TestSpeakerFollowsTheStateOfItsFallbackRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7004280, 7004828)
}

// In this trial a speaker crashes while its disk stalls. The speaker's files have each frame once, and the servers have two versions.
func TestServersStoreEachHeldFrameOnceAfterACrashOnAStalledDisk(t *testing.T) {
	t.Parallel()
	checkSeedsPass(knownbug.ExpectFailure(t, "J-13", `problems\n  wrong_chunk: count is \d+; at [\d.]+ s recording holds frame 0 in [^\n]*, expected it once\nexpected none$`), 8001179)
}

func TestRestartedSpeakerKeepsAnEndOnItsFallbackRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9000962)
}

// In this trial a speaker hears two regions with different logs of equal length, and only its own has gone live.
func TestSpeakerStaysOnAirWhileItsFallbackRegionLacksTheStart(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9000451)
}

// In this trial a speaker loses its disk during a resend.
func TestExportStatusIsTrueAfterALossDuringAResend(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9100496)
}

// In this trial a restore loses the start of an epoch from after the end.
func TestExportIsCompleteWithoutTheOffAirStartOfAStream(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9101364)
}

// In this trial a restore loses saved chunks from the start of a stream.
func TestExportIsNotCompleteWithoutTheSavedStartOfAStream(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9500850)
}

// In this trial a speaker has a second program.
func TestCommandAtACutOffServerStopsMediaThroughTheFallbackRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9501342)
}

func TestEndAtACutOffServerStopsMediaWhileItsSiblingsArePaused(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9501165)
}

func TestProgrammeHasTheFirstKeyFrameOfTheOnlyPicture(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 8100295)
}
