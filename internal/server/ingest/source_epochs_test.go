package ingest_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/archive"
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

// The report of that many epochs exceeds a datagram.
func TestExportStatusIsTrueAfterManyEpochsOfOneProgram(t *testing.T) {
	for name, finishSpeaker := range map[string]func(publisher *testSpeaker){
		"reconnection": func(publisher *testSpeaker) { publisher.setOffline(false) },
		"restart":      func(publisher *testSpeaker) { publisher.restartOffline(); publisher.setOffline(false) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			startEpochs := func() {
				for range 30 {
					publisher.process.runTask(func(now clock.Instant) {
						frame := media.Frame{Kind: media.MainVideo, IsKey: true, CaptureTime: now, Payload: []byte{1}, StartsEpoch: true}
						testutil.CheckNoError(t, publisher.machine.PublishFrame(now, frame))
					})
					cluster.RunFor(300 * time.Millisecond)
				}
			}
			cluster.command(0, moveBackstage, time.Second)
			startEpochs()
			cluster.command(0, moveOnStage, 2*time.Second)
			startEpochs()
			cluster.command(0, moveBackstage, time.Second)
			startEpochs()
			cluster.command(0, moveOnStage, 2*time.Second)
			publisher.setOffline(true)
			cluster.RunFor(2 * time.Second)
			cluster.command(0, endMeeting, 3*time.Second)
			cluster.exportBackups(cluster.takeBackups()).checkStatus(archive.Unverified, "speaker 1 in epoch")
			finishSpeaker(publisher)
			cluster.RunFor(2 * resendTime)
			cluster.exportAll()
		})
	}
}
