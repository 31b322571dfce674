package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/server/egress"
)

// The rate is above the part of the floor that arrives during a window, so it needs some of what counts in advance.
func TestControlLeavesTheEssentialRate(t *testing.T) {
	model, server := startBusyServer(t, 5000, egress.ControlPriority)
	server.deliveredRate, server.essentialRate, server.overheadRate, server.declaredRate = 0, 0.1*regionFloor, 0.3*regionFloor, 0.4*regionFloor
	model.runFor(time.Second)
	server.forecastBytes = 10 * regionFloor // A burst of retransmissions that the last credit has paid for.
	model.runFor(300 * time.Millisecond)
	server.forecastBytes = 5 * regionFloor
	model.runFor(time.Second)
	server.forecastBytes, server.unpaidBytes = 0, 0
	model.runFor(10 * time.Second)
	if limit := 0.2 * server.essentialRate; server.unpaidBytes > limit {
		t.Errorf("%.0f essential bytes were refused after the burst, expected at most %.0f", server.unpaidBytes, limit)
	}
}
