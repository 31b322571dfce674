package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/server/egress"
)

// countGrantsBesideBacklog queues queuedCount handshakes at a server on its floor whose waiting members need that whole floor. It returns
// the number that the next slot grants.
func countGrantsBesideBacklog(t *testing.T, queuedCount int) (grantedCount int) {
	t.Helper()
	const handshakeBytes = 1700
	model, server := startBusyServer(t, 0, egress.SeedPriority)
	server.isIdle = true
	model.runFor(egress.WindowDuration)
	now, tickets := model.getTime(server), make([]egress.HandshakeTicket, queuedCount)
	server.budgets[1].ReportUsage(now, egress.CellUsage{HasGroup: true, BacklogBytes: egress.WindowDuration.Seconds() * regionFloor})
	countGrants := func(elapsed time.Duration) (count int) {
		for index := range tickets {
			if server.pool.ReserveHandshake(now.Add(elapsed), &tickets[index], handshakeBytes) {
				count++
			}
		}
		return count
	}
	firstCount := countGrants(0)
	return countGrants(egress.SlotDuration) - firstCount
}

func TestHandshakesOfABurstWaitForTheAdmissionOfWaitingMembers(t *testing.T) {
	if count := countGrantsBesideBacklog(t, 2000); count != 0 {
		t.Errorf("a slot granted %d handshakes of a burst, expected 0", count)
	}
	if count := countGrantsBesideBacklog(t, 100); count == 0 {
		t.Error("a slot granted no handshake of a short queue, expected the share for failovers")
	}
}
