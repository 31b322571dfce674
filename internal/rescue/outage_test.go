package rescue_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/rescue"
)

// startOutage returns a region in which cell 0 delivers and has been cut off for 0.7 s. Cell 1 is its backup.
func startOutage(t *testing.T) *lendingRegion {
	t.Helper()
	region := newLendingRegion()
	region.deliveredRates[0], region.demands[1] = 100*fullRate, rescue.Demand{AudioLoad: usableFloor, StandbyAudioLoad: usableFloor / 10}
	if region.runSlots(50); region.budgets[1].HasOutage(region.now) {
		t.Fatal("cell 1 has an outage while all summaries arrive, expected none")
	}
	region.isCutOff[0] = true
	if region.runSlots(7); !region.budgets[1].HasOutage(region.now) {
		t.Fatal("cell 1 has no outage after cell 0 was cut off, expected one")
	}
	return region
}

func (region *lendingRegion) runSlots(slotCount int) {
	for range slotCount {
		region.runSlot(func() time.Duration { return rescue.SlotDuration })
	}
}

func TestFloodIsLimitedUntilTheOutageEnds(t *testing.T) {
	const packetBytes, slotCount = 1000, 5 * slotsPerSecond
	region := startOutage(t)
	budget := region.budgets[1]
	measureFloodShare := func() float64 {
		admittedBytes := 0.0
		for range slotCount {
			region.runSlots(1)
			for offeredBytes := 0.0; offeredBytes < budget.GetRate()*rescue.SlotDuration.Seconds(); offeredBytes += packetBytes {
				if budget.AdmitSurplus(region.now, packetBytes) && budget.SpendBytes(region.now, packetBytes) {
					admittedBytes += packetBytes
				}
			}
		}
		return admittedBytes / (5 * budget.GetRate())
	}
	if share := measureFloodShare(); share > 0.15 {
		t.Errorf("a flood gets %.2f of the rate in the outage, expected at most 0.15", share)
	}
	region.runSlots(2 * slotsPerSecond)
	if share := measureFloodShare(); share < 0.5 {
		t.Errorf("a flood gets %.2f of the rate after the outage, expected at least 0.5", share)
	}
}

func TestLenderAnswersABackupsAudioShortageAtOnce(t *testing.T) {
	region := startOutage(t)
	backup, lender, now := region.budgets[1], region.budgets[2], region.now
	for backup.CanSpend(now, rescue.LeafRescuePriority, 1000) {
		backup.Charge(now, 1000)
	}
	lender.HandleSummary(now, 1, backup.BuildSummary(now, region.demands[1]))
	lender.BuildSummary(now, idle)
	if lender.HandleSummary(now, 1, backup.BuildSummary(now, region.demands[1])); lender.IsSummaryDue() {
		t.Fatal("the lender has a summary due after an unchanged claim, expected none")
	}
	for backup.CanSpend(now, rescue.AudioPriority, 1000) {
		backup.Charge(now, 1000)
	}
	if lender.HandleSummary(now, 1, backup.BuildSummary(now, region.demands[1])); !lender.IsSummaryDue() {
		t.Error("the lender has no summary due after the backup refused audio, expected one")
	}
}
