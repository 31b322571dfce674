package egress_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/server/egress"
)

// splitRegion is the two accounts of one region's attendees: that of its own servers, and that of its fallback region.
type splitRegion struct {
	home, guest *regionModel
	// guestShare is 0 before the split. Without isConnected, neither account hears the other.
	guestShare  float64
	isConnected bool
}

func sumFloorUse(model *regionModel) (share float64) {
	for _, server := range model.servers {
		share += server.pool.GetFloorUse(model.getTime(server))
	}
	return min(share, 1)
}

func cedeFloor(model *regionModel, division egress.FloorDivision) {
	for _, server := range model.servers {
		server.pool.CedeFloor(division)
	}
}

func (region *splitRegion) runFor(duration time.Duration) {
	for range duration / egress.SlotDuration {
		var homeDivision, guestDivision egress.FloorDivision
		if region.isConnected {
			guestDivision.PartnerUse = sumFloorUse(region.home)
		}
		if region.isConnected && region.guestShare > 0 {
			homeDivision = egress.FloorDivision{PartnerShare: region.guestShare, PartnerUse: sumFloorUse(region.guest)}
			guestDivision.PartnerShare = 1 - region.guestShare
		}
		cedeFloor(region.home, homeDivision)
		cedeFloor(region.guest, guestDivision)
		region.home.runFor(egress.SlotDuration)
		region.guest.runFor(egress.SlotDuration)
	}
}

func setIdle(model *regionModel, isIdle bool) {
	for _, server := range model.servers {
		server.isIdle = isIdle
	}
}

// From the split on, every cell of both accounts sends whatever its pool permits.
func TestWindowsThatSpanTheStartOfASplitHoldOneFloor(t *testing.T) {
	for _, history := range []struct{ wasHomeIdle, wasConnected bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		for _, guestShare := range []float64{0.3, 0.7} {
			t.Run(fmt.Sprintf("%+v/%v", history, guestShare), func(t *testing.T) {
				region := splitRegion{home: newRegionModel(t, 1, 3), guest: newRegionModel(t, 2, 2), isConnected: history.wasConnected}
				setIdle(region.home, history.wasHomeIdle)
				setIdle(region.guest, true)
				region.runFor(15 * time.Second)
				region.guestShare, region.isConnected = guestShare, true
				setIdle(region.home, false)
				setIdle(region.guest, false)
				region.runFor(20 * time.Second)
				both := regionModel{step: region.home.step, servers: append(region.home.servers, region.guest.servers...)}
				if ratio, end := both.findWorstWindow(0); ratio > 1 {
					t.Errorf("the window that ends at %v has %.3f of the floor, expected at most 1", end, ratio)
				}
				totalRate := 0.0
				for index := range both.servers {
					totalRate += both.getSendRate(index, 10*time.Second)
				}
				if totalRate < 0.7*regionFloor {
					t.Errorf("both accounts send %.0f bytes/s from 10 s after the split, expected at least 70%% of %d", totalRate, regionFloor)
				}
			})
		}
	}
}
