package egress_test

import (
	"math"
	"testing"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/server/egress"
)

// The 5 that play are fewer than the share of the reports that the ledger trims.
func TestReportsOfWaitingAttendeesDoNotTrimTheCreditOfThoseWhoPlay(t *testing.T) {
	const playingCount = 5
	deliveredRate, reportCount := runLedger(func(ledger *egress.Ledger, account *egress.Account, attendeeIndex int) {
		if attendeeIndex < playingCount {
			ledger.CreditDelivery(account, stripe.FullLevel, ledgerPublishedRate)
		} else {
			ledger.CountWaitingReport(account)
		}
	})
	if expectedRate := float64(playingCount * ledgerPublishedRate); math.Abs(deliveredRate/expectedRate-1) > 0.005 || reportCount != 100 {
		t.Errorf("rate is %.0f from %d reports, expected %.0f from 100", deliveredRate, reportCount, expectedRate)
	}
}

func TestInflatedReportsAreTrimmedAmongThoseWhoPlay(t *testing.T) {
	const playingCount, inflatedCount = 40, 2
	deliveredRate, _ := runLedger(func(ledger *egress.Ledger, account *egress.Account, attendeeIndex int) {
		switch {
		case attendeeIndex < inflatedCount:
			ledger.CreditDelivery(account, stripe.FullLevel, math.MaxInt32)
		case attendeeIndex < playingCount:
			ledger.CreditDelivery(account, stripe.FullLevel, ledgerPublishedRate/2)
		default:
			ledger.CountWaitingReport(account)
		}
	})
	// An inflated report may exceed the others by one histogram level.
	if expectedRate := float64(playingCount * ledgerPublishedRate / 2); math.Abs(deliveredRate/expectedRate-1) > 0.006 {
		t.Errorf("rate is %.0f, expected %.0f", deliveredRate, expectedRate)
	}
}
