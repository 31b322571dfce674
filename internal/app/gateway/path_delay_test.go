package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"example.com/meshrelay/internal/base/clock"
)

func TestPathDelayIgnoresASpikeAndFollowsARouteChange(t *testing.T) {
	var delays []int64
	monitor := pathDelayMonitor{setPathDelay: func(delay time.Duration, _ bool) { delays = append(delays, delay.Milliseconds()) }}
	for _, milliseconds := range []int{20, 900, 20, 300, 300, 300, 20} {
		monitor.addSample("pair", pathSample{roundTrip: time.Duration(milliseconds) * time.Millisecond})
	}
	if expected := []int64{10, 10, 10, 10, 10, 150, 10}; !slices.Equal(delays, expected) {
		t.Errorf("path delays are %v ms, expected %v", delays, expected)
	}
}

func TestOnlyALastingExcessOfTheRoundTripIsAQueue(t *testing.T) {
	for name, testCase := range map[string]struct {
		roundTripsMs []int
		expected     bool
	}{
		"first sample":     {[]int{600}, false},
		"jitter and spike": {[]int{600, 630, 610, 1500, 660, 605}, false},
		"standing queue":   {[]int{700, 520, 610, 680}, true},
		"new queue":        {append(slices.Repeat([]int{20}, 12), 700, 700, 700), true},
		"longer route":     {append([]int{20}, slices.Repeat([]int{600}, 15)...), false},
	} {
		actual := !testCase.expected
		monitor := pathDelayMonitor{setPathDelay: func(_ time.Duration, hasQueue bool) { actual = hasQueue }}
		for _, milliseconds := range testCase.roundTripsMs {
			monitor.addSample("pair", pathSample{roundTrip: time.Duration(milliseconds) * time.Millisecond})
		}
		if actual != testCase.expected {
			t.Errorf("%s: hasQueue is %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestTransitTimesShowWhichDirectionHasGrown(t *testing.T) {
	const ms = time.Millisecond
	for name, testCase := range map[string]struct {
		downlink, uplink, clockJump, expected    time.Duration
		expectsUplinkQueue, expectsDownlinkQueue bool
	}{
		"downlink queue": {downlink: 400 * ms, uplink: 10 * ms, expected: 400 * ms, expectsDownlinkQueue: true},
		"uplink queue":   {downlink: 10 * ms, uplink: 1100 * ms, expected: 10 * ms, expectsUplinkQueue: true},
		"longer route":   {downlink: 250 * ms, uplink: 250 * ms, expected: 250 * ms, expectsDownlinkQueue: true},
		"clock jump":     {downlink: 10 * ms, uplink: 10 * ms, clockJump: 5000 * ms, expected: 10 * ms},
	} {
		var delay time.Duration
		var hasQueue bool
		monitor := pathDelayMonitor{setPathDelay: func(newDelay time.Duration, newHasQueue bool) { delay, hasQueue = newDelay, newHasQueue }}
		monitor.addSample("pair", pathSample{20 * time.Millisecond, time.Hour + 10*time.Millisecond, true})
		for range pathDelaySampleCount {
			monitor.addSample("pair", pathSample{
				testCase.downlink + testCase.uplink, time.Hour + testCase.downlink + testCase.clockJump, true,
			})
		}
		monitor.addSample("pair", pathSample{roundTrip: testCase.downlink + testCase.uplink})
		if delay != testCase.expected || hasQueue != testCase.expectsUplinkQueue || monitor.hasDownlinkQueue != testCase.expectsDownlinkQueue {
			t.Errorf("%s: delay is %v, hasQueue %t and hasDownlinkQueue %t, expected %+v", name, delay, hasQueue, monitor.hasDownlinkQueue, testCase)
		}
	}
}

func TestProbeTakesTheLeastTransitOfItsReceivedPackets(t *testing.T) {
	var probe downlinkProbe
	for milliseconds := 1000; milliseconds <= 1400; milliseconds += 20 { // Packets 1 to 3 leave at 1000, 1200 and 1400 ms.
		probe.numberPacket(clock.Instant(time.Duration(milliseconds)*time.Millisecond), &rtp.Packet{}, 3)
	}
	// Packet 2 is lost, and packet 4 was never sent.
	probe.handleFeedback(&rtcp.TransportLayerCC{
		BaseSequenceNumber: 1, ReferenceTime: 100, RecvDeltas: []*rtcp.RecvDelta{{Delta: 30_000}, {Delta: 380_000}, {Delta: -8_000_000}},
		PacketChunks: []rtcp.PacketStatusChunk{
			&rtcp.StatusVectorChunk{SymbolList: []uint16{1, 0}}, &rtcp.RunLengthChunk{PacketStatusSymbol: rtcp.TypeTCCPacketReceivedLargeDelta, RunLength: 8000},
		},
	})
	if transit, hasTransit := probe.takeTransit(); !hasTransit || transit != 5410*time.Millisecond {
		t.Errorf("takeTransit returned %v and %t, expected 5.41s and true", transit, hasTransit)
	}
	if _, hasTransit := probe.takeTransit(); hasTransit {
		t.Error("a second takeTransit returned true, expected false")
	}
}
