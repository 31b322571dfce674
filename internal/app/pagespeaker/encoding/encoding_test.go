package encoding_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/pagespeaker/encoding"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const startTime = clock.Instant(time.Hour)

func isKeyFrameAction(action encoding.Action) bool {
	return action == encoding.EncodeKeyFrame || action == encoding.EncodeOverlappingKeyFrame
}

func TestSchedulerHoldsAnyEncoderToTheRate(t *testing.T) {
	const bitsPerSecond, duration, frameInterval = 1_200_000, time.Minute, 50 * time.Millisecond
	for _, test := range []struct {
		name                     string
		keyBytes, deltaBytes     int
		maxPause, maxKeyInterval time.Duration
	}{
		{"camera", 30_000, 6000, frameInterval, 2 * time.Second},
		{"noisy camera", 60_000, 30_000, 500 * time.Millisecond, 2500 * time.Millisecond},
		{"typing in dense text", 330_000, 500, 400 * time.Millisecond, 4500 * time.Millisecond},
		{"scrolling dense text", 300_000, 36_000, 2100 * time.Millisecond, 4500 * time.Millisecond},
	} {
		scheduler, totalBytes := encoding.NewScheduler(startTime, bitsPerSecond), 0
		const maxWindowBytes = 40_000
		windowBytes := map[time.Duration]int{}
		var frameTime, keyTime, pause, keyInterval time.Duration
		var filter media.DecodeFilter[media.Frame]
		for elapsed := time.Duration(0); elapsed < duration; elapsed += frameInterval {
			if elapsed%(2*time.Second) == 0 {
				scheduler.RequestKeyFrame()
			}
			now := startTime.Add(elapsed)
			parts := scheduler.TakeDueFrames(now)
			pause, keyInterval = max(pause, elapsed-frameTime), max(keyInterval, elapsed-keyTime)
			if action := scheduler.SelectAction(now); action != encoding.SkipFrame {
				frame := media.Frame{Kind: media.MainVideo, CaptureTime: now, IsPresenting: strings.Contains(test.name, "text"), Payload: make([]byte, test.deltaBytes)}
				if frame.IsInterleaved = action == encoding.EncodeInterleavedFrame; isKeyFrameAction(action) {
					frame.IsKey, frame.Payload, keyTime = true, make([]byte, test.keyBytes), elapsed
				}
				parts = append(parts, scheduler.ScheduleFrame(now, frame)...)
			}
			for _, part := range parts {
				windowIndex := part.GetLiveTime().Sub(0) / (100 * time.Millisecond)
				if windowBytes[windowIndex] += len(part.Payload); part.IsPresenting && windowBytes[windowIndex] > maxWindowBytes {
					t.Fatalf("%s: %d bytes are due within 100 ms, expected at most %d", test.name, windowBytes[windowIndex], maxWindowBytes)
				}
				totalBytes += len(part.Payload)
				header := media.Header{IsKey: part.IsKey, IsPartial: part.IsPartial, IsInterleaved: part.IsInterleaved}
				// A pause is the time between two decodable pictures, after the first key frame's time to send.
				if len(filter.AddFrame(part, header, len(part.Payload), true)) > 0 || keyTime == 0 && part.IsPartial {
					frameTime = elapsed
				}
			}
		}
		if rate := 8 * float64(totalBytes) / duration.Seconds(); rate > 1.1*bitsPerSecond || pause > test.maxPause || keyInterval > test.maxKeyInterval {
			t.Errorf("%+v: rate is %.0f bit/s, pause %v and key frame interval %v, expected about %d bit/s at most", test, rate, pause, keyInterval, bitsPerSecond)
		}
	}
}

func TestAudioClockFollowsBurstsDriftAndGaps(t *testing.T) {
	const blockDuration, bufferDuration, tolerance = 20 * time.Millisecond, 85 * time.Millisecond, 6 * time.Millisecond
	for _, test := range []struct{ driftPerBlock, gap time.Duration }{{}, {driftPerBlock: 10 * time.Microsecond}, {driftPerBlock: -10 * time.Microsecond}, {gap: 50 * time.Millisecond}, {gap: time.Minute}} {
		var audioClock encoding.AudioClock
		var previousTime clock.Instant
		for index := range time.Duration(2000) {
			expected := index*(blockDuration+test.driftPerBlock) + index/1000*test.gap
			actual := audioClock.GetCaptureTime(index*blockDuration, startTime.Add((expected + bufferDuration - 1).Truncate(bufferDuration)))
			hasSettled := index%1000 > 60
			if actual <= previousTime || hasSettled && (actual.Sub(startTime)-expected).Abs() > tolerance {
				t.Fatalf("%+v: block %d has time %v after %v, expected %v", test, index, actual.Sub(startTime), previousTime.Sub(startTime), expected)
			}
			previousTime = actual
		}
	}
}

func TestSilenceFilterKeepsQuietSpeechAndThinsSilence(t *testing.T) {
	var filter encoding.SilenceFilter
	for second, test := range []struct {
		level         uint8
		expectedCount int
	}{{60, 50}, {80, 21}, {127, 3}, {20, 50}} {
		count := 0
		for index := range 50 {
			if filter.AdmitPacket(startTime.Add(time.Duration(50*second+index)*20*time.Millisecond), test.level) {
				count++
			}
		}
		if count != test.expectedCount {
			t.Errorf("second %d at -%d dBov has %d packets, expected %d", second, test.level, count, test.expectedCount)
		}
	}
}

func TestQualityFallsOnlyInLastingCongestionAndReturns(t *testing.T) {
	quality, now := encoding.Quality{}, startTime
	for index, step := range []struct {
		duration    time.Duration
		isCongested bool
		expected    float64
	}{{6 * time.Second, true, 1}, {time.Second, false, 1}, {8 * time.Second, true, 0.5}, {time.Minute, true, 0.25}, {time.Minute, false, 0.25}, {4 * time.Minute, false, 1}} {
		var actual float64
		for endTime := now.Add(step.duration); now < endTime; now = now.Add(time.Second / 2) {
			actual = quality.UpdateShare(now, step.isCongested)
		}
		if actual != step.expected {
			t.Errorf("share after step %d is %v, expected %v", index, actual, step.expected)
		}
	}
}

func TestKeyFrameWaitsOnlyForCreditAndIsEncodedOnce(t *testing.T) {
	scheduler := encoding.NewScheduler(startTime, 1_200_000)
	scheduler.ScheduleFrame(startTime, media.Frame{Kind: media.MainVideo, IsKey: true, CaptureTime: startTime, Payload: make([]byte, 300_000)})
	for second, expected := range []encoding.Action{encoding.EncodeDeltaFrame, encoding.EncodeDeltaFrame, encoding.EncodeKeyFrame, encoding.EncodeDeltaFrame, encoding.EncodeKeyFrame} {
		scheduler.RequestKeyFrame()
		if actual := scheduler.SelectAction(startTime.Add(time.Duration(second) * time.Second)); actual != expected {
			t.Errorf("action after %d s is %d, expected %d", second, actual, expected)
		}
	}
}

func TestNoDeltaFrameFollowsAnOverlappingKeyFrameIntoItsEncoder(t *testing.T) {
	scheduler := encoding.NewScheduler(startTime, 1_200_000)
	keyFrame := media.Frame{Kind: media.MainVideo, IsKey: true, IsPresenting: true, CaptureTime: startTime, Payload: make([]byte, 300_000)}
	scheduler.ScheduleFrame(startTime, keyFrame)
	scheduler.TakeAllFrames(startTime)
	scheduler.RequestKeyFrame()
	now := startTime.Add(3 * time.Second)
	actual := [3]encoding.Action{scheduler.SelectAction(now), scheduler.SelectAction(now)}
	scheduler.ScheduleFrame(now, keyFrame)
	actual[2] = scheduler.SelectAction(now)
	if expected := [...]encoding.Action{encoding.EncodeOverlappingKeyFrame, encoding.SkipFrame, encoding.EncodeInterleavedFrame}; actual != expected {
		t.Errorf("the actions are %v, expected %v", actual, expected)
	}
}
