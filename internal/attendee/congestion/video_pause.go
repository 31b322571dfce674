package congestion

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// A surge pauses video if it leaves the queue at under surgePercent of the media's rate.
	surgePercent = 85
	// overloadSurgeCount surges, each within surgeMemory of the last pause, are an overload.
	overloadSurgeCount = 3
	surgeMemory        = time.Second
	// A surge that ends within confirmationTime was a retransmission.
	confirmationTime = 50 * time.Millisecond
	// A queue of longQueueDelay that has not drained in two standingWindows of a pause is an overload too.
	longQueueDelay = 100 * time.Millisecond
	// maxPause ends a pause whose delay is that of a longer route.
	maxPause = 2 * time.Second
)

// videoPause is the time in which suppliers hold video back. It starts long before an overload is certain, because the queue
// may grow by several seconds in each second. A short pause loses no video.
type videoPause struct {
	start, end clock.Instant
	// byteCount has arrived since start, the first of it at firstArrival.
	firstArrival clock.Instant
	byteCount    int
	// surgeCount is the number of recent pauses whose surge went on for confirmationTime. It includes this one if isCounted is true.
	surgeCount                               int
	hasSurge, isCounted, hasLoss, isOverload bool
}

func (pause *videoPause) extendFrom(now, start clock.Instant) {
	if now.Sub(pause.end) > surgeMemory {
		pause.surgeCount = 0
	}
	if now >= pause.end {
		*pause = videoPause{start: start, surgeCount: pause.surgeCount}
	}
	pause.end = now.Add(standingWindow)
}

// NeedsVideoPause reports whether a queue has yet to drain.
func (downlink *Downlink) NeedsVideoPause(now clock.Instant) bool { return now < downlink.pause.end }

// CheckStreamSilence is called while video is expected over TCP, where a queue that overflows shows only as silence.
func (downlink *Downlink) CheckStreamSilence(now clock.Instant) {
	if silence := now.Sub(downlink.lastArrival); silence >= longQueueDelay+downlink.DelayAllowance && silence < maxPause {
		downlink.pause.extendFrom(now, downlink.lastArrival)
	}
}

func (downlink *Downlink) checkSurge(now clock.Instant, path *Path, wireBytes, lostCount int) {
	surge, isSurge := downlink.Queue.AddPacket(now, path.GetLastDelay(), wireBytes, lostCount)
	delay, pause := downlink.Queue.GetDelay(), &downlink.pause
	isMeasurable := now >= downlink.drainTime && delay >= downlink.DelayAllowance
	isSurge = isSurge && isMeasurable && 100*surge.Rate < surgePercent*downlink.MediaRate
	switch {
	case isSurge:
		pause.extendFrom(now, now)
		pause.hasSurge = true
	case now >= pause.end:
		return
	case delay < congestedDelay:
		pause.end = now
	case delay >= longQueueDelay && now.Sub(pause.start) < maxPause:
		pause.extendFrom(now, now)
	}
	if pause.byteCount += wireBytes; pause.firstArrival == 0 {
		pause.firstArrival = now
	}
	queueDepth := delay
	if pause.hasLoss = pause.hasLoss || lostCount > 0; pause.hasLoss {
		queueDepth = 0 // The delay may be that of a transport's recovery.
	}
	if isSurge && !pause.isCounted && now.Sub(pause.firstArrival) >= confirmationTime {
		pause.isCounted, pause.surgeCount = true, pause.surgeCount+1
	}
	switch {
	case pause.isOverload || !isMeasurable:
	// On TCP, a retransmission beside a slowdown of BBR sustains a surge too.
	case isSurge && (surge.IsSustained && !path.IsStream || pause.isCounted && pause.surgeCount >= overloadSurgeCount):
		pause.isOverload = true
		downlink.noteOverload(now, surge.Rate, queueDepth)
	case delay >= longQueueDelay && now.Sub(pause.firstArrival) >= 2*standingWindow:
		pause.isOverload = true
		downlink.noteOverload(now, max(int(time.Duration(pause.byteCount)*time.Second/now.Sub(pause.start)), 1), queueDepth)
	}
}
