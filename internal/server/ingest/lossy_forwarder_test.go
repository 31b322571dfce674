package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/node"
)

func TestSpeakerLeavesAForwarderWithALossyPath(t *testing.T) {
	for _, lossPercent := range []int{20, 40} {
		t.Run(fmt.Sprintf("loss of %d percent", lossPercent), func(t *testing.T) {
			cluster := startMeeting(t, getSingleSpeakerConfig())
			lossy, publisher := cluster.findForwarder(), cluster.speakers[1]
			address, lastDeliveryTime := cluster.deployment.GetServer(lossy.id).IngestAddress, cluster.Now
			publisher.filterPacket = func(destination node.Endpoint) bool {
				if destination.Address != address {
					return true
				}
				// A longer gap would cause a failover by lag.
				if cluster.Now-lastDeliveryTime < 50*time.Millisecond && publisher.random.IntN(100) < lossPercent {
					return false
				}
				lastDeliveryTime = cluster.Now
				return true
			}
			cluster.RunFor(15 * time.Second)
			if cluster.findForwarder() == lossy {
				t.Errorf("the forwarder is still server %v, expected one with a lossless path", lossy.id)
			}
			cluster.checkCompleteDelivery(cluster.servers, 1, cluster.Now-8*time.Second)
		})
	}
}

func TestLossOnAllPathsChangesNoForwarder(t *testing.T) {
	cluster := startMeeting(t, getSingleSpeakerConfig())
	expected, publisher := cluster.findForwarder(), cluster.speakers[1]
	publisher.filterPacket = func(node.Endpoint) bool { return publisher.random.Float64() >= 0.15 }
	for end := cluster.Now + 20*time.Second; cluster.Now < end; {
		if cluster.findForwarder() != expected {
			t.Fatalf("the forwarder changed at %v, expected server %v throughout", cluster.Now, expected.id)
		}
	}
}
