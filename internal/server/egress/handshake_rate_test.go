package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/server/egress"
)

func TestHandshakeGrantsDoNotExceedTheSessionRateOfTheCellsInUse(t *testing.T) {
	for cellCount := 1; cellCount <= 2; cellCount++ {
		model, server := startBusyServer(t, 5000, egress.SeedPriority)
		server.isIdle = true
		model.runFor(time.Second)
		now, grantedCount := model.getTime(server), 0
		for shard := range cellCount {
			server.budgets[shard].ReportUsage(now, egress.CellUsage{HasGroup: true})
		}
		for range session.MaxServerHandshakeRate {
			if server.pool.ReserveHandshake(now, &egress.HandshakeTicket{}, 1700) {
				grantedCount++
			}
		}
		if expected := cellCount * session.MaxServerHandshakeRate / int(time.Second/egress.SlotDuration); grantedCount != expected {
			t.Errorf("%d cells: one slot granted %d handshakes, expected %d", cellCount, grantedCount, expected)
		}
	}
}
