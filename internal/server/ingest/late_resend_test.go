package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

func TestSpeakersFileHasLateResendsAcrossARestartOfTheProgram(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher, startTime := cluster.speakers[1], cluster.Now
	publisher.setOffline(true)
	cluster.RunFor(20 * time.Second)
	publisher.cutPower()
	restartTime := cluster.Now
	publisher.startProgram()
	cluster.RunFor(10 * time.Second)
	publisher.setOffline(false)
	cluster.RunFor(40 * time.Second)
	result := cluster.exportAll()
	result.checkFrames(result.speakers, "the speaker's file", startTime, restartTime-time.Second, media.Audio, media.MainVideo)
	result.checkFrames(result.speakers, "the speaker's file", restartTime+time.Second, cluster.Now-time.Second, media.Audio, media.MainVideo)
}
