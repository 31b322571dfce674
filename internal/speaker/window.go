package speaker

import "time"

const (
	// The window holds a usual key frame at the start, and never less than two packets.
	initialWindowBytes, minWindowBytes, maxWindowBytes = 48 << 10, 2400, 256 << 10
	// The target is the most that video should delay audio in the uplink's queue. It rises by the age of
	// the waiting video over backlogDivisor, so that jitter, which looks like a queue, cannot starve video.
	minTargetDelay, maxTargetDelay, backlogDivisor = 25 * time.Millisecond, 60 * time.Millisecond, 3
	// foreignDelaySampleCount is the inverse weight of a new sample of the foreign delay. On a very
	// slow link the speaker's own audio counts as foreign, which maxForeignDelay bounds.
	foreignDelaySampleCount, maxForeignDelay = 16, 100 * time.Millisecond
	returnDelaySampleCount                   = 4
	// Above maxLossShare, averaged over about lossSampleCount chunks, loss counts as a queue that is too
	// short to show delay. Each lost chunk then shrinks the window by lossPenalty times its size.
	maxLossShare, lossSampleCount, lossPenalty = 0.12, 128, 4
)

// window is the number of video bytes that may be in flight. It follows the queueing delay, so that
// acknowledgments pace a large frame at the uplink's rate without a configured rate.
type window struct {
	sizeBytes int
	// backlog is the age of the oldest chunk that the window holds back, or 0.
	backlog   time.Duration
	lossShare float64
	// foreignDelay is the part of the queueing delay that remains when the speaker sends almost nothing:
	// jitter, another program's queue, or a longer route.
	foreignDelay time.Duration
	// returnDelay is the smoothed excess delay of the feedback. The speaker's queue adds nothing to it,
	// so it shows a longer route before the window has closed.
	returnDelay time.Duration
}

// acknowledgment describes one feedback message.
type acknowledgment struct {
	acknowledgedBytes int
	// inFlightBytes were in flight when the latest acknowledged packet was sent. It met queueDelay.
	inFlightBytes int
	queueDelay    time.Duration
	// returnDelay is the feedback's delay above half of minRoundTrip.
	returnDelay, minRoundTrip time.Duration
}

func (window *window) addAcknowledgment(sample acknowledgment) {
	switch difference := min(max(sample.queueDelay, 0), maxForeignDelay) - window.foreignDelay; {
	case window.sizeBytes == minWindowBytes:
		window.foreignDelay += difference
	case difference < 0 || sample.inFlightBytes <= minWindowBytes:
		window.foreignDelay += difference / foreignDelaySampleCount
	}
	window.returnDelay += (min(sample.returnDelay, maxForeignDelay) - window.returnDelay) / returnDelaySampleCount
	foreignDelay := max(window.foreignDelay, window.returnDelay)
	sample.queueDelay, sample.minRoundTrip = sample.queueDelay-foreignDelay, sample.minRoundTrip+foreignDelay
	switch target := min(minTargetDelay+window.backlog/backlogDivisor, maxTargetDelay); {
	case sample.queueDelay > target:
		// The bound on each step keeps one delayed packet from closing the window.
		fittingBytes := int(int64(sample.inFlightBytes) * int64(sample.minRoundTrip+target) / int64(sample.minRoundTrip+sample.queueDelay))
		window.setSize(min(window.sizeBytes, max(fittingBytes, window.sizeBytes-sample.acknowledgedBytes)))
	case window.backlog == 0 || window.lossShare > maxLossShare:
	case sample.queueDelay > target/2:
		window.setSize(window.sizeBytes + sample.acknowledgedBytes/4)
	default:
		window.setSize(window.sizeBytes + sample.acknowledgedBytes)
	}
}

// isFull reports whether the uplink has no room beside the live media.
func (window *window) isFull() bool { return window.backlog > 0 || window.lossShare > maxLossShare }

// addOutcome records whether a chunk of chunkBytes arrived.
func (window *window) addOutcome(chunkBytes int, isReceived bool) {
	window.lossShare -= window.lossShare / lossSampleCount
	if isReceived {
		return
	}
	if window.lossShare += 1.0 / lossSampleCount; window.lossShare > maxLossShare {
		window.setSize(window.sizeBytes - lossPenalty*chunkBytes)
	}
}

func (window *window) setSize(sizeBytes int) {
	window.sizeBytes = min(max(sizeBytes, minWindowBytes), maxWindowBytes)
}
