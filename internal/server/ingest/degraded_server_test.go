package ingest_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/link"
)

func (cluster *cluster) limitDownlink(server *testServer, queue time.Duration) {
	access := link.GetServerAccess()
	access.Downlink, access.Queue = 1e6, queue
	server.link.SetAccess(cluster.Now, access)
}

func (cluster *cluster) checkAllReady(duration time.Duration) {
	cluster.t.Helper()
	for end := cluster.Now + duration; cluster.Now < end; cluster.RunFor(10 * time.Millisecond) {
		for _, server := range cluster.servers {
			if status := server.getStatus(); !status.IsReady {
				cluster.t.Fatalf("at %v, server %v is not ready: %s", cluster.Now, server.id, status.UnreadyReason)
			}
		}
	}
}

func TestServerWithACongestedDownlinkLosesItsReadiness(t *testing.T) {
	for _, testCase := range []struct {
		regionCount, serverCount, region int
		queue                            time.Duration
	}{
		{1, 3, 0, 700 * time.Millisecond}, {2, 3, 0, 300 * time.Millisecond}, {2, 3, 1, 700 * time.Millisecond}, {2, 2, 1, 150 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.regionCount, config.serverCount = testCase.regionCount, testCase.serverCount
			cluster := startMeeting(t, config)
			congested := cluster.getServer(testCase.region, 1)
			others := cluster.getOtherServers(congested)
			cluster.limitDownlink(congested, testCase.queue)
			cluster.checkAvailability(others, ingest.Available, 3*time.Second)
			start := cluster.Now
			cluster.checkAvailability([]*testServer{congested}, ingest.Unavailable, 40*time.Second)
			cluster.checkDelivery(others, expectation{speaker: 1, channels: audioChannel, start: start})
			congested.link.SetAccess(cluster.Now, link.GetServerAccess())
			cluster.checkAvailability(others, ingest.Available, 7*time.Second)
			cluster.checkAvailability(cluster.servers, ingest.Available, time.Second)
		})
	}
}

func TestServersStayReadyIfAllDownlinksAreCongested(t *testing.T) {
	runOnSeeds(t, "region 1", 20, checkReadyWithCongestedDownlinks)
}

func checkReadyWithCongestedDownlinks(t *testing.T, seed uint64) {
	cluster := startMeeting(t, getSingleSpeakerConfig().setSeed(seed))
	for index := range 3 {
		cluster.limitDownlink(cluster.getServer(1, index), 300*time.Millisecond)
		cluster.checkAllReady(200 * time.Millisecond)
	}
	cluster.checkAllReady(30 * time.Second)
	for index := range 3 {
		cluster.getServer(1, index).link.SetAccess(cluster.Now, link.GetServerAccess())
		cluster.checkAllReady(time.Second)
	}
	cluster.checkAllReady(10 * time.Second)
}

func TestCongestedUplinkIsNotTakenForTheDownlinkOfASibling(t *testing.T) {
	for _, serverCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d servers", serverCount), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.regionCount, config.serverCount = 1, serverCount
			cluster := startMeeting(t, config)
			access, congested := link.GetServerAccess(), cluster.getServer(0, 1)
			access.Uplink, access.Queue = 1e6, 700*time.Millisecond
			congested.link.SetAccess(cluster.Now, access)
			cluster.checkAllReady(10 * time.Second)
		})
	}
}

func TestSpeakerLeavesAForwarderThatLosesPacketsToAnotherRegion(t *testing.T) {
	for _, loss := range []float64{0.15, 0.4} {
		t.Run(fmt.Sprint("loss of ", loss), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.backbone.Delay = 80 * time.Millisecond
			cluster := startMeeting(t, config)
			lossy := cluster.findForwarder()
			lossy.filterPacket = func(destination node.Endpoint) bool {
				for _, server := range cluster.deployment.Regions[1].Servers {
					if server.IngestAddress == destination.Address {
						return lossy.random.Float64() >= loss
					}
				}
				return true
			}
			cluster.RunFor(6 * time.Second)
			start := cluster.Now
			cluster.RunFor(10 * time.Second)
			if cluster.findForwarder() == lossy {
				t.Errorf("the forwarder is still %v, expected a sibling", lossy.id)
			}
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: media.MainChannel, start: start, maxDelay: config.settings.Playout.Delay})
		})
	}
}

func TestSpeakerKeepsItsForwarderIfTheWholeBackboneIsDegraded(t *testing.T) {
	for _, degraded := range []link.Backbone{{Loss: 0.05, Bandwidth: 1e9}, {Loss: 0.15, Bandwidth: 1e9}, {Loss: 0.4, Bandwidth: 1e9}, {Bandwidth: 8e5}} {
		t.Run(fmt.Sprintf("%+v", degraded), func(t *testing.T) {
			cluster := startMeeting(t, getSingleSpeakerConfig())
			expected := cluster.findForwarder()
			degraded.Delay = longDelay
			cluster.network.SetBackbone(0, 1, degraded)
			for range 150 {
				if forwarder := cluster.findForwarder(); forwarder != nil && forwarder != expected {
					t.Fatalf("at %v, the forwarder is %v, expected %v", cluster.Now, forwarder.id, expected.id)
				}
			}
		})
	}
}

func TestServersStayReadyIfSeveralLosePackets(t *testing.T) {
	for _, lossyCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d servers", lossyCount), func(t *testing.T) {
			cluster := startMeeting(t, getSingleSpeakerConfig())
			for index := range lossyCount {
				cluster.getServer(1, index).inboundLoss = 0.3
			}
			cluster.checkAllReady(30 * time.Second)
		})
	}
}

func TestOnlyOneServerWithdrawsIfLossFollowsTheAttendees(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	for index := range 3 {
		lossy := cluster.getServer(1, index)
		lossy.filterPacket = func(node.Endpoint) bool { return lossy.random.Float64() >= 0.3 }
		cluster.RunFor(10 * time.Second)
		if isReady := lossy.getStatus().IsReady; isReady != (index > 0) {
			t.Errorf("IsReady of server %v is %t, expected %t", lossy.id, isReady, index > 0)
		}
		lossy.filterPacket = nil
	}
}

func TestServerStaysReadyIfTheUplinksOfBothSiblingsAreCongested(t *testing.T) {
	for _, queue := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(fmt.Sprint("queue of ", queue), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.regionCount = 1
			cluster, access := startMeeting(t, config), link.GetServerAccess()
			access.Uplink, access.CrossTraffic, access.Queue = 10e6, 10.5e6, queue
			for _, sibling := range cluster.getOtherServers(cluster.getServer(0, 0)) {
				sibling.link.SetAccess(cluster.Now, access)
			}
			if queue < 700*time.Millisecond { // With 700 ms, a sibling loses over 15% of its packets and withdraws for that.
				cluster.checkAllReady(30 * time.Second)
			}
			cluster.checkAvailability([]*testServer{cluster.getServer(0, 0)}, ingest.Available, 30*time.Second)
		})
	}
}

func TestTwoServersWithCongestedDownlinksLoseTheirReadiness(t *testing.T) {
	config := getSingleSpeakerConfig()
	config.regionCount = 1
	cluster := startMeeting(t, config)
	healthy := cluster.getServer(0, 0)
	for _, congested := range cluster.getOtherServers(healthy) {
		cluster.limitDownlink(congested, 700*time.Millisecond)
	}
	cluster.checkAvailability([]*testServer{healthy}, ingest.Available, 3*time.Second)
	cluster.checkAvailability(cluster.getOtherServers(healthy), ingest.Unavailable, 10*time.Second)
}

// The attendees of the remaining sibling need a backup.
func TestLossyServerIsReadySoonAfterASiblingFails(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	lossy := cluster.getServer(1, 2)
	lossy.filterPacket = func(node.Endpoint) bool { return lossy.random.Float64() >= 0.22 }
	cluster.RunFor(10 * time.Second)
	cluster.checkAvailability([]*testServer{lossy}, ingest.Unavailable, time.Second)
	cluster.getServer(1, 0).cutPower()
	cluster.RunFor(600 * time.Millisecond)
	cluster.checkAvailability([]*testServer{lossy}, ingest.Available, 10*time.Second)
}

func TestAllServersStayReadyIfTwoUplinksHaveDeepQueues(t *testing.T) {
	config := getSingleSpeakerConfig()
	config.regionCount = 1
	cluster, access := startMeeting(t, config), link.GetServerAccess()
	access.Uplink, access.CrossTraffic, access.Queue = 10e6, 10.5e6, 700*time.Millisecond
	for _, sibling := range cluster.getOtherServers(cluster.getServer(0, 0)) {
		sibling.link.SetAccess(cluster.Now, access)
	}
	cluster.checkAllReady(30 * time.Second)
}

func TestServerThatLosesPacketsWheneverItIsReadyStaysWithdrawnLonger(t *testing.T) {
	const duration, maxWithdrawalCount = 100 * time.Second, 3
	cluster := startMeeting(t, getSingleSpeakerConfig())
	lossy, isReady, withdrawalCount := cluster.getServer(1, 2), true, 0
	lossy.filterPacket = func(node.Endpoint) bool { return !isReady || lossy.random.Float64() >= 0.3 }
	for end := cluster.Now + duration; cluster.Now < end; cluster.RunFor(100 * time.Millisecond) {
		wasReady := isReady
		if isReady = lossy.getStatus().IsReady; wasReady && !isReady {
			withdrawalCount++
		}
	}
	if withdrawalCount == 0 || withdrawalCount > maxWithdrawalCount {
		t.Errorf("the server withdrew %d times in %v, expected 1 to %d", withdrawalCount, duration, maxWithdrawalCount)
	}
	cluster.getServer(1, 0).cutPower()
	cluster.RunFor(600 * time.Millisecond)
	cluster.checkAvailability([]*testServer{lossy}, ingest.Available, time.Second)
}

// The roles that the only speaker of a single region gives the servers with the default seed.
const forwarderIndex, backupIndex, unfedIndex = 2, 0, 1

// delayPacketsFromOtherServers raises the delay gradually, as a queue that fills does.
func (cluster *cluster) delayPacketsFromOtherServers(server *testServer, delay time.Duration) {
	server.inboundDelays = map[netip.Addr]time.Duration{}
	for queue := time.Duration(0); queue <= delay; queue += 20 * time.Millisecond {
		for _, other := range cluster.getOtherServers(server) {
			server.inboundDelays[other.link.GetPublicAddress()] = queue
		}
		cluster.RunFor(50 * time.Millisecond)
	}
}

func TestServerWithPromptMediaStaysReadyIfItsSiblingsShareAQueueTowardIt(t *testing.T) {
	for _, index := range []int{forwarderIndex, backupIndex} {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.regionCount = 1
			cluster := startMeeting(t, config)
			cluster.delayPacketsFromOtherServers(cluster.getServer(0, index), 300*time.Millisecond)
			cluster.checkAllReady(2 * time.Second)
			start := cluster.Now
			cluster.checkAvailability(cluster.servers, ingest.Available, 30*time.Second)
			// A chunk that the speaker's link loses comes from a sibling, through the queue.
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start, maxDelay: 350 * time.Millisecond})
		})
	}
}

func TestServerWithdrawsIfItsMediaPassesASharedQueue(t *testing.T) {
	config := getSingleSpeakerConfig()
	config.regionCount = 1
	cluster := startMeeting(t, config)
	server := cluster.getServer(0, unfedIndex)
	cluster.delayPacketsFromOtherServers(server, 300*time.Millisecond)
	cluster.RunFor(3 * time.Second)
	cluster.checkAvailability([]*testServer{server}, ingest.Unavailable, 10*time.Second)
}

func TestForwarderWithACongestedDownlinkLosesItsReadiness(t *testing.T) {
	for _, queue := range []time.Duration{150 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(fmt.Sprint("queue of ", queue), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.regionCount = 1
			cluster := startMeeting(t, config)
			forwarder := cluster.getServer(0, forwarderIndex)
			cluster.limitDownlink(forwarder, queue)
			cluster.RunFor(3 * time.Second)
			cluster.checkAvailability([]*testServer{forwarder}, ingest.Unavailable, 3*time.Second)
		})
	}
}
