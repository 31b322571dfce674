package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// arrivalWindow and senderClockWindow are the half lengths of the minimum filters. They are long
	// enough to hold an undelayed sample, and short enough to follow clock drift within 2 ms.
	arrivalWindow     = 2 * time.Second
	senderClockWindow = 5 * time.Second
	// maxEncoderDelay bounds how much earlier than its arrival a sender report may place a frame.
	// Encoders that read files report times that are unrelated to their schedule.
	maxEncoderDelay = 60 * time.Millisecond
	// slewDivisor limits corrections to 2% of elapsed media time, which keeps frame spacing even.
	slewDivisor = 50
	// Frames that arrive more than stepThreshold late for stepTimeout mean that the publisher's media
	// clock stood still. A backlog after a stall drains sooner, and keeps its true capture times.
	stepThreshold = 150 * time.Millisecond
	stepTimeout   = 500 * time.Millisecond
)

// minimumFilter returns the least sample of the current and the previous window.
type minimumFilter struct {
	windowStart       clock.Instant
	current, previous time.Duration
}

func (filter *minimumFilter) addSample(now clock.Instant, sample, window time.Duration) time.Duration {
	switch age := now.Sub(filter.windowStart); {
	case filter.windowStart == 0 || age >= 2*window:
		*filter = minimumFilter{windowStart: now, current: sample, previous: sample}
	case age >= window:
		*filter = minimumFilter{windowStart: now, current: sample, previous: filter.current}
	default:
		filter.current = min(filter.current, sample)
	}
	return min(filter.current, filter.previous)
}

// captureClock maps one track's RTP timestamps to the local clock. Arrival times bound the capture
// time from above; sender reports add the delay inside the encoder.
type captureClock struct {
	ticksPerSecond int64
	isStarted      bool
	lastTimestamp  uint32
	// tickCount is lastTimestamp without wrap-around, counted from the first frame.
	tickCount int64
	arrivals  minimumFilter
	// offset is capture time minus media time. reportedOffset is the same by the last sender report.
	offset, reportedOffset time.Duration
	hasReport              bool
	lateSince              clock.Instant
	// lastArrival is the previous call's latest.
	lastArrival clock.Instant
	// hasExplicitSteps is true if the caller detects a stopped media clock, and then calls setOffset.
	hasExplicitSteps bool
	// lead is how much further the media time has advanced than the capture time.
	lead  time.Duration
	floor offsetFloor
	// The last sender report has senderTime at senderTimestamp. senderTime is 0 before the first, which can precede the first frame.
	senderTime      clock.Instant
	senderTimestamp uint32
	// stepSenderTime is the time on the publisher's clock at which setOffset was last called, or 0.
	stepSenderTime clock.Instant
}

func (capture *captureClock) convertTicks(tickCount int64) time.Duration {
	seconds, remainder := tickCount/capture.ticksPerSecond, tickCount%capture.ticksPerSecond
	return time.Duration(seconds)*time.Second + time.Duration(remainder*int64(time.Second)/capture.ticksPerSecond)
}

func (capture *captureClock) setReference(timestamp uint32, senderTime, captureTime clock.Instant) {
	capture.senderTime, capture.senderTimestamp = senderTime, timestamp
	if capture.isStarted {
		mediaTime := capture.convertTicks(capture.tickCount + int64(int32(timestamp-capture.lastTimestamp)))
		capture.reportedOffset, capture.hasReport = time.Duration(captureTime)-mediaTime, true
	}
}

// getSenderOffset returns the capture time of the last frame minus its time on the publisher's clock.
func (capture *captureClock) getSenderOffset() (offset time.Duration, isKnown bool) {
	mediaTime := capture.convertTicks(capture.tickCount + int64(int32(capture.senderTimestamp-capture.lastTimestamp)))
	return mediaTime + capture.offset - time.Duration(capture.senderTime), capture.isStarted && capture.senderTime != 0
}

// getLateness returns by how much latest follows the capture time that timestamp has at the current offset. It is 0
// for a timestamp that restarts the clock.
func (capture *captureClock) getLateness(timestamp uint32, latest clock.Instant) time.Duration {
	elapsedTicks := int64(int32(timestamp - capture.lastTimestamp))
	if !capture.isStarted || elapsedTicks < 0 {
		return 0
	}
	return time.Duration(latest) - capture.convertTicks(capture.tickCount+elapsedTicks) - capture.offset
}

// setOffset steps the clock, and discards the samples of the previous offset.
func (capture *captureClock) setOffset(offset time.Duration) {
	if capture.isStarted && capture.senderTime != 0 {
		capture.stepSenderTime = capture.getLastSenderTime()
	}
	capture.isStarted, capture.hasReport, capture.lateSince = true, false, 0
	capture.arrivals, capture.offset, capture.lead = minimumFilter{}, offset, 0
}

// getCaptureTime returns the capture time of the frame at timestamp, which is at most latest.
func (capture *captureClock) getCaptureTime(timestamp uint32, latest clock.Instant) clock.Instant {
	var elapsedTicks int64
	if capture.isStarted {
		elapsedTicks = int64(int32(timestamp - capture.lastTimestamp))
	}
	capture.lastTimestamp = timestamp
	capture.tickCount += elapsedTicks
	mediaTime := capture.convertTicks(capture.tickCount)
	sample := time.Duration(latest) - mediaTime
	if sample-capture.offset < stepThreshold {
		capture.lateSince = 0
	} else if capture.lateSince == 0 {
		capture.lateSince = latest
	}
	hasStepped := !capture.hasExplicitSteps && capture.lateSince != 0 && latest.Sub(capture.lateSince) >= stepTimeout
	if !capture.isStarted || elapsedTicks < 0 || hasStepped {
		capture.setOffset(sample)
	}
	if capture.lateSince == 0 {
		bound := capture.arrivals.addSample(latest, sample, arrivalWindow)
		target := bound
		if capture.hasReport {
			target = max(min(capture.reportedOffset, bound), bound-maxEncoderDelay)
		}
		// The frames of one burst say nothing about drift.
		maxStep := max(min(capture.convertTicks(elapsedTicks), latest.Sub(capture.lastArrival)), 0) / slewDivisor
		offset := min(capture.offset+max(min(target-capture.offset, maxStep), -maxStep), bound)
		capture.lead, capture.offset = max(capture.lead+min(capture.offset-offset, maxLeadStep), 0), offset
	}
	capture.lastArrival = latest
	return clock.Instant(mediaTime + capture.offset)
}

// convertNTPTime converts a 32.32 fixed-point time to nanoseconds on the publisher's clock.
func convertNTPTime(ntpTime uint64) clock.Instant {
	return clock.Instant((ntpTime>>32)*uint64(time.Second) + (ntpTime&0xffffffff)*uint64(time.Second)>>32)
}
