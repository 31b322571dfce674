package framefeed

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// jitterPeriod is the least time for which one late audio frame raises its speaker's delay.
const jitterPeriod = 2 * time.Second

// maxDelayStep is the most by which one audible frame lowers the delay. The mixer follows that by resampling, where a step would click.
const maxDelayStep = 80 * time.Microsecond

// JitterBuffer schedules frames that have no playout delay. Each speaker is delayed by the highest recent age of their
// audio on arrival. The zero value is ready for use.
type JitterBuffer struct{ speakers map[media.SpeakerID]peakAge }

// peakAge has the highest ages in the period that ends at periodEnd, and in the one before.
type peakAge struct {
	current, previous time.Duration
	periodEnd         clock.Instant
	// delay follows their maximum.
	delay time.Duration
}

// ScheduleFrame returns when frame, which has arrived at now, is due.
func (buffer *JitterBuffer) ScheduleFrame(now clock.Instant, frame *Frame) clock.Instant {
	peak := buffer.speakers[frame.Stream.Speaker]
	if frame.Stream.Kind == media.Audio {
		if now >= peak.periodEnd {
			peak.previous, peak.current, peak.periodEnd = peak.current, 0, now.Add(jitterPeriod)
		}
		peak.current = max(peak.current, now.Sub(frame.CaptureTime))
		if frame.Header.Level >= media.PauseLevel {
			peak.delay = 0
		}
		peak.delay = max(peak.current, peak.previous, peak.delay-maxDelayStep)
		if buffer.speakers == nil {
			buffer.speakers = map[media.SpeakerID]peakAge{}
		}
		buffer.speakers[frame.Stream.Speaker] = peak
	}
	return frame.CaptureTime.Add(peak.delay)
}
