package speaker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestLateFrameThatMayFollowTheCommandIsMarked(t *testing.T) {
	for span, expected := range map[time.Duration]media.Mark{0: media.OnAir, 2 * time.Second: media.Backstage} {
		fixture := newFixture(t, onAir)
		fixture.RunFor(time.Second)
		captureTime := fixture.Now
		fixture.RunFor(time.Second)
		fixture.setStage(backstage)
		fixture.RunFor(time.Second)
		frame := media.Frame{Kind: media.Audio, CaptureTime: captureTime, LatestSourceTime: captureTime.Add(span), Payload: make([]byte, 100)}
		testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
		if actual := fixture.numbered[0].Mark; actual != expected {
			t.Errorf("with a span of %v the mark is %d, expected %d", span, actual, expected)
		}
	}
}

func TestFrameFromBeforeTheProgramAndItsTimeOnAirIsMarked(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(time.Second)
	frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, SourceTime: fixture.Now.Add(-30 * time.Second), Payload: make([]byte, 100)}
	testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
	if actual := fixture.numbered[0].Mark; actual == media.OnAir {
		t.Errorf("the mark is %d, expected one that is off air", actual)
	}
}

func TestOnAirStartFollowsTheCommands(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(time.Second)
	if age := fixture.Now.Sub(fixture.speaker.GetStatus(fixture.Now).OnAirStart); age < time.Second/2 {
		t.Errorf("OnAirStart is %v ago, expected the first feedback, at least 500ms ago", age)
	}
	fixture.setStage(backstage)
	fixture.RunFor(time.Second)
	if start := fixture.speaker.GetStatus(fixture.Now).OnAirStart; start != clock.Never {
		t.Errorf("backstage, OnAirStart is %d, expected clock.Never", start)
	}
	commandTime := fixture.Now
	fixture.setStage(onAir)
	fixture.RunFor(time.Second)
	if start := fixture.speaker.GetStatus(fixture.Now).OnAirStart; start < commandTime || start > fixture.Now {
		t.Errorf("OnAirStart is %v after the command, expected 0s to 1s", start.Sub(commandTime))
	}
}

func TestSpeakerHasNotFinishedWhileItsEncoderIsBehindTheEnd(t *testing.T) {
	for name, finish := range map[string]func(fixture *fixture){
		"caught up": func(fixture *fixture) {
			frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, LatestSourceTime: fixture.Now, Payload: make([]byte, 100)}
			testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
		},
		"disconnected": func(fixture *fixture) { fixture.speaker.SetSourceConnected(fixture.Now, false) },
	} {
		fixture := newFixture(t, onAir)
		fixture.RunFor(time.Second)
		frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, LatestSourceTime: fixture.Now, Payload: make([]byte, 100)}
		testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
		fixture.RunFor(time.Second)
		fixture.setStage(livechunk.StageState{Phase: control.Ended, IsOnStage: true})
		fixture.RunFor(3 * time.Second)
		if state := speaker.GetAirState(fixture.speaker); state != recording.AirOpen || !fixture.speaker.GetStatus(fixture.Now).Recording.IsAirStatePending {
			t.Errorf("with a backlog the state is %v, expected a pending AirOpen", state)
		}
		if finish(fixture); speaker.GetAirState(fixture.speaker) != recording.AirEnded {
			t.Errorf("once the encoder has %s the state is %v, expected AirEnded", name, speaker.GetAirState(fixture.speaker))
		}
	}
}

func TestSpeakerHasNotFinishedWhileAnEncoderFromBeforeTheEndIsUnconverted(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.speaker.SetSourceConnected(fixture.Now, false)
	fixture.RunFor(time.Second)
	onAirTime := fixture.Now
	fixture.setStage(livechunk.StageState{Phase: control.Ended, IsOnStage: true})
	fixture.RunFor(time.Second)
	for connectTime, expected := range map[clock.Instant]recording.AirState{onAirTime: recording.AirOpen, fixture.Now: recording.AirEnded, clock.Never: recording.AirEnded} {
		if fixture.speaker.SetUnconvertedTime(connectTime); speaker.GetAirState(fixture.speaker) != expected {
			t.Errorf("with a connection at %d the state is %v, expected %v", connectTime, speaker.GetAirState(fixture.speaker), expected)
		}
	}
}

func TestSpeakerHasNotFinishedWhileOnAirVideoIsInTheTranscoder(t *testing.T) {
	for _, isStillTranscoding := range []bool{false, true} {
		fixture := newFixture(t, onAir)
		checkAirState := func(pendingSourceTime clock.Instant, expected recording.AirState) {
			t.Helper()
			fixture.RunFor(time.Second)
			frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, LatestSourceTime: fixture.Now, PendingSourceTime: pendingSourceTime, Payload: make([]byte, 100)}
			testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
			if state := speaker.GetAirState(fixture.speaker); state != expected {
				t.Errorf("with PendingSourceTime %d the state is %v, expected %v", pendingSourceTime, state, expected)
			}
		}
		checkAirState(0, recording.AirOpen)
		stallTime := fixture.Now
		fixture.RunFor(time.Second)
		fixture.setStage(livechunk.StageState{Phase: control.Ended, IsOnStage: true})
		fixture.RunFor(2 * time.Second)
		checkAirState(stallTime, recording.AirOpen)
		if isStillTranscoding {
			checkAirState(fixture.Now, recording.AirEnded)
		} else {
			checkAirState(0, recording.AirEnded)
		}
		// Video that resumes after a pause reports its last picture from before the end.
		checkAirState(stallTime, recording.AirEnded)
	}
}
