package speaker_test

import (
	"errors"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/speaker"
)

var (
	onAir     = livechunk.StageState{Phase: control.Live, IsOnStage: true}
	backstage = livechunk.StageState{Phase: control.Live, IsMuted: true}
)

func TestFramesCarryTheMarkOfTheStageState(t *testing.T) {
	fixture := newFixture(t, onAir)
	for _, step := range []struct {
		stage    livechunk.StageState
		expected [2]media.Mark
	}{
		{livechunk.StageState{Phase: control.Waiting, IsOnStage: true}, [2]media.Mark{media.NotLive, media.NotLive}},
		{onAir, [2]media.Mark{media.OnAir, media.OnAir}},
		{livechunk.StageState{Phase: control.Live, IsOnStage: true, IsMuted: true}, [2]media.Mark{media.Muted, media.OnAir}},
		{backstage, [2]media.Mark{media.Backstage, media.Backstage}},
		{livechunk.StageState{Phase: control.Ended, IsOnStage: true}, [2]media.Mark{media.NotLive, media.NotLive}},
	} {
		fixture.setStage(step.stage)
		fixture.RunFor(settleTime)
		if actual := [2]media.Mark{fixture.getMark(media.Audio, 0), fixture.getMark(media.MainVideo, 0)}; actual != step.expected {
			t.Errorf("in %+v, audio and video have the marks %v, expected %v", step.stage, actual, step.expected)
		}
	}
}

func TestFrameThatWasCapturedBackstageKeepsItsMark(t *testing.T) {
	fixture := newFixture(t, backstage)
	fixture.publishKeyFrame(media.Audio, 0)
	fixture.RunFor(settleTime)
	fixture.setStage(onAir)
	fixture.RunFor(settleTime)
	held, late := fixture.numbered[0].Mark, fixture.getMark(media.Audio, settleTime)
	if held != media.Backstage || late != media.Backstage {
		t.Errorf("a frame from before the first session has mark %d and one that the encoder delayed has %d, expected %d", held, late, media.Backstage)
	}
}

func TestMarkFollowsTheLongestLogAndOutlastsTheServers(t *testing.T) {
	for informed := range 2 {
		fixture := newFixture(t, onAir)
		checkMark := func(description string, expected media.Mark) {
			fixture.RunFor(time.Second)
			if actual := fixture.getMark(media.Audio, 0); actual != expected {
				t.Errorf("server %d %s: the mark is %d, expected %d", informed, description, actual, expected)
			}
		}
		server, other := fixture.servers[informed], fixture.servers[1-informed]
		server.stage, server.version = backstage, 1
		checkMark("alone has the move backstage", media.Backstage)
		other.version = 1
		checkMark("has it, and the other has a different command", media.Backstage)
		server.isSilent, other.isSilent = true, true
		checkMark("and the other are silent", media.Backstage)
		server.isSilent, other.isSilent = false, false
		server.stage, server.version, other.stage = onAir, 2, backstage
		fixture.RunFor(2 * time.Second)
		checkMark("alone has the move on stage", media.OnAir)
	}
}

func TestGoingOnAirRequestsAKeyFrameThatIsCapturedAfterIt(t *testing.T) {
	fixture := newFixture(t, backstage)
	fixture.RunFor(settleTime)
	fixture.publishKeyFrame(media.MainVideo, 0)
	fixture.setStage(onAir)
	fixture.RunFor(100 * time.Millisecond)
	firstCount := len(fixture.keyRequestTimes)
	fixture.publishKeyFrame(media.MainVideo, 100*time.Millisecond)
	fixture.RunFor(600 * time.Millisecond)
	secondCount := len(fixture.keyRequestTimes)
	fixture.publishKeyFrame(media.MainVideo, 0)
	fixture.RunFor(time.Second)
	if actual := [3]int{firstCount, secondCount, len(fixture.keyRequestTimes)}; actual != [3]int{1, 2, 2} {
		t.Errorf("the requests after the change, a backstage key frame and an on-air one total %v, expected [1 2 2]", actual)
	}
}

// Encoders limit the rate of key frames, so one that is captured just before the change delays the picture.
func TestKeyFrameRequestThatOvertakesTheFeedbackWaitsForIt(t *testing.T) {
	fixture := newFixture(t, backstage)
	fixture.RunFor(settleTime)
	fixture.publishKeyFrame(media.MainVideo, 0)
	fixture.RunFor(settleTime)
	server := fixture.servers[0]
	server.table.Send(server.link, []byte{speakerwire.KeyFrameRequestType, byte(media.MainVideo)})
	fixture.RunFor(10 * time.Millisecond)
	fixture.setStage(onAir)
	for len(fixture.keyRequestTimes) == 0 {
		fixture.RunFor(time.Millisecond)
	}
	if actual := fixture.getMark(media.MainVideo, 0); actual != media.OnAir {
		t.Errorf("the first requested key frame has mark %d, expected %d", actual, media.OnAir)
	}
}

func TestPingBoundsTheServersClock(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(time.Second)
	fixture.publishKeyFrame(media.Audio, 0)
	originTime := fixture.Now.Add(-time.Duration(fixture.numbered[0].Timestamp) * media.TimestampUnit)
	reading := fixture.servers[0].ping.Clock
	actualError := reading.ServerTime.Sub(originTime.Add(reading.EpochTime + serverClockOffset)).Abs()
	if maxBound := (uplinkDelay+downlinkDelay)/2 + time.Millisecond; actualError > reading.ErrorBound || reading.ErrorBound > maxBound {
		t.Errorf("%+v is wrong by %v, expected an error within its bound, and a bound of at most %v", reading, actualError, maxBound)
	}
}

func TestNewEpochStartsBeforeTimestampsWrap(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(settleTime)
	firstEpoch := fixture.speaker.GetStatus(fixture.Now).Epoch
	fixture.Now = fixture.Now.Add(120 * time.Hour)
	fixture.publishKeyFrame(media.Audio, 0)
	epoch, timestamp := fixture.speaker.GetStatus(fixture.Now).Epoch, time.Duration(fixture.numbered[0].Timestamp)*media.TimestampUnit
	if epoch <= firstEpoch || timestamp > time.Second {
		t.Errorf("after 120 hours the epoch is %x and the timestamp is %v, expected one above %x and at most 1s", epoch, timestamp, firstEpoch)
	}
}

func TestFramesAboveTheRateLimitAreNumberedAndNotSentLive(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(settleTime)
	const frameCount = 1000
	limitedCount := 0
	for range frameCount {
		err := fixture.speaker.PublishFrame(fixture.Now, media.Frame{IsKey: true, CaptureTime: fixture.Now, Payload: make([]byte, 900)})
		if errors.Is(err, speaker.ErrRateLimited) {
			limitedCount++
		}
		fixture.RunFor(time.Millisecond)
	}
	fixture.RunFor(settleTime)
	status := fixture.speaker.GetStatus(fixture.Now)
	liveCount := fixture.servers[0].liveCount
	if len(fixture.numbered) != frameCount || limitedCount == 0 || liveCount != frameCount-limitedCount ||
		status.Recording.UnsavedBytes < frameCount*900 {
		t.Errorf("%d frames are numbered, %d limited and %d live with %d bytes spooled, expected all %d spooled and the limited ones not live",
			len(fixture.numbered), limitedCount, liveCount, status.Recording.UnsavedBytes, frameCount)
	}
}

// The stub servers send no view.
func TestConnectedSpeakerHasTheTruePhaseBeforeItsFirstView(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(settleTime)
	if status := fixture.speaker.GetStatus(fixture.Now); !status.IsLive || status.View.Phase != control.Live {
		t.Errorf("IsLive is %t and View.Phase is %v, expected true and %v", status.IsLive, status.View.Phase, control.Live)
	}
}
