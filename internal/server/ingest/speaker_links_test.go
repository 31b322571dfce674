package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/link"
)

func TestSpeakerReplacesTCPConnectionsThatFailSilently(t *testing.T) {
	config := getSingleRegionConfig(1)
	config.speakerNAT = link.UDPBlocked
	cluster := startMeeting(t, config)
	cluster.RunFor(2 * time.Second)
	publisher, start := cluster.speakers[1], cluster.Now
	publisher.process.closedStreams = nil
	publisher.filterPacket = func(destination node.Endpoint) bool {
		return slices.Contains(publisher.process.closedStreams, destination)
	}
	cluster.RunFor(12 * time.Second)
	cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start + 2*time.Second})
	cluster.checkSaved()
}

func TestSpeakerReturnsFromTCPWhenUDPWorks(t *testing.T) {
	for _, blockedCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d servers without UDP", blockedCount), func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(1))
			publisher, streamPacketCount := cluster.speakers[1], 0
			blocked := cluster.servers[:blockedCount]
			publisher.filterPacket = func(destination node.Endpoint) bool {
				if destination.IsStream {
					streamPacketCount++
					return true
				}
				return !slices.ContainsFunc(blocked, func(server *testServer) bool { return server.link.GetPublicAddress() == destination.Address.Addr() })
			}
			cluster.RunFor(15 * time.Second)
			if count := publisher.getStatus().ConnectedServerCount; count != 3 {
				t.Fatalf("ConnectedServerCount is %d without UDP, expected 3", count)
			}
			blocked = nil
			start := cluster.Now
			cluster.RunFor(12 * time.Second)
			streamPacketCount = 0
			cluster.RunFor(time.Second)
			if streamPacketCount > 0 {
				t.Errorf("the speaker sends %d packets a second over TCP, expected 0", streamPacketCount)
			}
			// New sessions to all servers carry nothing until their first feedback.
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start, maxMissedCount: 3})
		})
	}
}

func TestNarrowUplinkWithoutUDPCarriesMostAudio(t *testing.T) {
	for _, queue := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprintf("queue of %v", queue), func(t *testing.T) {
			config := getSingleRegionConfig(1)
			config.speakerNAT = link.UDPBlocked
			cluster := startMeeting(t, config)
			publisher, access := cluster.speakers[1], speakerAccess
			access.Uplink, access.Queue = 300e3, queue
			publisher.link.SetAccess(cluster.Now, access)
			start := cluster.Now + 10*time.Second
			cluster.RunFor(41 * time.Second)
			// Seeds miss 1% to 25% of the 1,500 frames.
			cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: start, maxDelay: 400 * time.Millisecond, maxMissedCount: 450})
			publisher.link.SetAccess(cluster.Now, speakerAccess)
			cluster.RunFor(30 * time.Second)
			cluster.checkSaved()
		})
	}
}

func TestSpeakerWithANarrowDownlinkHearsAndIsHeard(t *testing.T) {
	for _, queue := range []time.Duration{50 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
		runOnSeeds(t, fmt.Sprintf("queue of %v", queue), 10, func(t *testing.T, seed uint64) {
			cluster := startMeeting(t, getSingleRegionConfig(2).setSeed(seed))
			cluster.pinSpeaker(1)
			panelist, access := cluster.speakers[2], speakerAccess
			access.Downlink, access.Queue, panelist.isTalking = 1e6, queue, true
			panelist.link.SetAccess(cluster.Now, access)
			start := cluster.Now + 10*time.Second
			cluster.RunFor(40 * time.Second)
			if playedCount, sentCount := cluster.countPlayedFrames(2, 1, media.Audio, start, 300*time.Millisecond); playedCount < sentCount*95/100 {
				t.Errorf("speaker 2 played %d of %d audio frames within 300ms, expected 95%%", playedCount, sentCount)
			}
			if !panelist.getStatus().DeclinesVideo {
				t.Error("DeclinesVideo is false, expected true")
			}
			cluster.checkDelivery(cluster.servers, expectation{speaker: 2, channels: audioChannel, start: start})
			panelist.link.SetAccess(cluster.Now, speakerAccess)
			cluster.RunFor(20 * time.Second)
			if playedCount, sentCount := cluster.countPlayedFrames(2, 1, media.MainVideo, cluster.Now-3*time.Second, 300*time.Millisecond); playedCount != sentCount {
				t.Errorf("speaker 2 played %d of %d video frames after the downlink recovered, expected all", playedCount, sentCount)
			}
		})
	}
}

func TestSpeakerKeepsVideoOnAnUncongestedDownlink(t *testing.T) {
	longRoute, randomLoss := speakerAccess, speakerAccess
	longRoute.Delay, randomLoss.Loss = 210*time.Millisecond, 0.15
	for _, testCase := range []struct {
		name         string
		access       link.Access
		settlingTime time.Duration
	}{{"longer route", longRoute, 2 * time.Second}, {"random loss", randomLoss, 10 * time.Second}} {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := startMeeting(t, getSingleRegionConfig(2))
			cluster.pinSpeaker(1)
			cluster.speakers[2].link.SetAccess(cluster.Now, testCase.access)
			start := cluster.Now + testCase.settlingTime
			cluster.RunFor(40 * time.Second)
			if playedCount, sentCount := cluster.countPlayedFrames(2, 1, media.MainVideo, start, 800*time.Millisecond); sentCount == 0 || playedCount < sentCount*95/100 {
				t.Errorf("speaker 2 played %d of %d video frames within 800ms, expected 95%%", playedCount, sentCount)
			}
		})
	}
}
