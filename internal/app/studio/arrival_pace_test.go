package studio

import (
	"fmt"
	"testing"
	"time"
)

// startInitialBacklog captures 6 s before the connection, the first 5 s of them off air, and then sends at speedPercent.
func startInitialBacklog(t *testing.T, speedPercent time.Duration) *simulatedStudio {
	test := newSimulatedStudio(t)
	test.selectLoudAudio()
	test.link.speedPercent = 0
	test.advanceTime(5 * time.Second)
	test.toggleStage()
	test.advanceTime(time.Second)
	test.publisher.timeline.connectTime, test.link.speedPercent = test.now, speedPercent
	return test
}

func TestBacklogFromBeforeTheConnectionHasTrueSourceTimes(t *testing.T) {
	for _, speedPercent := range []time.Duration{150, 200, 400, 2000, 100_000} {
		t.Run(fmt.Sprint(int(speedPercent)), func(t *testing.T) {
			test := startInitialBacklog(t, speedPercent)
			test.advanceTime(20 * time.Second)
			test.checkFrames()
			test.checkSpans(0)
		})
	}
}

// checkOnAirFrames expects every frame that was captured well after the last command to be on air.
func (test *simulatedStudio) checkOnAirFrames() {
	test.t.Helper()
	for kind, captureTimes := range test.captureTimes {
		for index, captureTime := range captureTimes {
			if age := captureTime.Sub(test.getOnAirStart()); age > maxDatingError && !test.isAired[kind][index] {
				test.t.Fatalf("frame %d of track %d is off air, expected on air %v after the command", index, kind, age)
			}
		}
	}
}

func TestSlowBacklogFromBeforeTheConnectionHasTrueSourceTimes(t *testing.T) {
	for _, speedPercent := range []time.Duration{110, 115, 130} {
		t.Run(fmt.Sprint(int(speedPercent)), func(t *testing.T) {
			test := startInitialBacklog(t, speedPercent)
			test.advanceTime(70 * time.Second)
			if test.checkFrames(); speedPercent > 110 { // The slowest outlasts the hold.
				test.checkOnAirFrames()
			}
		})
	}
}

func TestBacklogFromBeforeTheConnectionThatPausesHasTrueSourceTimes(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			test := startInitialBacklog(t, 400)
			for range 2 {
				test.advanceTime(500 * time.Millisecond)
				test.link.speedPercent = 0
				test.advanceTime(pause)
				test.link.speedPercent = 800
			}
			test.advanceTime(10 * time.Second)
			test.checkFrames()
			test.checkOnAirFrames()
		})
	}
}

// checkLastDelay expects the last audio frame to play within a second of its capture.
func (test *simulatedStudio) checkLastDelay(t testing.TB) {
	t.Helper()
	index := len(test.frames[audioTrack]) - 1
	if delay := test.frames[audioTrack][index].GetLiveTime().Sub(test.captureTimes[audioTrack][index]); delay > time.Second {
		t.Errorf("the last frame plays %v after its capture, expected at most 1s", delay)
	}
}

func TestBacklogFromBeforeTheConnectionLeavesNoDelay(t *testing.T) {
	for _, speedPercent := range []time.Duration{115, 200, 100_000} {
		t.Run(fmt.Sprint(int(speedPercent)), func(t *testing.T) {
			test := startInitialBacklog(t, speedPercent)
			test.advanceTime(30*time.Second + 600*time.Second/(speedPercent-100))
			test.checkLastDelay(t)
		})
	}
}

func TestHoldOfTheFirstFramesIsBounded(t *testing.T) {
	for speedPercent, expectedHold := range map[time.Duration]time.Duration{100: startHoldTimeout, 200: maxStartHold} {
		line, now := &timeline{}, simulationStart
		for ; now == simulationStart || line.getStartHold(now) > 0; now = now.Add(simulationStep) {
			line.addPacket(now, 0, &inputPacket{decodingTime: now.Sub(simulationStart) * speedPercent / 100})
		}
		if hold := now.Sub(simulationStart); hold != expectedHold {
			t.Errorf("at %d%% of real time the hold lasts %v, expected %v", speedPercent, hold, expectedHold)
		}
	}
}

func TestLongerRunOfBFramesIsNoInitialQueue(t *testing.T) {
	const interval = 500 * time.Millisecond
	line := &timeline{}
	for index, reorderCount := range []time.Duration{2, 2, 2, 3, 1, 2, 5, 2, 0, 1, 2} {
		decodingTime := time.Duration(index) * interval
		line.addPacket(simulationStart.Add(decodingTime), 0, &inputPacket{kind: videoTrack, decodingTime: decodingTime, presentationOffset: reorderCount * interval})
	}
	if line.fall > time.Millisecond {
		t.Errorf("the least delay has fallen by %v, expected no fall for a file that is sent in real time", line.fall)
	}
}
