package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

func (publisher *testSpeaker) restartOffline() {
	publisher.cutPower()
	publisher.setOffline(true)
	publisher.startProgram()
}

func (publisher *testSpeaker) repeatCurrentSlide() {
	slideTime := publisher.process.readClock()
	publisher.filterFrame = func(frame *media.Frame) bool {
		if frame.Kind != media.Audio {
			frame.SourceTime, frame.Repeat = slideTime, media.RepeatEnd
		}
		return true
	}
}

func TestOfflineEpochOfAReusedIDBelongsToItsPublisher(t *testing.T) {
	for _, isOnStage := range []bool{false, true} {
		t.Run(fmt.Sprint("the second holder is on stage: ", isOnStage), func(t *testing.T) {
			cluster, liveTime := startShow(t, 1)
			firstHolderEndTime, publisher := cluster.Now, cluster.speakers[1]
			if isOnStage {
				cluster.command(0, moveBackstage, time.Second)
				cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "bob"}, time.Second)
			}
			publisher.token = cluster.issueToken(auth.Claims{Role: auth.Speaker, Speaker: 1, Subject: "bob", Name: "Bob"})
			publisher.restartOffline()
			startTime := cluster.Now
			cluster.RunFor(6 * time.Second)
			publisher.setOffline(false)
			cluster.RunFor(resendTime)
			result := cluster.exportAll()
			result.checkWhole(liveTime+time.Second, firstHolderEndTime-time.Second)
			if isOnStage {
				result.checkFrames(result.speakers, "the speaker's file", startTime+time.Second, cluster.Now-time.Second, media.Audio)
			} else {
				result.checkAbsent(startTime+time.Millisecond, cluster.Now, everyKind...)
			}
		})
	}
}

// checkSlideFromBeforeFirstContact starts a backstage speaker's program offline, and moves it on stage halfway through offlineDuration.
func checkSlideFromBeforeFirstContact(t *testing.T, offlineDuration time.Duration) {
	cluster, _ := startShow(t, 1)
	cluster.command(0, moveBackstage, time.Second)
	publisher := cluster.speakers[1]
	publisher.restartOffline()
	publisher.repeatCurrentSlide()
	cluster.RunFor(offlineDuration / 2)
	stageTime := cluster.command(0, moveOnStage, offlineDuration/2)
	publisher.setOffline(false)
	cluster.RunFor(10 * time.Second)
	cluster.checkNothingAnnounced(1, stageTime, cluster.Now, media.MainVideo, media.ThumbnailVideo)
	publisher.filterFrame = nil
	cluster.RunFor(8 * time.Second)
	cluster.exportAll().checkWhole(cluster.Now-3*time.Second, cluster.Now-2*time.Second)
}

func TestBackstageSlideOfAnOfflineEpochStaysOffAir(t *testing.T) {
	checkSlideFromBeforeFirstContact(t, 6*time.Second)
}

func TestBackstageSlideAmongHeldFramesStaysOffAir(t *testing.T) {
	checkSlideFromBeforeFirstContact(t, time.Second)
}

// The gateway delays every frame by 4 s, so those from before the reversal reach the program after its first feedback.
func TestDelayedOffAirFramesFromBeforeFirstContactStayOffAir(t *testing.T) {
	const frameDelay = 4 * time.Second
	mute, unmute := control.Action{Kind: control.MuteSpeaker, Speaker: 1}, control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}
	for _, commands := range [][2]control.Action{{moveBackstage, moveOnStage}, {mute, unmute}} {
		t.Run(commands[0].Kind.String(), func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			cluster.command(0, commands[0], time.Second)
			publisher := cluster.speakers[1]
			publisher.restartOffline()
			firstTime := publisher.process.readClock()
			publisher.filterFrame = func(frame *media.Frame) bool {
				frame.SourceTime = frame.CaptureTime.Add(-frameDelay)
				return frame.SourceTime >= firstTime
			}
			cluster.RunFor(frameDelay)
			reversalTime := cluster.command(0, commands[1], 200*time.Millisecond)
			publisher.setOffline(false)
			cluster.RunFor(2 * frameDelay)
			kinds := []media.Kind{media.Audio}
			if commands[0] == moveBackstage {
				kinds = everyKind
			}
			cluster.checkNothingAnnounced(1, reversalTime, reversalTime+frameDelay, kinds...)
			if cluster.countAnnouncedFrames(1, media.Audio, reversalTime+frameDelay, reversalTime+frameDelay+maxErrorBound) == 0 {
				t.Errorf("no audio frame from the %v after the reversal was announced, expected some", maxErrorBound)
			}
		})
	}
}

func TestProgramThatEndsBeforeAnyServerAnswersIsExported(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher, startTime := cluster.speakers[1], cluster.Now
	publisher.restartOffline()
	cluster.RunFor(6 * time.Second)
	endTime := cluster.Now
	publisher.restartOffline()
	publisher.setOffline(false)
	cluster.RunFor(resendTime)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkFrames(result.speakers, "the speaker's file", startTime+time.Second, endTime-2*time.Second, media.Audio)
}

func TestOnStageSlideOfAnOfflineEpochIsRepeatedOnAir(t *testing.T) {
	checkOnStageSlideIsRepeated(t, 6*time.Second)
}

func TestOnStageSlideAmongHeldFramesIsRepeatedOnAir(t *testing.T) {
	checkOnStageSlideIsRepeated(t, time.Second)
}

func checkOnStageSlideIsRepeated(t *testing.T, offlineDuration time.Duration) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.restartOffline()
	publisher.repeatCurrentSlide()
	cluster.RunFor(offlineDuration / 2)
	cluster.command(0, control.Action{Kind: control.MoveOnStage, Subject: "bob"}, offlineDuration/2)
	publisher.setOffline(false)
	cluster.RunFor(10 * time.Second)
	if cluster.countAnnouncedFrames(1, media.MainVideo, cluster.Now-2*time.Second, cluster.Now) == 0 {
		t.Error("no main video frame of the last 2 s was announced, expected the repeated slide")
	}
}
