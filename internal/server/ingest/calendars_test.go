package ingest_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/link"
)

// checkNoAudioIsDatedLate expects audio since start on every server, dated at most 25 ms after its capture.
func (cluster *cluster) checkNoAudioIsDatedLate(start time.Duration) {
	cluster.t.Helper()
	cluster.checkAudioTimeErrors(start, math.MinInt64)
}

// checkAudioTimeErrors expects audio since start on every server, dated between minError and 25 ms after its capture.
func (cluster *cluster) checkAudioTimeErrors(start, minError time.Duration) {
	cluster.t.Helper()
	cluster.checkAudioTimeErrorRange(start, minError, 25*time.Millisecond)
}

func (cluster *cluster) checkAudioTimeErrorRange(start, minError, maxError time.Duration) {
	cluster.t.Helper()
	for _, server := range cluster.servers {
		frameCount := 0
		for _, frame := range server.cells.getFrames(audioChannel) {
			if frame.captureTime < start {
				continue
			}
			if frameCount++; frame.manifestTime-frame.captureTime > maxError {
				cluster.t.Fatalf("server %v dated the audio of %v at %v, expected at most %v later", server.id, frame.captureTime, frame.manifestTime, maxError)
			}
			if timeError := frame.manifestTime - frame.captureTime; timeError < minError {
				cluster.t.Fatalf("server %v dated the audio of %v with an error of %v, expected at least %v", server.id, frame.captureTime, timeError, minError)
			}
		}
		if frameCount == 0 {
			cluster.t.Errorf("server %v announced no audio since %v", server.id, start)
		}
	}
}

// newAudioCluster returns two regions and one speaker without video, who has not started.
func newAudioCluster(t *testing.T, forwardDelay, returnDelay time.Duration) *cluster {
	return newSeededAudioCluster(t, getSingleSpeakerConfig().seed, forwardDelay, returnDelay)
}

func newSeededAudioCluster(t *testing.T, seed uint64, forwardDelay, returnDelay time.Duration) *cluster {
	cluster := newCluster(t, getSingleSpeakerConfig().setSeed(seed))
	cluster.setBackboneDelays(forwardDelay, returnDelay)
	cluster.speakers[1].filterFrame = func(frame *media.Frame) bool { return frame.Kind == media.Audio }
	return cluster
}

func runWithCalendarErrors(t *testing.T, check func(t *testing.T, calendarError time.Duration)) {
	for _, milliseconds := range []time.Duration{-5000, -120, -60, 60, 120, 5000} {
		calendarError := milliseconds * time.Millisecond
		t.Run(fmt.Sprintf("calendar error of %v", calendarError), func(t *testing.T) { check(t, calendarError) })
	}
}

func runBehindAFullQueue(t *testing.T, calendarError time.Duration) *cluster {
	cluster, access := newCluster(t, getSingleRegionConfig(1)), speakerAccess
	access.CrossTraffic, access.Queue, cluster.speakers[1].wallStep = 22e6, 200*time.Millisecond, calendarError
	cluster.speakers[1].link.SetAccess(0, access)
	cluster.RunFor(startupTime)
	cluster.startSpeakers()
	cluster.RunFor(30 * time.Second)
	return cluster
}

func TestNoCalendarDatesAudioLateBehindAFullQueue(t *testing.T) {
	runWithCalendarErrors(t, func(t *testing.T, calendarError time.Duration) {
		runBehindAFullQueue(t, calendarError).checkNoAudioIsDatedLate(0)
	})
}

// A lossy path of 100 ms each way with a correct calendar gives the same samples.
func TestCalendarAheadByHalfOfAFullQueueDatesAudioLateByAtMostItsError(t *testing.T) {
	const calendarError = 100 * time.Millisecond
	runBehindAFullQueue(t, calendarError).checkAudioTimeErrorRange(0, math.MinInt64, calendarError+25*time.Millisecond)
}

// The cross traffic alternates around the uplink's rate, so the queue neither drains nor overflows.
func TestNoCalendarDatesAudioLateBehindAVaryingQueue(t *testing.T) {
	runWithCalendarErrors(t, func(t *testing.T, calendarError time.Duration) {
		cluster, access := newAudioCluster(t, shortDelay, shortDelay), speakerAccess
		access.Queue, cluster.speakers[1].wallStep = time.Second, calendarError
		runCrossTraffic := func(access link.Access, duration time.Duration) {
			cluster.speakers[1].link.SetAccess(cluster.Now, access)
			cluster.RunFor(duration)
		}
		access.CrossTraffic = 22e6
		runCrossTraffic(access, 2*time.Second)
		cluster.startSpeakers()
		for range 5 {
			access.CrossTraffic = 20.1e6
			runCrossTraffic(access, 3*time.Second)
			access.CrossTraffic = 18.6e6
			runCrossTraffic(access, time.Second)
		}
		cluster.checkNoAudioIsDatedLate(0)
	})
}

func TestDistantSpeakerWithAnImpairedLinkHasTrueCaptureTimes(t *testing.T) {
	runOnSeeds(t, "a wall clock error of 1 min", 10, checkCaptureTimesOnImpairedLink)
}

func checkCaptureTimesOnImpairedLink(t *testing.T, seed uint64) {
	cluster, access := newSeededAudioCluster(t, seed, shortDelay, shortDelay), speakerAccess
	access.Delay, access.Jitter, access.Loss, cluster.speakers[1].wallStep = 150*time.Millisecond, 8*time.Millisecond, 0.02, -time.Minute
	cluster.speakers[1].link.SetAccess(0, access)
	cluster.startSpeakers()
	cluster.RunFor(40 * time.Second)
	cluster.checkAudioTimes(6 * time.Second)
}

// Each lost packet lowers the score of the floor, so a loss of 5% delays its acceptance.
func TestDistantSpeakerWithModerateLossSoonHasTrueCaptureTimes(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "Z2", `is dated early by 1[0-6]\d\.\d+ms`)
	runOnSeeds(t, "a wall clock error of 1 min", 5, func(t *testing.T, seed uint64) {
		cluster, access := newSeededAudioCluster(t, seed, shortDelay, shortDelay), speakerAccess
		access.Delay, access.Jitter, access.Loss, cluster.speakers[1].wallStep = 150*time.Millisecond, 8*time.Millisecond, 0.05, -time.Minute
		cluster.speakers[1].link.SetAccess(0, access)
		cluster.startSpeakers()
		cluster.RunFor(10 * time.Second)
		cluster.checkNoAudioIsDatedLate(0)
		for _, frame := range cluster.servers[0].cells.getFrames(audioChannel) {
			if timeError := frame.captureTime - frame.manifestTime; frame.captureTime >= 6*time.Second && timeError > 25*time.Millisecond {
				bug.BindSubtest(t).Fatalf("the audio of %v is dated early by %v, expected at most 25ms", frame.captureTime, timeError)
			}
		}
	})
}

func TestDistantSpeakerHasTrueCaptureTimesAfterServersRestart(t *testing.T) {
	cluster, access := newAudioCluster(t, shortDelay, shortDelay), speakerAccess
	access.Delay, cluster.speakers[1].wallStep = 150*time.Millisecond, time.Minute
	cluster.speakers[1].link.SetAccess(0, access)
	cluster.startSpeakers()
	for index := range cluster.config.serverCount {
		cluster.getServer(0, index).cutPower()
		cluster.startServer(cluster.getServer(0, index))
		cluster.RunFor(6 * time.Second)
		cluster.checkAudioTimes(cluster.Now - 3*time.Second)
	}
}

func TestSpeakerKeepsTrueCaptureTimesOnALongerRoute(t *testing.T) {
	cluster, access := newAudioCluster(t, shortDelay, shortDelay), speakerAccess
	access.Delay, cluster.speakers[1].wallStep = 150*time.Millisecond, time.Minute
	cluster.startSpeakers()
	cluster.speakers[1].link.SetAccess(cluster.Now, access)
	cluster.RunFor(150 * time.Second)
	cluster.checkAudioTimes(10 * time.Second)
}

func TestNoCalendarDatesAudioLateOnASymmetricBackbone(t *testing.T) {
	runWithCalendarErrors(t, func(t *testing.T, calendarError time.Duration) {
		cluster := newAudioCluster(t, longDelay, longDelay)
		for index := range cluster.config.serverCount {
			cluster.getServer(1, index).wallStep = calendarError
		}
		cluster.startSpeakers()
		cluster.RunFor(6 * time.Second)
		cluster.checkNoAudioIsDatedLate(0)
	})
}

func TestWrongCalendarOfOneServerChangesNoCaptureTime(t *testing.T) {
	runWithCalendarErrors(t, func(t *testing.T, calendarError time.Duration) {
		cluster := newAudioCluster(t, longDelay, longDelay)
		cluster.startSpeakers()
		for _, server := range cluster.servers {
			server.wallStep = calendarError
			cluster.RunFor(3 * time.Second)
			server.wallStep = 0
		}
		cluster.checkAudioTimes(startupTime)
	})
}

func TestCaptureTimesAfterAFasterRouteInOneDirection(t *testing.T) {
	const slowDelay = 280 * time.Millisecond
	for _, fasterRoute := range [][2]time.Duration{{shortDelay, slowDelay}, {slowDelay, shortDelay}} {
		for _, calendarError := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprintf("delays %v and calendar error %v", fasterRoute, calendarError), func(t *testing.T) {
				cluster := newAudioCluster(t, slowDelay, slowDelay)
				for index := range cluster.config.serverCount {
					cluster.getServer(1, index).wallStep = calendarError
				}
				cluster.startSpeakers()
				cluster.RunFor(6 * time.Second)
				cluster.setBackboneDelays(fasterRoute[0], fasterRoute[1])
				cluster.RunFor(6 * time.Second)
				cluster.setBackboneDelays(slowDelay, slowDelay)
				cluster.RunFor(10 * time.Second)
				if start := cluster.Now - 7*time.Second; calendarError != 0 {
					cluster.checkNoAudioIsDatedLate(start)
				} else {
					cluster.checkNoAudioIsDatedLate(0)
					cluster.checkAudioTimes(start)
				}
			})
		}
	}
}

func TestDistantSpeakerWithJitterOrLossHasTrueCaptureTimes(t *testing.T) {
	for _, testCase := range []struct {
		jitter time.Duration
		loss   float64
	}{
		{0, 0.04}, {0, 0.08}, {4 * time.Millisecond, 0}, {10 * time.Millisecond, 0},
		{30 * time.Millisecond, 0}, {50 * time.Millisecond, 0}, {20 * time.Millisecond, 0.03}, {20 * time.Millisecond, 0.08},
	} {
		t.Run(fmt.Sprintf("jitter of %v and loss of %v", testCase.jitter, testCase.loss), func(t *testing.T) {
			cluster, access := newAudioCluster(t, shortDelay, shortDelay), speakerAccess
			access.Delay, access.Jitter, access.Loss = 150*time.Millisecond-testCase.jitter, testCase.jitter, testCase.loss
			cluster.speakers[1].link.SetAccess(0, access)
			cluster.startSpeakers()
			cluster.RunFor(30 * time.Second)
			cluster.checkAudioTimeErrors(3*time.Second, -25*time.Millisecond)
		})
	}
}

// A full uplink queue gives the same samples, so the audio can be early by the path's delay, and is never late.
func TestDistantSpeakerWithLossAndAWrongCalendarIsNeverDatedLate(t *testing.T) {
	cluster, access := newAudioCluster(t, shortDelay, shortDelay), speakerAccess
	access.Delay, access.Loss, cluster.speakers[1].wallStep = 150*time.Millisecond, 0.08, time.Minute
	cluster.speakers[1].link.SetAccess(0, access)
	cluster.startSpeakers()
	cluster.RunFor(10 * time.Second)
	cluster.checkAudioTimeErrors(3*time.Second, -access.Delay-25*time.Millisecond)
}
