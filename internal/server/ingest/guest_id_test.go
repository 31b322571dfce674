package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// An earlier release issued IDs up to media.MaxSpeakerID, and an invitation can draw one whose speaker has not joined yet.
func TestListedSpeakerWithAGuestsIDLeavesTheGuestConnected(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(2))
	guest, listed := cluster.speakers[1], cluster.speakers[2]
	for subject, publisher := range map[string]*testSpeaker{"guest-1": guest, "ann": listed} {
		publisher.id = auth.FirstGuestSpeakerID
		publisher.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: publisher.id, Subject: subject})
	}
	for _, publisher := range []*testSpeaker{guest, listed} {
		publisher.startProgram()
		cluster.RunFor(startupTime + time.Second)
		if state := publisher.getStatus().State; state != speaker.Connected {
			t.Fatalf("state is %v after the start, expected %v", state, speaker.Connected)
		}
	}
	bug := knownbug.ExpectFailure(t, "n-guest1", "state is superseded")
	if state := guest.getStatus().State; state != speaker.Connected {
		bug.Errorf("the guest's state is %v, expected %v", state, speaker.Connected)
	}
}
