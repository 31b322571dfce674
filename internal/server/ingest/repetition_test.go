package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestOnlyARequestOfAServerRestartsARepetition(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(2))
	publisher := cluster.speakers[2]
	publisher.ignoresKeyRequests, publisher.restartCounts = true, [media.KindCount]int{}
	publisher.filterFrame = func(frame *media.Frame) bool { return frame.Kind != media.MainVideo || !frame.IsKey }
	if cluster.RunFor(5 * time.Second); publisher.restartCounts[media.MainVideo] != 0 {
		t.Errorf("restartCounts is %v before the switch, expected 0 for main video", publisher.restartCounts)
	}
	cluster.pinSpeaker(2)
	if cluster.RunFor(time.Second); publisher.restartCounts[media.MainVideo] == 0 {
		t.Error("the switch restarted no repetition of main video, expected at least 1")
	}
}
