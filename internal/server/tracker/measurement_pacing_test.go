package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/wire"
)

func TestMeasurementsOfPagesFitTheIdleProcessorTime(t *testing.T) {
	for idleShare, maxCount := range map[float64]int{0: 1, 0.1: 5, 0.2: 10} {
		meeting := newCell(t, 1, 100e6)
		meeting.hasPages = true
		meeting.tracker.SetIdleShare(idleShare)
		for range 100 {
			meeting.addPeer(wire.Cone, "", 0)
		}
		meeting.runTicks(1)
		if count := meeting.measurementCount; count < 1 || count > maxCount {
			t.Errorf("idle share %v: one tick started %d measurements, expected 1 to %d", idleShare, count, maxCount)
		}
	}
}
