package tracker_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/wire"
)

func TestSlowUplinksAreSampledUntilOneHasBecomeFaster(t *testing.T) {
	const memberCount = 400
	meeting := newCell(t, 1, 2e6)
	for range memberCount {
		meeting.addPeer(wire.Cone, "", 1e6)
	}
	meeting.runTicks(100)
	meeting.measurementCount = 0
	if meeting.runTicks(100); meeting.measurementCount == 0 || meeting.measurementCount > memberCount/10 {
		t.Errorf("%d measurements in 10 s of constant uplinks, expected 1 to %d", meeting.measurementCount, memberCount/10)
	}
	meeting.measurementCount = 0
	meeting.peers[0].report.UplinkRate *= 10
	if meeting.runTicks(50); meeting.measurementCount < memberCount*9/10 {
		t.Errorf("%d measurements in 5 s after one uplink rose, expected at least %d", meeting.measurementCount, memberCount*9/10)
	}
}
