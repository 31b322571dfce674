package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func TestAnotherSpeakerIsShownWithin2SecondsOfTheActiveOnesLeaving(t *testing.T) {
	cluster := newCluster(t, getDefaultConfig())
	leaver := cluster.speakers[1]
	leaver.isTalking = true
	leaver.startProgram()
	cluster.speakers[2].startProgram()
	cluster.RunFor(startupTime + time.Second)
	checkActiveSpeaker := func(expected media.SpeakerID) {
		for _, server := range cluster.servers {
			if status := server.getStatus(); status.ActiveSpeaker != expected || status.Speakers[0].HasAudio != (expected == leaver.id) {
				t.Fatalf("server %v shows speaker %d and has %+v, expected speaker %d", server.id, status.ActiveSpeaker, status.Speakers[0], expected)
			}
		}
	}
	checkActiveSpeaker(leaver.id)
	leaver.filterFrame = func(*media.Frame) bool { return false }
	leaver.process.runTask(func(now clock.Instant) { leaver.machine.SetSourceConnected(now, false) })
	cluster.RunFor(1500 * time.Millisecond)
	checkActiveSpeaker(2)
}

func TestPictureEndsWhenAPublisherWithoutVideoReplacesOneWithIt(t *testing.T) {
	cluster := newCluster(t, getDefaultConfig())
	talker := cluster.speakers[1]
	talker.isTalking = true
	talker.startProgram()
	cluster.speakers[2].startProgram()
	cluster.RunFor(startupTime + time.Second)
	checkAfterReplacement := func(expected media.SpeakerID) {
		talker.process.runTask(func(now clock.Instant) { talker.machine.SetSourceConnected(now, true) })
		cluster.RunFor(4 * time.Second)
		for _, server := range cluster.servers {
			if actual := server.getStatus().ActiveSpeaker; actual != expected {
				t.Fatalf("server %v shows speaker %d, expected speaker %d", server.id, actual, expected)
			}
		}
	}
	checkAfterReplacement(talker.id)
	talker.filterFrame = func(frame *media.Frame) bool { return frame.Kind == media.Audio }
	checkAfterReplacement(2)
}
