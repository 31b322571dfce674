package ingest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/speaker"
)

func TestSpeakerIsRefusedOnlyWhenTwoServersRefuseItsToken(t *testing.T) {
	for refusingIndex := range 3 {
		t.Run(fmt.Sprintf("server %d", refusingIndex), func(t *testing.T) { checkSingleRefusal(t, refusingIndex) })
	}
}

func checkSingleRefusal(t *testing.T, refusingIndex int) {
	cluster := newCluster(t, getSingleRegionConfig(1))
	publisher := cluster.speakers[1]
	publisher.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 1, Subject: "speaker-1", Expiry: startWallTime.Add(time.Hour)})
	cluster.RunFor(startupTime)
	cluster.servers[refusingIndex].wallStep = 2 * time.Hour
	cluster.startSpeakers()
	second, third := cluster.servers[(refusingIndex+1)%3], cluster.servers[(refusingIndex+2)%3]
	setBlocked := func(isBlocked bool) {
		second.link.SetBlocked(isBlocked, isBlocked)
		third.link.SetBlocked(isBlocked, isBlocked)
	}
	setBlocked(true)
	for range 120 {
		cluster.RunFor(100 * time.Millisecond)
		if status := publisher.getStatus(); status.State == speaker.Refused {
			t.Fatalf("state is %v with reason %q after the refusal of server %d alone, expected %v", status.State, status.RefusalReason, refusingIndex, speaker.Reconnecting)
		}
	}
	setBlocked(false)
	cluster.RunFor(10 * time.Second)
	if state := publisher.getStatus().State; state != speaker.Connected {
		t.Fatalf("state is %v after the other servers' return, expected %v", state, speaker.Connected)
	}
	second.wallStep = 2 * time.Hour
	second.cutPower()
	cluster.startServer(second)
	third.cutPower()
	cluster.RunFor(10 * time.Second)
	if status := publisher.getStatus(); status.State != speaker.Refused || !strings.Contains(status.RefusalReason, "expired") {
		t.Errorf("state is %v with reason %q after a second server's refusal, expected %v for the expiry", status.State, status.RefusalReason, speaker.Refused)
	}
}
