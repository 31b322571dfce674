package egress_test

import (
	"flag"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/testbed/testutil"
)

var seedCount = flag.Uint64("seeds", 300, "number of random histories in which the cap is checked")

// applyRandomFault changes one server's load, state or links.
func applyRandomFault(model *regionModel, isCut [][]bool) {
	random := model.random
	index := random.IntN(len(model.servers))
	server := model.servers[index]
	switch random.IntN(9) {
	case 0, 1:
		server.deliveredRate = float64(random.IntN(2) * random.IntN(10<<random.IntN(7)) * fullRate)
	case 2:
		server.weight, server.seedRate = float64(random.IntN(2)*random.IntN(1000)), float64(random.IntN(2)*random.IntN(10*fullRate))
		server.audioRate, server.seedReserveBytes = 4000*server.weight, server.seedRate
	case 3:
		server.isIdle = !server.isIdle
	case 4:
		server.isStopped = !server.isStopped
	case 5:
		model.restartServer(index)
	case 6:
		other := random.IntN(len(model.servers))
		isCut[index][other] = !isCut[index][other]
	case 7:
		// The attendees of one server move to another.
		other := model.servers[random.IntN(len(model.servers))]
		server.deliveredRate, other.deliveredRate = other.deliveredRate, server.deliveredRate
		server.weight, other.weight = other.weight, server.weight
	default:
		for _, other := range model.servers {
			other.deliveredRate, other.isIdle = 0, false
		}
	}
}

// Every cell sends whatever its pool permits, at times after a pause that has stored up income.
func TestEveryWindowHoldsTheCapUnderRandomFaults(t *testing.T) {
	highestRatio := 0.0
	for seed := range *seedCount {
		model := newRegionModel(t, seed, 1+int(seed%5))
		random, attendeeCount := model.random, 0
		var isCut [][]bool
		for _, server := range model.servers {
			server.priority, server.attendeeCount = egress.EssentialPriority, random.IntN(2)*random.IntN(5000)
			isCut, attendeeCount = append(isCut, make([]bool, len(model.servers))), attendeeCount+server.attendeeCount
		}
		model.runFor(time.Second)
		lossShare, maxDelay := []float64{0, 0.1, 0.5}[random.IntN(3)], []int{1, 8, 150}[random.IntN(3)]
		model.drawDelays = func(sender, receiver int) (delays []int) {
			for copyCount := 1 + random.IntN(3); copyCount > 0 && !isCut[sender][receiver]; copyCount-- {
				if random.Float64() >= lossShare {
					delays = append(delays, 1+random.IntN(2)*random.IntN(maxDelay))
				}
			}
			return delays
		}
		for range 40 {
			applyRandomFault(model, isCut)
			model.runFor(time.Duration(random.IntN(1500)) * time.Millisecond)
		}
		ratio, end := model.findWorstWindow(attendeeCount)
		if highestRatio = max(highestRatio, ratio); ratio > 1 {
			t.Errorf("seed %d: the window that ends at %v has %.3f times the cap, expected at most 1", seed, end, ratio)
		}
	}
	t.Logf("the fullest window has %.3f times the cap", highestRatio)
	if highestRatio < 0.9 {
		t.Errorf("the fullest window has %.3f times the cap, expected at least 0.9 from cells that send all they may", highestRatio)
	}
}

// startBusyServer returns a region of three servers, of which the returned one has attendeeCount attendees with video.
func startBusyServer(t *testing.T, attendeeCount int, priority egress.Priority) (*regionModel, *modelServer) {
	t.Helper()
	model := newRegionModel(t, 1, 3)
	server := model.servers[1]
	model.servers[0].isIdle, model.servers[2].isIdle = true, true
	server.weight, server.deliveredRate, server.seedRate, server.priority = 1000, float64(attendeeCount*fullRate), 5*fullRate, priority
	model.runFor(30 * time.Second)
	return model, server
}

func TestIncomeFlowsToTheServerWithTheAttendees(t *testing.T) {
	for _, attendeeCount := range []int{0, 10, 40, 50, 70, 100, 150, 300, 5000} {
		model, server := startBusyServer(t, attendeeCount, egress.SeedPriority)
		if share := model.getSendRate(1, 20*time.Second) / egress.GetCapRate(capShare, server.deliveredRate, 0); share < 0.8 {
			t.Errorf("with %d attendees the server sent %.3f of the region's cap, expected at least 0.8", attendeeCount, share)
		}
	}
}

// Slides with a third of the audience on TCP. Each window must pay for the audio before its credit has passed the floor.
func TestAudioAboveTheFloorIsPaidWhileTheCreditCoversIt(t *testing.T) {
	model, server := startBusyServer(t, 90, egress.LeafPriority)
	server.isIdle, server.seedRate, server.audioRate = true, 0.3*fullRate, 1.5*regionFloor
	model.runFor(10 * time.Second)
	server.essentialRate = server.audioRate
	model.runFor(15 * time.Second)
	if server.unpaidBytes > 0 {
		t.Errorf("%.0f bytes of audio were refused, expected none at 15%% of delivery", server.unpaidBytes)
	}
}

// Other uses may have spent the part of the floor that counts in advance, but not the rest.
func TestSeedsKeepPartOfTheFloorAfterDeliveryStops(t *testing.T) {
	for _, attendeeCount := range []int{0, 10, 40, 50, 70, 100, 150, 300, 5000} {
		model, server := startBusyServer(t, attendeeCount, egress.LeafPriority)
		server.deliveredRate, server.essentialRate = 0, 0.35*regionFloor
		model.runFor(15 * time.Second)
		if server.unpaidBytes > 0 {
			t.Errorf("with %d attendees %.0f essential bytes were refused, expected none at 35%% of the floor", attendeeCount, server.unpaidBytes)
		}
	}
}

func TestWindowCountsWhatWasQueuedAtItsStart(t *testing.T) {
	model, server := startBusyServer(t, 0, egress.EssentialPriority)
	for _, phase := range []struct {
		isQueuing, isIdle bool
		duration          time.Duration
	}{{false, true, 6 * time.Second}, {true, false, time.Second}, {true, true, 6 * time.Second}, {false, false, 10 * time.Second}} {
		server.isQueuing, server.isIdle = phase.isQueuing, phase.isIdle
		model.runFor(phase.duration)
	}
	if ratio, end := model.findWorstWindow(0); ratio > 1 {
		t.Errorf("the window that ends at %v has %.3f times the cap, expected at most 1", end, ratio)
	}
}

func TestSiblingsLeaveAnOverdraftUnused(t *testing.T) {
	model, _ := startBusyServer(t, 0, egress.EssentialPriority)
	model.servers[0].overheadRate = 0.5 * regionFloor
	model.runFor(20 * time.Second)
	if ratio, end := model.findWorstWindow(0); ratio > 1 || ratio < 0.9 {
		t.Errorf("the fullest window ends at %v and has %.3f times the cap, expected 0.9 to 1", end, ratio)
	}
}

func TestBackupReceivesTheSurvivorsFloorWithinHalfASecond(t *testing.T) {
	model := newRegionModel(t, 1, 3)
	model.servers[0].weight, model.servers[1].weight = 1000, 150
	model.servers[2].isIdle = true
	model.runFor(10 * time.Second)
	model.servers[0].isStopped = true
	model.runFor(500*time.Millisecond + time.Second + egress.SlotDuration) // The rate is the mean of a second.
	if share := model.servers[1].budgets[1].GetServerRate() / regionFloor; share < 0.58 || share > 2.0/3 {
		t.Errorf("the backup's income is %.3f of the floor, expected nearly the 2/3 of the running servers", share)
	}
}

func TestLowerPrioritiesLeaveAReserve(t *testing.T) {
	model := newRegionModel(t, 1, 1)
	server := model.servers[0]
	server.priority = egress.AudioRescuePriority
	for range 10 * stepsPerSecond {
		model.runFor(modelStep)
		spareBytes := server.budgets[0].GetSpareBytes(model.getTime(server), egress.EssentialPriority)
		if model.step > 5*stepsPerSecond && spareBytes < 0.02*regionFloor {
			t.Fatalf("%.0f bytes remain for the seeds at step %d, expected at least 20 ms of the floor", spareBytes, model.step)
		}
	}
}

func TestAudioRefusalStopsVideoInEveryCell(t *testing.T) {
	model := newRegionModel(t, 1, 1)
	server := model.servers[0]
	server.isIdle = true
	model.runFor(10 * time.Second)
	server.budgets[0].NoteAudioRefusal(model.getTime(server))
	for _, expected := range []bool{false, true} {
		model.runFor(100 * time.Millisecond)
		if actual := server.budgets[1].CanSpend(model.getTime(server), egress.PicturePriority, 1000); actual != expected {
			t.Errorf("CanSpend for video is %t at step %d, expected %t", actual, model.step, expected)
		}
	}
}

func FuzzTransferKeepsTheIncomeFinite(f *testing.F) {
	const now = clock.Instant(time.Hour)
	config := egress.PoolConfig{CapShare: capShare, ServerCount: 2, CellCount: 1, ProcessID: 1}
	sibling := egress.NewPool(now, egress.PoolConfig{CapShare: capShare, ServerIndex: 1, ServerCount: 2, CellCount: 1, ProcessID: 3})
	_ = sibling.HandleTransfer(now, 0, egress.NewPool(now, config).DistributeIncome(now, nil))
	f.Add(sibling.DistributeIncome(now, nil), sibling.DistributeIncome(now.Add(egress.SlotDuration), nil))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		pool, later := egress.NewPool(now, config), now.Add(2*egress.SlotDuration)
		_, _ = pool.HandleTransfer(now, 1, first), pool.HandleTransfer(now, 1, second)
		if err := sibling.HandleTransfer(now, 0, pool.DistributeIncome(later, nil)); err != nil {
			t.Fatalf("the own message after %x and %x has error %v, expected none", first, second, err)
		}
		if spareBytes := egress.NewBudget(pool, 0).GetSpareBytes(later, egress.EssentialPriority); !(spareBytes >= 0 && spareBytes < 1e30) {
			t.Fatalf("%v bytes are spare after %x and %x, expected a finite count of at least 0", spareBytes, first, second)
		}
	})
}

// getLastCellAllowance returns the allowance of the last of cellCount cells of a lone server, in bytes per second.
func getLastCellAllowance(cellCount int, first, last egress.CellUsage) float64 {
	now := clock.Instant(time.Hour)
	pool := egress.NewPool(now, egress.PoolConfig{CapShare: capShare, ServerCount: 1, CellCount: cellCount, ProcessID: 1})
	firstBudget, lastBudget := egress.NewBudget(pool, 0), egress.NewBudget(pool, cellCount-1)
	for range 100 {
		now = now.Add(egress.SlotDuration)
		firstBudget.ReportUsage(now, first)
		lastBudget.ReportUsage(now, last)
		pool.DistributeIncome(now, nil)
	}
	return lastBudget.GetAllowance(0)
}

func TestCellOfOneAgentCanPlanOneCopy(t *testing.T) {
	for _, viewerWeight := range []float64{0, 10, 600} {
		viewers := egress.CellUsage{Weight: viewerWeight, ViewerWeight: viewerWeight}
		if allowance := getLastCellAllowance(72, viewers, egress.CellUsage{Weight: 1, HasMembers: true}); allowance < fullRate {
			t.Errorf("the allowance beside a viewerWeight of %.0f is %.0f bytes/s, expected at least %d", viewerWeight, allowance, fullRate)
		}
	}
}

func TestCellOfOneAgentCanPlanOneCopyBesideViewersOfASibling(t *testing.T) {
	for _, viewerWeight := range []float64{10, 30, 600} {
		now := clock.Instant(time.Hour)
		usages := []egress.CellUsage{{Weight: 1, HasMembers: true}, {Weight: viewerWeight, ViewerWeight: viewerWeight}, {}}
		pools, budgets := make([]*egress.Pool, len(usages)), make([]*egress.Budget, len(usages))
		for index := range pools {
			pools[index] = egress.NewPool(now, egress.PoolConfig{CapShare: capShare, ServerIndex: index, ServerCount: len(pools), CellCount: 72, ProcessID: 1})
			budgets[index] = egress.NewBudget(pools[index], 0)
		}
		for range 100 {
			now = now.Add(egress.SlotDuration)
			for index, pool := range pools {
				budgets[index].ReportUsage(now, usages[index])
				message := pool.DistributeIncome(now, nil)
				testutil.CheckNoError(t, pools[(index+1)%len(pools)].HandleTransfer(now, index, message))
				testutil.CheckNoError(t, pools[(index+2)%len(pools)].HandleTransfer(now, index, message))
			}
		}
		if agentRate, viewerRate := budgets[0].GetAllowance(0), budgets[1].GetAllowance(0); agentRate < fullRate || viewerRate < min(viewerWeight/10, 5)*fullRate {
			t.Errorf("at a viewerWeight of %.0f, the agent may plan %.0f bytes/s and the viewers %.0f, expected %d for the agent and for each of up to 5 viewers",
				viewerWeight, agentRate, viewerRate, fullRate)
		}
	}
}
