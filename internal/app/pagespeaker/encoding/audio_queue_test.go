package encoding_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/pagespeaker/encoding"
)

func TestRepeatedStallsDoNotAddUp(t *testing.T) {
	const interval = 300 * time.Millisecond
	var queue encoding.AudioQueue
	for index := range 100 {
		captureTime := startTime.Add(time.Duration(index) * interval)
		if age := captureTime.Sub(queue.GetSourceTime(captureTime)); age > 5*time.Second {
			t.Fatalf("after %d stalls of %v, the source time is %v before the capture time, expected at most 5s", index, interval, age)
		}
	}
}

func TestSoundAfterAStallCanStemFromItsStart(t *testing.T) {
	const blockDuration = 20 * time.Millisecond
	for _, testCase := range []struct{ stallDuration, queuedDuration time.Duration }{
		{100 * time.Millisecond, 0}, {400 * time.Millisecond, 400 * time.Millisecond}, {5 * time.Second, 600 * time.Millisecond},
	} {
		var queue encoding.AudioQueue
		if actual := queue.GetSourceTime(startTime.Add(-blockDuration)); actual != startTime.Add(-blockDuration) {
			t.Fatalf("the first block's source time is %v, expected its capture time", actual)
		}
		for position := time.Duration(0); position < 2*time.Second; position += blockDuration {
			captureTime := startTime.Add(testCase.stallDuration + position)
			expected := captureTime
			if position < testCase.queuedDuration {
				expected = startTime.Add(position)
			}
			if actual := queue.GetSourceTime(captureTime); actual != expected {
				t.Fatalf("%v after a stall of %v, the source time is %v, expected %v", position, testCase.stallDuration, actual, expected)
			}
		}
	}
}

// Chromium renders about 30 blocks within 150 ms after a stall, and those that follow still have older sound.
func TestBurstAfterAStallDoesNotDrainTheQueue(t *testing.T) {
	const blockDuration, stallDuration, queuedDuration = 20 * time.Millisecond, 3500 * time.Millisecond, 500 * time.Millisecond
	var audioClock encoding.AudioClock
	var queue encoding.AudioQueue
	queue.GetSourceTime(audioClock.GetCaptureTime(0, startTime))
	resumeTime := startTime.Add(stallDuration)
	for index := range time.Duration(100) {
		elapsed := max(index*4*time.Millisecond, (index-30)*blockDuration)
		sourceTime := queue.GetSourceTime(audioClock.GetCaptureTime((index+1)*blockDuration, resumeTime.Add(elapsed)))
		if isQueued := sourceTime < resumeTime; (elapsed < queuedDuration && !isQueued) || (elapsed > 2*queuedDuration && isQueued) {
			t.Fatalf("block %d, %v after the stall, has a source time %v after it, expected one before it only up to about %v", index, elapsed, sourceTime.Sub(resumeTime), queuedDuration)
		}
	}
}
