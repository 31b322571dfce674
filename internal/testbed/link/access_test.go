package link_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

func TestDelayIsTheSumOfLinksSerializationAndDistance(t *testing.T) {
	sender := newHome(link.NoNAT, link.Access{Uplink: 1e6, Downlink: 1e9, Delay: 4 * millisecond})
	receiver := newHome(link.NoNAT, link.Access{Uplink: 1e9, Downlink: 8e6, Delay: 9 * millisecond})
	sender.Position, receiver.Position = link.Position{X: -3 * millisecond}, link.Position{Y: 4 * millisecond}
	backbone := link.Backbone{Delay: 43 * millisecond}
	harness := newHarness(t, link.Config{
		Hosts:    []link.HostConfig{sender, receiver, newServer(0), newServer(0), newServer(1)},
		Backbone: [][]link.Backbone{{{}, backbone}, {backbone, {}}},
	})
	for _, testCase := range []struct {
		from, to int
		expected time.Duration
	}{
		{0, 1, (8 + 4 + 5 + 9 + 1) * millisecond},
		{2, 1, link.ServerDelay/2 + (4+9+1)*millisecond},
		{2, 3, link.ServerDelay},
		{2, 4, 43 * millisecond},
	} {
		received := harness.exchangePacket(testCase.from, testCase.to, harness.getLocalEndpoint(testCase.to))
		checkNear(t, fmt.Sprintf("delay from host %d to %d", testCase.from, testCase.to), received.at, testCase.expected, 0.005)
	}
}

// forEachDirection runs test on the uplink and on the downlink of a host with access.
func forEachDirection(t *testing.T, access link.Access, test func(t *testing.T, harness *harness, from, to int)) {
	t.Helper()
	for from, name := range []string{"uplink", "downlink"} {
		t.Run(name, func(t *testing.T) { test(t, newPair(t, access), from, 1-from) })
	}
}

func TestJitterIsExponentialAndKeepsOrder(t *testing.T) {
	const count, interval, jitter = 20000, 100 * millisecond, 3 * millisecond
	forEachDirection(t, link.Access{Jitter: jitter}, func(t *testing.T, harness *harness, from, to int) {
		harness.sendSeries(from, harness.getLocalEndpoint(to), count, interval)
		var total time.Duration
		tailCount := 0
		for _, packet := range harness.recorders[to].packets {
			delay := packet.at - time.Duration(packet.number)*interval
			if total += delay; delay > 2*jitter {
				tailCount++
			}
		}
		checkNear(t, "mean jitter", total/count, jitter, 0.03)
		checkNear(t, "share above twice the mean", float64(tailCount)/count, 0.1353, 0.06)
		harness.sendSeries(from, harness.getLocalEndpoint(to), 2000, jitter/10)
		checkOrder(t, harness.recorders[to].packets)
	})
}

func TestLossHasTheConfiguredShareAndBurstLength(t *testing.T) {
	const count = 100000
	for _, testCase := range []struct{ loss, burst, expectedBurst float64 }{{0.05, 0, 1}, {0.05, 3, 3}, {0.8, 1, 4}} {
		forEachDirection(t, link.Access{Loss: testCase.loss, LossBurst: testCase.burst}, func(t *testing.T, harness *harness, from, to int) {
			harness.sendSeries(from, harness.getLocalEndpoint(to), count, millisecond)
			packets, burstCount := harness.recorders[to].packets, 0
			for index := 1; index < len(packets); index++ {
				if packets[index].number > packets[index-1].number+1 {
					burstCount++
				}
			}
			checkNear(t, "loss", float64(count-len(packets))/count, testCase.loss, 0.08)
			checkNear(t, "mean burst length", float64(count-len(packets))/float64(burstCount), testCase.expectedBurst, 0.06)
		})
	}
}

func TestRateCountsHeadersAndQueueDropsTheTail(t *testing.T) {
	forEachDirection(t, link.Access{Uplink: 1e6, Downlink: 1e6, Queue: 100 * millisecond}, func(t *testing.T, harness *harness, from, to int) {
		harness.sendSeries(from, harness.getLocalEndpoint(to), 50, 0)
		// A packet takes 8 ms, so the 13th waits 96 ms and the 14th does not fit.
		packets := harness.recorders[to].packets
		if last := packets[len(packets)-1]; len(packets) != 13 || last.number != 12 || last.at != 104*millisecond {
			t.Errorf("%d packets arrived and the last is %+v, expected 13 and number 12 at 104ms", len(packets), last)
		}
		if actual := harness.sent[12].QueueDelay; from == 0 && actual != 96*millisecond {
			t.Errorf("reported queue delay is %v, expected 96ms", actual)
		}
	})
}

func TestCrossTrafficSharesTheUplinkQueue(t *testing.T) {
	for _, testCase := range []struct {
		interval        time.Duration
		isQueueExpected bool
	}{{25 * millisecond, false}, {15 * millisecond, true}} {
		harness := newPair(t, link.Access{Uplink: 1e6, Queue: 200 * millisecond, CrossTraffic: 6e5})
		harness.sendSeries(0, harness.getLocalEndpoint(1), 1000, testCase.interval)
		if delay := harness.sent[999].QueueDelay; testCase.isQueueExpected != (delay > 150*millisecond) || !testCase.isQueueExpected && delay > 20*millisecond {
			t.Errorf("with a packet every %v the queue delay is %v, expected a full queue: %t", testCase.interval, delay, testCase.isQueueExpected)
		}
	}
}

func TestStallHoldsBothDirectionsAndDropsNothing(t *testing.T) {
	const count, interval = 100000, 10 * millisecond
	stall := link.Stall{Interval: 2 * time.Second, Duration: 150 * millisecond}
	var delays [2][]time.Duration
	forEachDirection(t, link.Access{Uplink: 1e8, Downlink: 1e8, Queue: millisecond, Stall: stall}, func(t *testing.T, harness *harness, from, to int) {
		harness.sendSeries(from, harness.getLocalEndpoint(to), count, interval)
		heldCount := 0
		for _, packet := range harness.recorders[to].packets {
			delay := packet.at - time.Duration(packet.number)*interval
			if delays[from] = append(delays[from], delay); delay > 2*millisecond {
				heldCount++
			}
		}
		checkNear(t, "delivered count", len(delays[from]), count, 0)
		checkNear(t, "share of packets held", float64(heldCount)/count, 0.075, 0.15)
		checkNear(t, "longest delay", slices.Max(delays[from]), stall.Duration, 0.02)
	})
	if !slices.Equal(delays[0], delays[1]) {
		t.Error("the directions stall at different times, expected the same")
	}
}

func TestTakeStallsReturnsThePeriodsInWhichPacketsWereHeld(t *testing.T) {
	const count, interval = 3000, 10 * millisecond
	access := link.Access{Uplink: 1e8, Downlink: 1e8, Queue: millisecond, Stall: link.Stall{Interval: 2 * time.Second, Duration: 150 * millisecond}}
	harness := newPair(t, access)
	harness.sendSeries(0, harness.getLocalEndpoint(1), count, interval)
	stalls := harness.network.GetHost(0).TakeStalls(count * interval)
	for _, packet := range harness.recorders[1].packets {
		sendTime := time.Duration(packet.number) * interval
		isInStall := slices.ContainsFunc(stalls, func(stall link.StallPeriod) bool { return stall.Start <= sendTime && sendTime < stall.End })
		if isHeld := packet.at-sendTime > 2*millisecond; isHeld && !isInStall {
			t.Errorf("the packet of %v was held, expected that only in the stalls %v", sendTime, stalls)
		}
	}
	checkNear(t, "stall count", len(stalls), 15, 0.5)
	checkNear(t, "stall count of a second call", len(harness.network.GetHost(0).TakeStalls(count*interval)), 0, 0)
}

func TestMTUDropsLargerDatagrams(t *testing.T) {
	forEachDirection(t, link.Access{}, func(t *testing.T, harness *harness, from, to int) {
		for _, mtu := range []int{link.DefaultMTU, 1280} {
			harness.network.GetHost(0).SetImpairment(link.Impairment{MTU: mtu})
			harness.recorders[to].packets = nil
			harness.sendPacket(from, harness.getLocalEndpoint(to), mtu-link.DatagramHeaderBytes+1)
			harness.sendPacket(from, harness.getLocalEndpoint(to), mtu-link.DatagramHeaderBytes)
			harness.advanceTime(time.Second)
			if packets := harness.recorders[to].packets; len(packets) != 1 || packets[0].number != harness.sentCount-1 {
				t.Errorf("MTU %d passed %+v, expected only the packet that fits", mtu, packets)
			}
		}
	})
}

func TestImpairmentReordersAndDuplicates(t *testing.T) {
	const count = 10000
	harness := newPair(t, link.Access{})
	harness.network.GetHost(1).SetImpairment(link.Impairment{ReorderShare: 0.1, ReorderDelay: 50 * millisecond, DuplicateShare: 0.2})
	harness.sendSeries(0, harness.getLocalEndpoint(1), count, millisecond)
	checkNear(t, "received count", len(harness.recorders[1].packets), count*12/10, 0.02)
	isSeen, highest, reorderedCount := map[int]bool{}, 0, 0
	for _, packet := range harness.recorders[1].packets {
		if !isSeen[packet.number] && packet.number < highest {
			reorderedCount++
		}
		isSeen[packet.number], highest = true, max(highest, packet.number)
	}
	checkNear(t, "reordered count", reorderedCount, count/10, 0.12)
}

func TestPausedHostReceivesItsSocketBufferAfterwards(t *testing.T) {
	harness := newPair(t, link.Access{})
	harness.network.GetHost(1).SetPaused(0, true)
	harness.sendSeries(0, harness.getLocalEndpoint(1), 1000, millisecond)
	checkNear(t, "count received during the pause", len(harness.recorders[1].packets), 0, 0)
	harness.network.GetHost(1).SetPaused(harness.now, false)
	checkNear(t, "count received after the pause", len(harness.recorders[1].packets), 212, 0)
}

func TestBlockingAndPartitionsHaveADirection(t *testing.T) {
	for name, block := range map[string]func(network *link.Network){
		"outgoing":  func(network *link.Network) { network.GetHost(0).SetBlocked(true, false) },
		"incoming":  func(network *link.Network) { network.GetHost(1).SetBlocked(false, true) },
		"peer":      func(network *link.Network) { network.GetHost(0).BlockPeer(1) },
		"partition": func(network *link.Network) { network.SetPartitioned(0, 1, true) },
		"loss":      func(network *link.Network) { network.SetBackbone(0, 1, link.Backbone{Loss: 1}) },
	} {
		harness := newHarness(t, link.Config{Hosts: []link.HostConfig{newServer(0), newServer(1)}, Backbone: [][]link.Backbone{{{}, {}}, {{}, {}}}})
		block(harness.network)
		forward, backward := harness.exchangePacket(0, 1, harness.getLocalEndpoint(1)), harness.exchangePacket(1, 0, harness.getLocalEndpoint(0))
		if forward != nil || backward == nil {
			t.Errorf("%s: forward packet is %v and backward packet is %v, expected only the backward one", name, forward, backward)
		}
	}
}

func TestSetAccessChangesTheDelayOfBothDirections(t *testing.T) {
	forEachDirection(t, link.Access{Delay: 4 * millisecond}, func(t *testing.T, harness *harness, from, to int) {
		harness.network.GetHost(0).SetAccess(0, link.Access{Delay: 90 * millisecond})
		checkNear(t, "delay", harness.exchangePacket(from, to, harness.getLocalEndpoint(to)).at, 90*millisecond, 0)
	})
}
