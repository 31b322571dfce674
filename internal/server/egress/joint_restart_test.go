package egress_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/server/egress"
)

// restartAfterDowntime stops the first stoppedCount servers for downtime, and tells their new processes so.
func restartAfterDowntime(model *regionModel, stoppedCount int, downtime time.Duration) {
	for _, server := range model.servers[:stoppedCount] {
		server.isStopped, server.deliveredRate = true, 0
	}
	model.runFor(downtime)
	for index, server := range model.servers[:stoppedCount] {
		model.restartServer(index)
		server.pool.NoteSilence(model.getTime(server), egress.DiskSource, downtime)
		server.pool.NoteSilence(model.getTime(server), egress.AttendeeSource, downtime)
	}
}

func TestFirstCreditCountsAtOnceAfterARestartOfAllServers(t *testing.T) {
	model, server := startIdleRegion(t)
	restartAfterDowntime(model, len(model.servers), 7*time.Second)
	server.isIdle, server.weight = false, 300
	model.runFor(4 * time.Second)
	server.deliveredRate = 3000 * fullRate
	const duration = 800 * time.Millisecond
	model.runFor(duration)
	if rate, expected := model.getSendRate(0, duration), 5.0*regionFloor; rate < expected {
		t.Errorf("the server sent %.0f bytes per second in the first %v of delivery, expected at least %.0f", rate, duration, expected)
	}
}

func TestEveryWindowHoldsTheCapAfterJointRestarts(t *testing.T) {
	for seed := range *seedCount {
		model := newRegionModel(t, seed, 1+int(seed%4))
		random, isCut := model.random, make([][]bool, len(model.servers))
		for index, server := range model.servers {
			server.priority, isCut[index] = egress.EssentialPriority, make([]bool, len(model.servers))
		}
		model.drawDelays = func(sender, receiver int) []int {
			if isCut[sender][receiver] {
				return nil
			}
			return []int{1 + random.IntN(4)}
		}
		for range 2 {
			restartAfterDowntime(model, max(len(model.servers)-random.IntN(4)/3, 1), time.Duration(3000+random.IntN(6000))*time.Millisecond)
			for range 16 {
				applyRandomFault(model, isCut)
				model.runFor(time.Duration(random.IntN(1000)) * time.Millisecond)
			}
		}
		if ratio, end := model.findWorstWindow(0); ratio > 1 {
			t.Errorf("seed %d: the window that ends at %v has %.3f times the cap, expected at most 1", seed, end, ratio)
		}
	}
}
