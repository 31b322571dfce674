package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/speaker"
)

func TestServerThatCanHaveMissedAStartRefusesNoSpeakerOfAnotherMeeting(t *testing.T) {
	for name, isRestarted := range map[string]bool{"restarted": true, "partitioned": false} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, getSingleRegionConfig(1))
			cluster.RunFor(startupTime)
			stale, others, publisher := cluster.servers[0], cluster.servers[1:], cluster.speakers[1]
			for _, server := range others {
				server.link.SetBlocked(true, true)
			}
			if isRestarted {
				stale.cutPower()
				cluster.startServer(stale)
			}
			cluster.RunFor(time.Second)
			publisher.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 1, Subject: "speaker-1", Meeting: "next"})
			cluster.startSpeakers()
			if status := publisher.getStatus(); status.State != speaker.Connecting {
				t.Errorf("state is %v with reason %q, expected %v", status.State, status.RefusalReason, speaker.Connecting)
			}
			for _, server := range others {
				server.link.SetBlocked(false, false)
			}
			cluster.RunFor(10 * time.Second)
			if state := publisher.getStatus().State; state != speaker.Refused {
				t.Errorf("state is %v after the servers have confirmed their meeting, expected %v", state, speaker.Refused)
			}
		})
	}
}
