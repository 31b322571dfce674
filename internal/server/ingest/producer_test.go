package ingest_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/speaker"
)

func TestMonitorGetsLevelsPublishesNothingAndEndsWithItsProducer(t *testing.T) {
	cluster := newCluster(t, getSingleRegionConfig(2))
	talker, monitor, server := cluster.speakers[1], cluster.speakers[2], cluster.getServer(0, 0)
	talker.isTalking, monitor.token = true, cluster.issueToken(auth.Claims{Role: auth.Producer, Subject: "monitor"})
	cluster.startSpeakers()
	cluster.RunFor(time.Second)
	if status := monitor.getStatus(); status.State != speaker.Connected || status.Epoch != 0 || len(status.Levels) != 1 || status.Levels[0].Speaker != talker.id {
		t.Errorf("the monitor is %v with epoch %d and levels %v, expected it connected without an epoch, and the talker's level", status.State, status.Epoch, status.Levels)
	}
	if claims := server.machine.GetSpeakerClaims(); len(claims) != 1 || len(server.getStatus().Speakers) != 1 {
		t.Errorf("the server lists %v and %v, expected only the talker", claims, server.getStatus().Speakers)
	}
	cluster.applyActions(server, control.Action{Kind: control.RevokeSubject, Text: "monitor"})
	cluster.RunFor(3 * time.Second)
	if state := monitor.getStatus().State; state != speaker.Refused {
		t.Errorf("the removed producer's monitor is %v, expected %v", state, speaker.Refused)
	}
}

func TestCuesReachOnlyTheirSpeakerOnceAndInOrder(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(2))
	claims, _ := auth.ReadClaims(cluster.speakers[1].token)
	expected, receiptCount := []speakerwire.Cue{{ID: 9, Text: "Wrap up"}, {ID: 2, Text: "Thanks"}}, 0
	for _, server := range []*testServer{cluster.getServer(0, 0), cluster.getServer(0, 1)} {
		server.process.runTask(func(now clock.Instant) {
			for _, cue := range expected {
				server.machine.SendCue(now, claims.Subject, cue, func() { receiptCount++ })
			}
		})
	}
	cluster.RunFor(time.Second)
	if actual, other := cluster.speakers[1].getStatus().Cues, cluster.speakers[2].getStatus().Cues; !slices.Equal(actual, expected) || len(other) > 0 || receiptCount != 4 {
		t.Errorf("the speakers have %v and %v after %d receipts, expected %v and none after 4", actual, other, receiptCount, expected)
	}
}
