package egress_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The limits of docs/reference/promises.md, in bytes per second, and the payload of one attendee of the reference meeting.
const (
	regionFloor, attendeeFloor = 16_000_000 / 8, 2_000 / 8
	capShare                   = 0.25
	fullRate                   = 230_000
)

const (
	modelStep       = 20 * time.Millisecond
	stepsPerSecond  = int(time.Second / modelStep)
	stepsPerSlot    = int(egress.SlotDuration / modelStep)
	modelCellCount  = 2
	modelPacketSize = 20_000
)

// modelServer is a pool whose cells send all that they may.
type modelServer struct {
	pool    *egress.Pool
	budgets []*egress.Budget
	// origin is the server's clock at step 0, and phase the step of each slot at which it reports.
	origin clock.Instant
	phase  int
	// The last cell has the attendees. deliveredRate is what they play together.
	attendeeCount                              int
	deliveredRate, weight, seedRate, audioRate float64
	// delivered has the bytes played in each step, and unreportedBytes what reports have covered since the last slot.
	delivered        []float64
	unreportedBytes  float64
	seedReserveBytes float64
	isStopped        bool
	// The cells send at priority unless isIdle.
	isIdle   bool
	priority egress.Priority
	// queuedBytes have been debited and wait for TCP, which sends them when isQueuing ends. It also sends overheadRate on its own.
	queuedBytes, overheadRate float64
	isQueuing                 bool
	// The first cell also sends essentialRate, and counts in unpaidBytes what the pool refuses of it.
	essentialRate, unpaidBytes float64
	sent                       []float64
	// declaredRate and forecastBytes are reported as EssentialRate and OverheadBytes.
	declaredRate, forecastBytes float64
}

type modelMessage struct {
	sender, receiver int
	data             []byte
}

type regionModel struct {
	t       *testing.T
	random  *rand.Rand
	step    int
	servers []*modelServer
	// inTransit is indexed by the step of arrival.
	inTransit map[int][]modelMessage
	// drawDelays returns the delay in steps of each copy of a message.
	drawDelays func(sender, receiver int) []int
}

func newRegionModel(t *testing.T, seed uint64, serverCount int) *regionModel {
	t.Helper()
	model := &regionModel{t: t, random: rand.New(rand.NewPCG(seed, 1)), inTransit: map[int][]modelMessage{}}
	model.drawDelays = func(int, int) []int { return []int{1} }
	for range serverCount {
		model.servers = append(model.servers, &modelServer{priority: egress.SeedPriority})
	}
	for index := range serverCount {
		model.restartServer(index)
	}
	return model
}

func (model *regionModel) getTime(server *modelServer) clock.Instant {
	return server.origin.Add(time.Duration(model.step) * modelStep)
}

func (model *regionModel) restartServer(index int) {
	server := model.servers[index]
	server.origin, server.phase = clock.Instant(time.Hour)+clock.Instant(model.random.Int64N(int64(time.Hour))), model.random.IntN(stepsPerSlot)
	server.pool = egress.NewPool(model.getTime(server), egress.PoolConfig{
		CapShare: capShare, ServerIndex: index, ServerCount: len(model.servers), CellCount: modelCellCount, ProcessID: model.random.Uint32() | 1,
	})
	server.budgets, server.isStopped = nil, false
	for shard := range modelCellCount {
		server.budgets = append(server.budgets, egress.NewBudget(server.pool, shard))
	}
}

func (model *regionModel) runFor(duration time.Duration) {
	for range duration / modelStep {
		for _, message := range model.inTransit[model.step] {
			if receiver := model.servers[message.receiver]; !receiver.isStopped {
				testutil.CheckNoError(model.t, receiver.pool.HandleTransfer(model.getTime(receiver), message.sender, message.data))
			}
		}
		delete(model.inTransit, model.step)
		for index := range model.servers {
			model.runServer(index)
		}
		model.step++
	}
}

func (model *regionModel) runServer(index int) {
	server := model.servers[index]
	now := model.getTime(server)
	server.delivered, server.sent = append(server.delivered, server.deliveredRate*modelStep.Seconds()), append(server.sent, 0)
	if server.isStopped {
		server.unreportedBytes = 0
		return
	}
	// The attendees' reports have random phases, and each covers a second.
	server.unreportedBytes += sumSteps(server.delivered, model.step+1-stepsPerSecond, model.step+1) / float64(stepsPerSecond)
	if model.step%stepsPerSlot == server.phase {
		server.budgets[0].ReportUsage(now, egress.CellUsage{})
		server.budgets[1].ReportUsage(now, egress.CellUsage{
			DeliveredBytes: server.unreportedBytes, AttendeeCount: server.attendeeCount, Weight: server.weight, SeedRate: server.seedRate,
			QueuedBytes: server.queuedBytes, AudioRate: server.audioRate, SeedReserveBytes: server.seedReserveBytes,
			OverheadBytes: server.forecastBytes, EssentialRate: server.declaredRate,
		})
		server.unreportedBytes = 0
		model.broadcastMessage(index, server.pool.DistributeIncome(now, nil))
	}
	if essentialBytes := server.essentialRate * modelStep.Seconds(); server.budgets[0].SpendBytes(now, int(essentialBytes)) {
		server.queuedBytes += essentialBytes
	} else {
		server.unpaidBytes += essentialBytes
	}
	for _, budget := range server.budgets {
		size := max(modelPacketSize, int(budget.GetSpareBytes(now, server.priority)/2))
		if server.essentialRate > 0 {
			size = modelPacketSize // A cell learns what the other has spent with each grant, so only small packets leave a reserve.
		}
		for !server.isIdle && budget.CanSpend(now, server.priority, size) && budget.SpendBytes(now, size) {
			server.queuedBytes += float64(size)
		}
	}
	overheadBytes := server.overheadRate * modelStep.Seconds()
	server.budgets[1].DebitSentBytes(now, int(overheadBytes))
	server.sent[model.step] += overheadBytes
	if !server.isQueuing {
		server.sent[model.step], server.queuedBytes = server.sent[model.step]+server.queuedBytes, 0
	}
}

func (model *regionModel) broadcastMessage(sender int, data []byte) {
	for receiver := range model.servers {
		if receiver != sender {
			for _, delay := range model.drawDelays(sender, receiver) {
				model.inTransit[model.step+delay] = append(model.inTransit[model.step+delay], modelMessage{sender, receiver, data})
			}
		}
	}
}

func sumSteps(values []float64, start, end int) (total float64) {
	for _, value := range values[max(start, 0):max(end, 0)] {
		total += value
	}
	return total
}

// getSendRate returns the egress of the server at index in the last duration, in bytes per second.
func (model *regionModel) getSendRate(index int, duration time.Duration) float64 {
	return sumSteps(model.servers[index].sent, model.step-int(duration/modelStep), model.step) / duration.Seconds()
}

// findWorstWindow returns the highest egress over the cap of any window of a region of attendeeCount, and that window's end.
func (model *regionModel) findWorstWindow(attendeeCount int) (ratio float64, end time.Duration) {
	windowSteps, lagSteps := 5*stepsPerSecond, 2*stepsPerSecond
	sent, delivered := make([]float64, model.step+1), make([]float64, model.step+1)
	for step := range model.step {
		sent[step+1], delivered[step+1] = sent[step], delivered[step]
		for _, server := range model.servers {
			sent[step+1], delivered[step+1] = sent[step+1]+server.sent[step], delivered[step+1]+server.delivered[step]
			if step >= windowSteps {
				sent[step+1], delivered[step+1] = sent[step+1]-server.sent[step-windowSteps], delivered[step+1]-server.delivered[step-windowSteps]
			}
		}
	}
	for step := range model.step - lagSteps {
		limit := max(5*float64(regionFloor+attendeeFloor*attendeeCount), capShare*slices.Max(delivered[max(step-lagSteps, 0):step+lagSteps+1]))
		if sent[step]/limit > ratio {
			ratio, end = sent[step]/limit, time.Duration(step)*modelStep
		}
	}
	return ratio, end
}
