package speaker

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

func TestCaptureOffsetRecoversAfterAFasterUplinkRoute(t *testing.T) {
	const trueOffset, slowDelay, fastDelay = time.Hour, 160 * time.Millisecond, 20 * time.Millisecond
	link, now := &serverLink{}, clock.Instant(time.Minute)
	link.calendar.addSample(trueOffset)
	for _, uplinkDelay := range []time.Duration{slowDelay, fastDelay, slowDelay, slowDelay} {
		for range 300 {
			now = now.Add(20 * time.Millisecond)
			sendTime, serverTime := now.Add(-slowDelay-uplinkDelay), now.Add(trueOffset-slowDelay)
			link.clock.AddSample(sendTime, serverTime, serverTime, now)
			link.path.addSample(now, offsetBounds{lower: serverTime.Sub(now), upper: serverTime.Sub(sendTime)})
		}
	}
	if offsetError := link.getCaptureOffset(now) - trueOffset; offsetError.Abs() > maxClockError {
		t.Errorf("the capture offset has an error of %v, expected at most %v", offsetError, maxClockError)
	}
}
