//go:build linux

package worker

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

func loadNetwork(t testing.TB, scale float64) (*plan.Plan, *link.Network) {
	t.Helper()
	source, err := scenario.Load("../../../../scenarios/all-hands.yaml")
	if err == nil {
		source, err = source.ApplyScale(scale)
	}
	if err != nil {
		t.Fatal(err)
	}
	source.AccessClasses[1].NAT = scenario.NATNone // Sites without a NAT have a range of their own.
	run := plan.New(source)
	return run, link.NewNetwork(run.GetLinkConfig())
}

// A server process replies to the addresses that it sees, so all of them must be on the loopback network.
func TestEveryPublicAddressMapsToLoopbackAndBack(t *testing.T) {
	run, network := loadNetwork(t, 5)
	random := rand.New(rand.NewPCG(1, 1))
	for index := range run.GetHostCount() {
		host := network.GetHost(index)
		for range random.IntN(40) {
			host.ChangeAddress()
		}
		local, _ := host.GetLocalAddress()
		for _, port := range []uint16{link.ClientPort, uint16(random.Uint32())} {
			public := netip.AddrPortFrom(host.GetPublicAddress(), port)
			visible := mapToVisible(public)
			if !visible.Addr().IsLoopback() || visible.Addr().As4()[1] < 32 || mapToEmulated(visible) != public {
				t.Fatalf("%v maps to %v and back to %v, expected an address from 127.32.0.0 on and the original", public, visible, mapToEmulated(visible))
			}
		}
		if local.Addr() != host.GetPublicAddress() && (mapToVisible(local) != local || mapToEmulated(local) != local) {
			t.Fatalf("private address %v maps to %v, expected no change", local, mapToVisible(local))
		}
	}
}

func TestEventQueueKeepsOrderOfTimeAndInsertion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue eventQueue
	var expected []event
	for sequence := uint64(0); sequence < 3000 || len(expected) > 0; {
		if sequence < 3000 && (len(expected) == 0 || random.IntN(5) < 3) {
			added := event{at: time.Duration(random.IntN(50)), sequence: sequence}
			queue.pushEvent(added)
			expected, sequence = append(expected, added), sequence+1
			slices.SortStableFunc(expected, func(left, right event) int { return cmp.Compare(left.at, right.at) })
			continue
		}
		if nextTime, actual := queue.getNextTime(), queue.popEvent(); actual != expected[0] || nextTime != actual.at {
			t.Fatalf("popped %+v after the next time %v, expected %+v", actual, nextTime, expected[0])
		}
		expected = expected[1:]
	}
}

func TestClockFollowsWorkerZero(t *testing.T) {
	addresses, err := drawFreeAddresses(1)
	if err != nil {
		t.Fatal(err)
	}
	startTime := time.Now().Add(time.Hour)
	reference, follower := newRunClock(1, startTime), newRunClock(1, startTime.Add(3*time.Second))
	if err := cmp.Or(follower.followReference(t.Context(), addresses[0]), reference.serveTime(t.Context(), addresses[0])); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); (follower.getTime() - reference.getTime()).Abs() > time.Millisecond; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the follower reads %v and the reference %v, expected at most 1ms apart", follower.getTime(), reference.getTime())
		}
	}
}

func TestServerTrafficUsesOnlySamplesThatEveryWorkerHas(t *testing.T) {
	traffic := newServerTraffic(2)
	for _, sampleIndex := range []uint32{1, 2, 4, 5} {
		traffic.addSample(9, encodeTrafficSample(9, 1, sampleIndex, int64(sampleIndex)*100))
	}
	traffic.addSample(9, encodeTrafficSample(8, 1, 3, 7))
	for at, expected := range map[time.Duration]int64{0: 0, 1250 * time.Millisecond: 200, 1600 * time.Millisecond: 400, time.Minute: 500} {
		if actual := traffic.getSentBytes(1, at); actual != expected {
			t.Errorf("count at %v is %d, expected %d", at, actual, expected)
		}
	}
}

func TestSignatureCacheAcceptsOnlyWhatWasSigned(t *testing.T) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, message := ed25519.PublicKey(privateKey[ed25519.SeedSize:]), []byte("manifest")
	signature := ed25519.Sign(privateKey, message)
	var cache signatureCache
	for range 2 {
		if !cache.VerifySignature(key, message, signature) {
			t.Error("the valid signature is refused")
		}
		if cache.VerifySignature(key, message[1:], signature) || cache.VerifySignature(key, message[1:], append(signature, message[0])) {
			t.Error("the signature is accepted for another message")
		}
	}
}

// FuzzMessagesBetweenWorkers checks that no datagram or message crashes a worker.
func FuzzMessagesBetweenWorkers(f *testing.F) {
	run, network := loadNetwork(f, 0.001)
	receiver := &worker{network: network, hosts: make([]*localHost, run.GetHostCount()), traffic: newServerTraffic(1)}
	receiver.hosts[0] = &localHost{loop: &loop{}}
	f.Add(make([]byte, envelopeBytes+link.PacketHeaderBytes))
	f.Add(encodeTrafficSample(0, 0, 1, 1))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		receiver.traffic.addSample(0, encoded)
		if received, owner := receiver.parseArrival(encoded); owner != nil && network.DescribeHop(received.packet).Owner != 0 {
			t.Fatalf("%x is accepted for host %d, expected only packets for host 0", encoded, network.DescribeHop(received.packet).Owner)
		}
	})
}
