package attendee

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
)

// A page that plays sends a Report each second. The sum has no requests, which only the roots of subtrees send without credit.
func TestPeriodicTrafficOfPagesFitsHalfOfTheFloorAtAnySize(t *testing.T) {
	const acknowledgmentBytes, answerBytes = 52, 145
	for _, pageCount := range []float64{100, 500, 4000, 13_000, 45_000, 250_000} {
		floorRate := egress.GetCapRate(0, 0, pageCount) / pageCount
		own := allowance{rate: floorRate, floorRate: floorRate}
		rate := acknowledgmentBytes/reportInterval.Seconds() + answerBytes/own.getStatusInterval().Seconds() +
			(acknowledgmentBytes+answerBytes)/own.getBackupPingInterval().Seconds()
		if rate > 0.4*floorRate {
			t.Errorf("each of %v pages causes %.0f bytes per second, expected at most 40%% of its %.0f of the floor", pageCount, rate, floorRate)
		}
	}
}

func TestFurtherAssociationsResumeInTheOrderOfRank(t *testing.T) {
	scarceTime := clock.Instant(time.Hour)
	for rank, expected := range map[float64]bool{0.1: false, 0.9: true} {
		own := allowance{rate: float64(associationCost) / 2, rank: rank, scarceTime: scarceTime}
		if isDeferring := own.isDeferringAssociations(scarceTime.Add(time.Second / 2)); isDeferring != expected {
			t.Errorf("rank %v defers associations halfway through their payment: %t, expected %t", rank, isDeferring, expected)
		}
	}
}
