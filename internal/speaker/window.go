package speaker

import "time"

const (
	// The window holds a usual key frame at the start, and never less than two packets.
	initialWindowBytes, minWindowBytes, maxWindowBytes = 48 << 10, 2400, 256 << 10
	// targetQueueDelay is the most that video should delay audio in the uplink's queue.
	targetQueueDelay = 40 * time.Millisecond
	// lossPenalty is how many times its size a lost packet shrinks the window. With a queue too short to
	// show delay, the window settles near 10% loss; random loss of a few percent leaves it open.
	lossPenalty = 8
)

// window is the number of video bytes that may be in flight. It follows the queueing delay, so that
// acknowledgments pace a large frame at the uplink's rate without a configured rate.
type window struct {
	sizeBytes int
	// isLimiting is true if the window has held back a chunk since the queue was last empty.
	isLimiting bool
}

func (window *window) addAcknowledgment(acknowledgedBytes, inFlightBytes int, queueDelay time.Duration) {
	switch {
	case queueDelay > 2*targetQueueDelay:
		window.setSize(min(window.sizeBytes, inFlightBytes) - acknowledgedBytes/2)
	case queueDelay > targetQueueDelay:
		window.setSize(window.sizeBytes - acknowledgedBytes/4)
	case !window.isLimiting:
	case queueDelay > targetQueueDelay/2:
		window.setSize(window.sizeBytes + acknowledgedBytes/8)
	default:
		window.setSize(window.sizeBytes + acknowledgedBytes)
	}
}

func (window *window) addLoss(lostBytes int) {
	window.setSize(window.sizeBytes - lossPenalty*lostBytes)
}

func (window *window) setSize(sizeBytes int) {
	window.sizeBytes = min(max(sizeBytes, minWindowBytes), maxWindowBytes)
}
