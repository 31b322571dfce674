package promisetest_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/testbed/testutil"
)

// logStalls logs how late a timer of this process ran, which tells an overloaded machine from a fault. It excuses no violation.
func logStalls(t *testing.T) {
	const period, minStall = 5 * time.Millisecond, 30 * time.Millisecond
	var stallCount int
	var longest time.Duration
	done := make(chan struct{})
	go func() {
		defer close(done)
		for start := time.Now(); timeutil.SleepUnlessDone(t.Context(), period); start = time.Now() {
			delay := time.Since(start) - period
			longest = max(longest, delay)
			if delay >= minStall {
				stallCount++
			}
		}
	}()
	t.Cleanup(func() {
		<-done
		t.Logf("the test process stalled %d times for %v or more, at most for %v", stallCount, minStall, longest)
	})
}

func TestStallOfTheRecorderMovesNoEgress(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -promises")
	}
	const packetCount, packetBytes, stallDuration = 2, 1000, 5 * bucketDuration
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	server, err := native.ListenSocket(loopback)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { testutil.CheckNoError(t, server.Close()) })
	host, err := native.OpenHost(native.HostConfig{ListenAddress: loopback})
	testutil.CheckNoError(t, err)
	t.Cleanup(host.Close)
	originTime = time.Now()
	record := &attendeeRecord{messageRecord: newMessageRecord(host), serverRegions: map[netip.AddrPort]int{server.GetAddress(): 0}, isKilled: true}
	record.startOnHost(t, host)
	var sendEnd time.Duration
	host.Call(func(clock.Instant) {
		for range packetCount {
			time.Sleep(bucketDuration)
			server.SendPacket(host.Socket.GetAddress(), make([]byte, packetBytes))
			server.Flush()
		}
		sendEnd = readTime()
		time.Sleep(stallDuration)
	})
	time.Sleep(time.Second)
	host.Stop()
	const expectedBytes = packetCount * (packetBytes + udpHeaderBytes)
	if actual := sumBuckets(record.egressBytes[:], 0, int(sendEnd/bucketDuration)+2); actual != expectedBytes {
		t.Errorf("egress before the stall is %d bytes, expected %d", actual, expectedBytes)
	}
}
