package rtpinput

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// An encoder can connect with a queue of earlier captures. While that drains, the least delay falls, and each frame so far was
// captured earlier than it seemed, by an amount that only the end of the queue shows.
const (
	// maxInitialQueue is the longest queue that is allowed for. A publisher that gets further ahead is refused.
	maxInitialQueue = maxDelay
	// maxQueueHold bounds how long a frame waits for the end of the queue, and so is kept from the recording.
	maxQueueHold = time.Minute
	// The least delay falls by at least 1/drainDivisor of the elapsed time while a queue drains. That exceeds the 5% at which ffmpeg
	// makes up for its handshake.
	drainDivisor = 13
	// The window in which that is measured grows with the queue's age up to maxQueueWindow. minRTPQueueWindow makes no frame too late to play.
	minRTPQueueWindow, maxQueueWindow = 120 * time.Millisecond, time.Second
	// After a pause, the queue goes on if the delay falls at that rate. That is measured in lateWindow until the pause is made
	// up for, and then in resumeWindow. A pause after which the encoder is later than ever does not count, whatever its length.
	lateWindow, resumeWindow = 3 * time.Second, 400 * time.Millisecond
)

// InitialQueue detects that a publisher's least delay is still falling. The zero value precedes the first arrival.
type InitialQueue struct {
	startTime clock.Instant
	// fall is the total by which the least delay has fallen. It was windowFall at windowStart.
	fall, windowFall time.Duration
	// lateness is that of the last arrival.
	lateness    time.Duration
	windowStart clock.Instant
	window      time.Duration
	// The queue counts as draining until endTime. A timely arrival from confirmTime on advances that.
	endTime, confirmTime clock.Instant
	// hasPaused is true if an arrival was late since the last fall.
	hasPaused bool
	catchUp   catchUp
	// hasEnded is true once endTime has passed. A later fall moves endTime again.
	hasEnded bool
}

// catchUp measures how a queue makes up for its pauses.
type catchUp struct {
	lastArrivalTime clock.Instant
	maxLateness     time.Duration
	// delay is relative to the first arrival. It was reached by a fall or by the longest pause. elapsedTime counts from the last fall.
	delay, elapsedTime time.Duration
}

// addArrival reports whether delay has fallen by window/drainDivisor since it last did so.
func (state *catchUp) addArrival(now clock.Instant, delay, lateness, window time.Duration) (hasFallen bool) {
	if lateness >= state.maxLateness+stepThreshold {
		state.maxLateness, state.delay = lateness, delay
	} else if state.elapsedTime += now.Sub(state.lastArrivalTime); state.elapsedTime < lateWindow && state.delay-delay >= window/drainDivisor {
		state.delay, state.elapsedTime, hasFallen = delay, 0, true
	}
	state.lastArrivalTime = now
	return hasFallen
}

// AddArrival takes a packet whose delay exceeds the least one by lateness, after that has fallen by a total of fall.
// The first packet starts a window of minWindow.
func (queue *InitialQueue) AddArrival(now clock.Instant, fall, lateness, minWindow time.Duration) {
	if queue.startTime == 0 {
		*queue = InitialQueue{startTime: now, windowStart: now, window: minWindow, endTime: now.Add(minWindow), confirmTime: clock.Never}
	}
	if queue.fall, queue.lateness = fall, lateness; !queue.isDraining(now) {
		queue.window, queue.hasEnded = maxQueueWindow, true
	}
	if fall-queue.windowFall >= queue.window/drainDivisor {
		queue.window = min(max(now.Sub(queue.startTime)/2, minWindow), maxQueueWindow)
		queue.windowStart, queue.windowFall = now, fall
		queue.endTime, queue.confirmTime, queue.hasPaused = clock.Never, now.Add(queue.window), false
		queue.catchUp = catchUp{lastArrivalTime: now, delay: -fall}
		return
	}
	if now.Sub(queue.windowStart) >= queue.window {
		queue.windowStart, queue.windowFall = now, fall
	}
	switch {
	case !queue.isDraining(now) || queue.confirmTime == clock.Never:
	case lateness >= stepThreshold:
		queue.hasPaused = true
		if queue.catchUp.addArrival(now, lateness-fall, lateness, lateWindow); queue.catchUp.elapsedTime >= lateWindow {
			queue.endTime = now
		}
	case now >= queue.confirmTime && queue.hasPaused:
		if queue.catchUp.addArrival(now, lateness-fall, lateness, resumeWindow) {
			queue.endTime = clock.Never
		}
		queue.endTime = min(queue.endTime, now.Add(resumeWindow))
	case now >= queue.confirmTime:
		queue.endTime = min(queue.endTime, now)
	}
}

func (queue *InitialQueue) isDraining(now clock.Instant) bool { return now < queue.endTime }

// mayQueueBeOffAir reports whether the rest of a draining queue can show that a frame of sourceTime was captured off air.
func (pacer *pacer) mayQueueBeOffAir(now, sourceTime clock.Instant) bool {
	return pacer.initialQueue.isDraining(now) && sourceTime.Add(-maxInitialQueue) < pacer.readOnAirStart(now)
}

// readOnAirStart returns the recent result of Config.GetOnAirStart, or the earliest time without that.
func (pacer *pacer) readOnAirStart(now clock.Instant) clock.Instant {
	if pacer.getOnAirStart == nil {
		return math.MinInt64
	}
	if now.Sub(pacer.onAirReadTime) >= TimeoutInterval {
		pacer.onAirStart, pacer.onAirReadTime = pacer.getOnAirStart(), now
	}
	return pacer.onAirStart
}

// setInitialQueue lowers the earliest capture times of the publisher's waiting frames by the fall since the last call. The latest
// ones stay, since an undeclared file arrives alike.
func (receiver *Receiver) setInitialQueue(now clock.Instant, queue InitialQueue) {
	fall := queue.fall - receiver.pacer.initialQueue.fall
	receiver.pacer.reviser.noteArrival(now, queue.fall)
	if receiver.pacer.initialQueue = queue; fall > 0 {
		receiver.lowerSourceTimes(now, fall)
		if !queue.hasEnded {
			receiver.pacer.standing.noteInitialQueue(fall)
		}
	}
}

func (receiver *Receiver) lowerSourceTimes(now clock.Instant, duration time.Duration) {
	pacer := &receiver.pacer
	lowerTimes := func(frames []media.Frame, previousEnd clock.Instant) {
		isOffAirPossible := false // Later frames wait behind such a frame.
		for index := range frames {
			if frame := &frames[index]; frame.CaptureTime > previousEnd && (isOffAirPossible || pacer.mayQueueBeOffAir(now, frame.SourceTime)) {
				frame.SourceTime, isOffAirPossible = max(frame.SourceTime.Add(-duration), 1), true
			}
		}
	}
	for _, frames := range pacer.queues {
		lowerTimes(frames, pacer.standing.previousEnd)
	}
	lowerTimes(receiver.main.group.frames, 0)
	lowerTimes(receiver.thumbnail.group.frames, 0)
}

// abandonInitialQueue ends the wait when the publisher has ended. If that never sent in real time, its frames get their widest span.
func (receiver *Receiver) abandonInitialQueue(now clock.Instant) {
	if queue := &receiver.pacer.initialQueue; !queue.hasEnded && queue.confirmTime != clock.Never {
		receiver.lowerSourceTimes(now, maxInitialQueue)
	}
	receiver.pacer.initialQueue.endTime = 0
}

// holdForInitialQueue reports whether frame must wait for the end of the queue. After maxQueueHold it gets its widest span instead.
func (pacer *pacer) holdForInitialQueue(now clock.Instant, frame *media.Frame) bool {
	if frame.CaptureTime <= pacer.standing.previousEnd || !pacer.mayQueueBeOffAir(now, frame.SourceTime) {
		return false
	}
	if now.Sub(frame.CaptureTime) < maxQueueHold {
		return true
	}
	frame.SourceTime = max(frame.SourceTime.Add(-maxInitialQueue), 1)
	return false
}
