package studio

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// checkFileWhoseVideoPauses sends a file as ffmpeg 9 does with -re: the audio of a pause in its video at once, and then nothing until
// the next picture is due. The speaker has been on air for onAirDuration. It reports late audio to liveReporter.
func checkFileWhoseVideoPauses(t *testing.T, onAirDuration time.Duration, liveReporter testing.TB) {
	const sceneDuration, pause, maxLiveAge = time.Second, 3 * time.Second, 200 * time.Millisecond
	test := newSimulatedStudio(t)
	test.selectLoudAudio()
	test.changeTimes = append(test.changeTimes, test.now.Add(-onAirDuration))
	for range 4 * (sceneDuration + pause) / simulationStep {
		test.frameIntervals[videoTrack] = frameIntervals[videoTrack]
		if test.encoderTime%(sceneDuration+pause) >= sceneDuration {
			test.frameIntervals[videoTrack] = time.Hour
		}
		// The simulation captures in real time, so a file's lead is a delay of everything else.
		test.trackDelays = [trackCount]time.Duration{pause, pause}
		if test.encoderTime > 0 && test.encoderTime%(sceneDuration+pause) == 0 {
			test.trackDelays = [trackCount]time.Duration{simulationStep, simulationStep}
		}
		test.advanceTime(simulationStep)
	}
	if age := slices.Max(test.liveAges[audioTrack]); age > maxLiveAge {
		liveReporter.Errorf("audio is published up to %v after its live time, expected at most %v", age, maxLiveAge)
	}
	var maxSkew time.Duration
	for index, picture := range test.frames[videoTrack] {
		audioIndex, _ := slices.BinarySearch(test.captureTimes[audioTrack], test.captureTimes[videoTrack][index])
		maxSkew = max(maxSkew, picture.CaptureTime.Sub(test.frames[audioTrack][audioIndex].CaptureTime).Abs())
	}
	if maxSkew > maxDatingError {
		t.Errorf("a picture is recorded up to %v from its sound, expected at most %v", maxSkew, maxDatingError)
	}
}

func TestFileWhoseVideoPausesIsLiveAndSynchronized(t *testing.T) {
	checkFileWhoseVideoPauses(t, 2*time.Minute, t)
}

// Its first pause has the arrivals of a queue from before the command, so it is held.
func TestFileWhoseVideoPausesIsLiveJustAfterACommand(t *testing.T) {
	checkFileWhoseVideoPauses(t, 5*time.Second, knownbug.ExpectFailure(t, "n-input8", `^audio is published up to 4(\.\d+)?s after`))
}
