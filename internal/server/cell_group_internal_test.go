package server

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/egress"
)

const testTime = clock.Instant(time.Hour)

// newServerWithGuests returns a server of region us with two cells each for us, and for its guest regions eu and asia.
func newServerWithGuests() *Server {
	server := &Server{handshakeBytes: cell.GetHandshakeBytes(0)}
	for index, name := range []string{"us", "eu", "asia"} {
		server.groups = append(server.groups, &cellGroup{
			regionName: name, firstShard: 2 * index, cells: make([]*cell.Cell, 2), handshakePool: &server.handshakePool,
			pool: egress.NewPool(testTime, egress.PoolConfig{ServerCount: 1, CellCount: 2}),
		})
	}
	server.groups[0].publishAssignments(&assignment.Table{}, false)
	return server
}

func TestViewerUsesTheCellsOfAGuestRegionOnlyWithItsTokenDuringItsLoss(t *testing.T) {
	server := newServerWithGuests()
	server.groups[1].publishAssignments(&assignment.Table{}, false)
	server.groups[2].publishAssignments(&assignment.Table{}, true)
	for region, expectedFirst := range map[string]int{"us": 0, "": 0, "eu": 2, "asia": 0} {
		if first, end := server.GetViewerShards(region); first != expectedFirst || end != expectedFirst+2 {
			t.Errorf("shards for region %q are %d up to %d, expected %d up to %d", region, first, end, expectedFirst, expectedFirst+2)
		}
	}
}

func TestHandshakesAreNotPacedByAGuestRegionWithoutSessions(t *testing.T) {
	server := newServerWithGuests()
	own, guest := server.groups[0], server.groups[1]
	var earlier, later HandshakeTicket
	guest.publishAssignments(&assignment.Table{}, false)
	server.ReserveHandshake(testTime, &earlier)
	own.takeOverHandshakes()
	guest.publishAssignments(&assignment.Table{}, false)
	server.ReserveHandshake(testTime, &earlier)
	server.ReserveHandshake(testTime, &later)
	if earlier.pool != guest.pool || later.pool != own.pool {
		t.Errorf("tickets from before and after a session of us have the pools %p and %p, expected %p of eu and %p of us", earlier.pool, later.pool, guest.pool, own.pool)
	}
}
