package egress_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/server/egress"
)

// startIdleRegion returns three servers that have sent nothing for a window.
func startIdleRegion(t *testing.T) (*regionModel, *modelServer) {
	t.Helper()
	model := newRegionModel(t, 1, 3)
	for _, server := range model.servers {
		server.isIdle = true
	}
	model.runFor(10 * time.Second)
	return model, model.servers[0]
}

func TestSiblingsLendTheirUnspentFloorToAServerThatAwaitsCredit(t *testing.T) {
	model, server := startIdleRegion(t)
	server.isIdle, server.weight, server.seedReserveBytes = false, 300, fullRate
	model.runFor(time.Second)
	if sentBytes, expected := model.getSendRate(0, time.Second), 2.0*regionFloor; sentBytes < expected {
		t.Errorf("the server sent %.0f bytes in its first second, expected at least %.0f", sentBytes, expected)
	}
	model.runFor(10 * time.Second)
	if ratio, end := model.findWorstWindow(0); ratio > 1 {
		t.Errorf("the window that ends at %v has %.3f times the cap, expected at most 1", end, ratio)
	}
}

func TestFirstCreditCountsAtOnceInWindowsThatHaveSpentTheirFloor(t *testing.T) {
	model, server := startBusyServer(t, 0, egress.SeedPriority)
	server.deliveredRate = 3000 * fullRate
	model.runFor(time.Second)
	if sentBytes, expected := model.getSendRate(1, time.Second), 10.0*regionFloor; sentBytes < expected {
		t.Errorf("the server sent %.0f bytes in the first second of delivery, expected at least %.0f", sentBytes, expected)
	}
}

func TestSeedReserveIsKeptFromLowerPriorities(t *testing.T) {
	model, server := startIdleRegion(t)
	server.isIdle, server.priority, server.seedReserveBytes = false, egress.PlannedPriority, 3*fullRate
	model.runFor(time.Second)
	if spareBytes := server.budgets[1].GetSpareBytes(model.getTime(server), egress.SeedPriority); spareBytes < server.seedReserveBytes {
		t.Errorf("the seeds have %.0f bytes, expected at least %.0f", spareBytes, server.seedReserveBytes)
	}
}

func TestHandshakesAreGrantedInTheOrderOfTheirFirstRequest(t *testing.T) {
	const ticketCount, closedIndex = 600, 500
	model, server := startIdleRegion(t)
	var tickets [ticketCount]egress.HandshakeTicket
	var waitCounts [ticketCount]int
	for index := range tickets {
		server.pool.ReserveHandshake(model.getTime(server), &tickets[index], 1700)
	}
	const pollCount = 40
	for range pollCount {
		model.runFor(egress.SlotDuration)
		for index := ticketCount - 1; index >= 0; index-- {
			if index != closedIndex && !server.pool.ReserveHandshake(model.getTime(server), &tickets[index], 1700) {
				waitCounts[index]++
			}
		}
	}
	open := slices.Delete(waitCounts[:], closedIndex, closedIndex+1)
	if last := open[len(open)-1]; !slices.IsSorted(open) || last < 5 || last == pollCount {
		t.Errorf("the tickets waited for %v polls, expected ascending counts that end from 5 to %d", open, pollCount-1)
	}
	if rate := server.budgets[0].GetServerRate(); rate > regionFloor/3 {
		t.Errorf("the income is %.0f bytes per second, expected no more than without the connections", rate)
	}
}
