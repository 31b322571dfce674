package campaign_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOutageSeedsDrawFallbackRegionsOfficesAndAccessFaults(t *testing.T) {
	const faultTime = 16 * time.Second
	kinds := map[campaign.Kind]bool{}
	var settledFallbackCount, officeCount int
	for offset := range uint64(100) {
		trial, err := campaign.DrawTrial(campaign.FirstOutageSeed + offset)
		testutil.CheckNoError(t, err)
		first, uptime := trial.Meeting.Regions[0], trial.Meeting.Uptime
		if first.FallbackRegion != "" && uptime > 20*time.Second {
			settledFallbackCount++
		}
		if first.HasFirewalledOffices {
			officeCount++
		}
		for _, fault := range trial.Faults {
			if kinds[fault.Kind] = true; fault.Start <= uptime || fault.End > uptime+faultTime {
				t.Errorf("seed %d drew %+v, expected a period within %v after the uptime of %v", trial.Meeting.Seed, fault, faultTime, uptime)
			}
		}
	}
	if settledFallbackCount < 20 || officeCount < 20 {
		t.Errorf("100 seeds drew %d settled fallback regions and %d regions of offices, expected at least 20 of each", settledFallbackCount, officeCount)
	}
	for _, kind := range []campaign.Kind{campaign.CutBackbone, campaign.BlockToServers, campaign.BlockFromServers} {
		if !kinds[kind] {
			t.Errorf("100 seeds drew no %s, expected some", kind)
		}
	}
}

func TestExportIsCompleteAfterARestoreOfABackupFromBeforeASpeakersReturn(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 6001214)
}

func TestFallbackRegionStopsPlayingAtAnEndInTheHomeRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 6100021, 6100126, 6100134, 6100153)
}

func TestAttendeesUseTheFallbackRegionWhileTheirLastServerIsNotReady(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7004329, 7004994)
}

func TestRestoreOfAFallbackRegionLosesOnlyWhatItSavedAfterTheBackup(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 6100206)
}

func TestProgrammeHasTheKeyFrameOfTheOnlyPicture(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 6100102)
}

func TestAttendeeBehindAProxyRegainsThePictureAfterOutages(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 6100323, 7000453, 7001058)
}

func TestAttendeeOnTCPRegainsThePictureAfterAStallInTheFallbackRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 7000441, 7002065)
}

// No padding is refused before the attendee's return, 4 s after the stall.
func TestAttendeeOnTCPKeepsThePictureThroughAStallInTheFallbackRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 9500907)
}

func TestExportNamesFramesBeforeACommandBetweenTwoRebootsOfACutOffRegion(t *testing.T) {
	t.Parallel()
	checkSeedsPass(t, 6000010)
}
