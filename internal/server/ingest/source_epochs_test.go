package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// No server reads the clock of the second source's epoch.
func TestSourcesThatReplaceEachOtherDuringAnOutageAreExported(t *testing.T) {
	cluster := startMeeting(t, getSingleRegionConfig(1))
	publisher, startTime := cluster.speakers[1], cluster.Now
	publisher.setOffline(true)
	startEpoch := func() {
		publisher.process.runTask(func(now clock.Instant) {
			frame := media.Frame{Kind: media.MainVideo, IsKey: true, CaptureTime: now, Payload: []byte{1}, StartsEpoch: true}
			testutil.CheckNoError(t, publisher.machine.PublishFrame(now, frame))
		})
		cluster.RunFor(3 * time.Second)
	}
	startEpoch()
	backstageTime := cluster.command(0, control.Action{Kind: control.MoveBackstage, Subject: "speaker-1"}, 2*time.Second)
	startEpoch()
	publisher.setOffline(false)
	cluster.RunFor(2 * resendTime)
	result := cluster.exportAll()
	result.checkFrames(result.speakers, "the speaker's file", startTime, backstageTime-maxErrorBound, media.Audio)
	result.checkAbsent(backstageTime, cluster.Now, everyKind...)
}
