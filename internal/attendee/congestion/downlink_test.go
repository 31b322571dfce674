package congestion_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	downlinkPacketBytes = 1000
	// offeredRate is what three neighbors and a server send together, in bytes per second.
	offeredRate = 250_000
	wideRate    = 100 * offeredRate
)

// downlinkModel is a drop-tail queue into which four senders take turns to send. The first is the server.
type downlinkModel struct {
	congestion.Downlink
	paths                       [4]congestion.Path
	lostCounts                  [4]int
	random                      *rand.Rand
	now, busyUntil, lastArrival clock.Instant

	rate          int
	queue, jitter time.Duration
	loss          float64
	// getDelay is the delay before the link of the sender at index.
	getDelay func(index int) time.Duration
}

func newDownlinkModel() *downlinkModel {
	model := &downlinkModel{
		random: rand.New(rand.NewPCG(1, 0)), now: clock.Instant(time.Hour), rate: wideRate, queue: 200 * time.Millisecond,
		jitter: 2 * time.Millisecond, getDelay: func(int) time.Duration { return 0 },
	}
	model.paths[0].IsReference = true
	model.sendFor(2 * time.Second)
	return model
}

func (model *downlinkModel) sendFor(duration time.Duration) {
	for end := model.now.Add(duration); model.now < end; model.now = model.now.Add(downlinkPacketBytes * time.Second / offeredRate) {
		index := model.random.IntN(len(model.paths))
		if model.busyUntil.Sub(model.now) > model.queue || model.random.Float64() < model.loss {
			model.lostCounts[index]++
			continue
		}
		model.busyUntil = max(model.busyUntil, model.now).Add(downlinkPacketBytes * time.Second / time.Duration(model.rate))
		model.lastArrival = max(model.lastArrival, model.busyUntil.Add(time.Duration(model.random.ExpFloat64()*float64(model.jitter))))
		timestamp := wire.GetTimestamp(model.now.Add(-model.getDelay(index)))
		model.AddPacket(model.lastArrival, &model.paths[index], timestamp, downlinkPacketBytes, model.lostCounts[index])
		model.lostCounts[index] = 0
	}
}

func TestDownlinkMeasuresAnOverloadWithinASecond(t *testing.T) {
	for _, rate := range []int{offeredRate / 5, offeredRate / 2, offeredRate * 3 / 4} {
		for _, queue := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond} {
			model := newDownlinkModel()
			model.rate, model.queue = rate, queue
			model.sendFor(time.Second)
			if capacity := model.GetCapacity(); capacity < rate*9/10 || capacity > rate*11/10 {
				t.Errorf("with a queue of %v the capacity is %d, expected within 10%% of %d", queue, capacity, rate)
			}
		}
	}
}

func TestDownlinkBlamesItselfForNoOtherFault(t *testing.T) {
	for name, change := range map[string]func(*downlinkModel){
		"longer route": func(model *downlinkModel) { model.getDelay = func(int) time.Duration { return 90 * time.Millisecond } },
		"random loss":  func(model *downlinkModel) { model.loss = 0.15 },
		"jitter":       func(model *downlinkModel) { model.jitter = 10 * time.Millisecond },
		"queues at all neighbors": func(model *downlinkModel) {
			start := model.now
			model.getDelay = func(index int) time.Duration { return time.Duration(min(index, 1)) * model.now.Sub(start) / 10 }
		},
	} {
		model := newDownlinkModel()
		change(model)
		model.sendFor(20 * time.Second)
		if count := model.GetOverloadCount(); count != 0 {
			t.Errorf("%s: the overload count is %d, expected 0", name, count)
		}
	}
}

// A radio link loses bursts of packets. At a low packet rate, two of them exceed the loss of a policer.
func TestDownlinkDistinguishesLossBurstsFromAPolicer(t *testing.T) {
	for name, testCase := range map[string]struct {
		lostCounts []int
		isOverload bool
	}{
		"two bursts": {[]int{0, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0, 9}, false},
		"policer":    {slices.Repeat([]int{1}, 24), true},
	} {
		var downlink congestion.Downlink
		path, now := congestion.Path{IsReference: true}, clock.Instant(time.Hour)
		for _, lostCount := range slices.Concat(make([]int, 80), testCase.lostCounts, make([]int, 80)) {
			now = now.Add(20 * time.Millisecond)
			downlink.AddPacket(now, &path, wire.GetTimestamp(now), downlinkPacketBytes, lostCount)
		}
		if count := downlink.GetOverloadCount(); (count > 0) != testCase.isOverload {
			t.Errorf("%s: the overload count is %d, expected an overload: %t", name, count, testCase.isOverload)
		}
	}
}
