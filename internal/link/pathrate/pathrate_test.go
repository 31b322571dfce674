package pathrate_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/pathrate"
)

const (
	startTime             = clock.Instant(time.Hour)
	packetBytes           = pathrate.PaddingPacketBytes
	targetRate, knownRate = 300_000, 75_000
)

// bottleneck is a drop-tail queue behind a sender that has senderPacketCount packets of padding.
type bottleneck struct {
	rate              int
	maxDelay, jitter  time.Duration
	lossPercent       int
	senderPacketCount int
}

// runRamp returns the verdict, and the longest queue that the padding has caused.
func (link bottleneck) runRamp(seed uint64) (verdict pathrate.Verdict, peakDelay time.Duration) {
	var ramp pathrate.Ramp
	random, busyUntil := rand.New(rand.NewPCG(seed, 0)), startTime
	ramp.Start(startTime, pathrate.RampConfig{TargetRate: targetRate, Capacity: knownRate, LossPercent: link.lossPercent})
	for now, lastTrainID := startTime, uint8(0); verdict == pathrate.NoVerdict; now = now.Add(20 * time.Millisecond) {
		trainID, packetCount := ramp.TakeDuePackets(now)
		if trainID != lastTrainID {
			busyUntil, lastTrainID = now, trainID // A train starts after the last one has arrived.
		}
		for range packetCount {
			if link.senderPacketCount--; link.senderPacketCount < 0 {
				ramp.AddRefusal(trainID, 1)
			} else if busyUntil.Sub(now) <= link.maxDelay && random.IntN(100) >= link.lossPercent {
				busyUntil = max(busyUntil, now).Add(packetBytes * time.Second / time.Duration(link.rate))
				delay := busyUntil.Sub(now) + time.Duration(random.ExpFloat64()*float64(link.jitter))
				peakDelay = max(peakDelay, busyUntil.Sub(now))
				ramp.AddArrival(trainID, delay, delay)
			}
		}
		verdict = ramp.TakeVerdict(now.Add(20 * time.Millisecond))
	}
	return verdict, peakDelay
}

func TestRampFindsWhetherARateFitsAndKeepsTheQueueShort(t *testing.T) {
	const seedCount, maxPeakDelay = 100, 90 * time.Millisecond
	for name, testCase := range map[string]struct {
		link     bottleneck
		expected pathrate.Verdict
		minCount int
	}{
		"unchanged":          {bottleneck{knownRate, time.Second, 0, 0, 1000}, pathrate.TooNarrow, seedCount},
		"twice as wide":      {bottleneck{2 * knownRate, time.Second, 0, 0, 1000}, pathrate.TooNarrow, seedCount},
		"nearly wide enough": {bottleneck{targetRate * 85 / 100, time.Second, 0, 0, 1000}, pathrate.TooNarrow, seedCount},
		"short queue":        {bottleneck{2 * knownRate, 10 * time.Millisecond, 0, 0, 1000}, pathrate.TooNarrow, seedCount},
		"wide enough":        {bottleneck{targetRate * 11 / 10, time.Second, 0, 0, 1000}, pathrate.Fits, seedCount},
		"wide with jitter":   {bottleneck{10 * targetRate, time.Second, 8 * time.Millisecond, 0, 1000}, pathrate.Fits, seedCount * 8 / 10},
		"wide with loss":     {bottleneck{10 * targetRate, time.Second, 0, 3, 1000}, pathrate.Fits, seedCount * 7 / 10},
		"no padding":         {bottleneck{10 * targetRate, time.Second, 0, 0, 0}, pathrate.Refused, seedCount},
	} {
		count := 0
		for seed := range uint64(seedCount) {
			verdict, peakDelay := testCase.link.runRamp(seed)
			if verdict == testCase.expected {
				count++
			}
			if peakDelay > maxPeakDelay {
				t.Fatalf("%s, seed %d: the queue reached %v, expected at most %v", name, seed, peakDelay, maxPeakDelay)
			}
		}
		if count < testCase.minCount {
			t.Errorf("%s: %d ramps had the verdict %d, expected at least %d", name, count, testCase.expected, testCase.minCount)
		}
	}
}

func TestQueueReportsOnlyASharedGrowingDelayAsASurge(t *testing.T) {
	const interval = 4 * time.Millisecond
	for name, testCase := range map[string]struct {
		// getPacket returns the arrival time and the delay of the packet at index.
		getPacket    func(index time.Duration) (arrival, delay time.Duration)
		expectedRate int
	}{
		"a third of the rate": {func(index time.Duration) (_, _ time.Duration) { return 3 * index * interval, 2 * index * interval }, int(packetBytes * time.Second / (3 * interval))},
		"longer route":        {func(index time.Duration) (_, _ time.Duration) { return index * interval, 90 * time.Millisecond }, 0},
		"one of two flows":    {func(index time.Duration) (_, _ time.Duration) { return index * interval, index % 2 * index * interval }, 0},
		"stall": {func(index time.Duration) (_, _ time.Duration) {
			return max(index, 30) * interval, max(30-index, 0) * interval
		}, 0},
	} {
		var queue pathrate.Queue
		rate := 0
		for index := time.Duration(0); index < 100 && rate == 0; index++ {
			arrival, delay := testCase.getPacket(index)
			surge, isSurge := queue.AddPacket(startTime.Add(arrival), delay, packetBytes, 0)
			if rate = surge.Rate; isSurge && arrival > 100*time.Millisecond {
				t.Errorf("%s: the surge is reported after %v, expected at most 100ms", name, arrival)
			}
		}
		if rate != testCase.expectedRate {
			t.Errorf("%s: the surge's rate is %d, expected %d", name, rate, testCase.expectedRate)
		}
	}
}

func TestPacketsThatARetransmissionReleasesRaiseNoRate(t *testing.T) {
	const packetDuration, expected = 20 * time.Millisecond, 50 * packetBytes
	var queue pathrate.Queue
	for range 20 {
		queue.AddPacket(startTime, 80*time.Millisecond, packetBytes, 0)
	}
	for index := range time.Duration(5) {
		queue.AddPacket(startTime.Add(time.Second+index*packetDuration), (index+1)*packetDuration, packetBytes, 0)
	}
	if rate := queue.TakeRate(); rate != expected {
		t.Errorf("the rate is %d, expected %d", rate, expected)
	}
}

// A WebSocket delivers the packets of one frame together.
func TestQueueReportsASurgeAtTheSecondDelayedMessage(t *testing.T) {
	var queue pathrate.Queue
	for index := range time.Duration(3) {
		isSurge := false
		for range 6 {
			_, isSurge = queue.AddPacket(startTime.Add(index*88*time.Millisecond), index*55*time.Millisecond, packetBytes, 0)
		}
		if isSurge != (index == 2) {
			t.Errorf("isSurge is %t after message %d, expected true only after message 2", isSurge, index)
		}
	}
}
