package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/speaker"
)

const linkLifetime = 20 * time.Second

// startExpiringSpeaker runs a meeting of two talking speakers until 5 s before the link of the first expires.
func startExpiringSpeaker(t *testing.T) (*cluster, *testSpeaker) {
	cluster := newCluster(t, getSingleRegionConfig(2))
	publisher := cluster.speakers[1]
	publisher.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 1, Subject: "speaker-1", Expiry: startWallTime.Add(linkLifetime)})
	publisher.isTalking, cluster.speakers[2].isTalking = true, true
	cluster.startSpeakers()
	cluster.RunFor(linkLifetime - 5*time.Second - cluster.Now)
	return cluster, publisher
}

func TestSpeakerGoesOffAirAtTheExpiryAndIsRefusedOnceAllIsSaved(t *testing.T) {
	cluster, publisher := startExpiringSpeaker(t)
	cluster.RunFor(8 * time.Second)
	cluster.checkNothingAnnounced(1, linkLifetime, cluster.Now, everyKind...)
	if status := publisher.getStatus(); status.State != speaker.Refused || status.RefusalReason != auth.ErrExpired.Error() || status.Recording.UnsavedBytes != 0 {
		t.Errorf("the status is %+v, expected a refusal for the expiry and nothing unsaved", status)
	}
	publisher.killProcess()
	cluster.command(0, endMeeting, 3*time.Second)
	cluster.checkGaps(history.NoFinalRecord)
	result := cluster.exportBackups(cluster.takeBackups())
	result.checkFrames(result.speakers, "the export", linkLifetime-5*time.Second, linkLifetime-maxErrorBound, media.Audio, media.MainVideo)
	for frame := range result.speakers {
		if frame.stream.Speaker == 1 && frame.captureTime > linkLifetime+maxErrorBound {
			t.Fatalf("the export has a frame from %v, expected none from after the expiry at %v", frame.captureTime, linkLifetime)
		}
	}
}

// The speaker needs two servers' clocks, so here only the server keeps it off air.
func TestServerNeitherAirsNorFeedsASpeakerWhoseLinkHasExpired(t *testing.T) {
	cluster, publisher := startExpiringSpeaker(t)
	for _, server := range cluster.servers[1:] {
		server.killProcess()
	}
	cluster.RunFor(6 * time.Second)
	playedCount := len(publisher.played)
	cluster.RunFor(3 * time.Second)
	cluster.checkNothingAnnounced(1, linkLifetime+maxErrorBound, cluster.Now, everyKind...)
	if playedCount == 0 || len(publisher.played) != playedCount {
		t.Errorf("the speaker played %d frames until the expiry and %d after it, expected some and none", playedCount, len(publisher.played)-playedCount)
	}
}

func TestOneServersWrongClockTakesNoSpeakerOffAir(t *testing.T) {
	for index := range 3 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			cluster, publisher := startExpiringSpeaker(t)
			cluster.servers[index].wallStep = time.Hour
			cluster.RunFor(time.Second)
			start := cluster.Now
			cluster.RunFor(3 * time.Second)
			cluster.checkDelivery(cluster.servers[(index+1)%3:][:1], expectation{speaker: 1, channels: audioChannel, start: start})
			if status := publisher.getStatus(); !status.IsLive {
				t.Errorf("the status is %+v with a wrong clock on server %d, expected a live speaker", status, index)
			}
		})
	}
}
