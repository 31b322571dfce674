package congestion

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// minStall is the least lateness of a timer that counts. It exceeds the timer resolution of Windows.
	minStall = 20 * time.Millisecond
	// The sum of stalls falls by 1/stallDecayDivisor of the elapsed time. An overload starts when it reaches overloadStallSum
	// and ends at 0, so maxStallSum ends it within 2.5 s of the last stall.
	stallDecayDivisor = 10
	overloadStallSum  = 80 * time.Millisecond
	maxStallSum       = 250 * time.Millisecond
	// StallRecovery is how long the suppliers' transports may take to deliver their backlog after a stall of overloadStallSum.
	StallRecovery = time.Second
	// A stall is isolated unless the recoveries of those before it add up to maxRecoveryDebt. More frequent ones may be caused by the video.
	maxRecoveryDebt = 4 * StallRecovery
)

// Processor detects an overload of the local processor from late timers. Packets then wait for the processor, which
// their timestamps cannot tell from a queue on the link. The zero value is not overloaded.
type Processor struct {
	lastEvent    clock.Instant
	stallSum     time.Duration
	isOverloaded bool
	// recoveryDebtEnd advances by StallRecovery with each stall of overloadStallSum.
	recoveryDebtEnd clock.Instant
}

// AddEvent records that the state machine runs at now, and that it had a timer for deadline. It reports whether an isolated
// stall has just ended. The delays and losses within StallRecovery are then no evidence about a link.
func (processor *Processor) AddEvent(now, deadline clock.Instant) (isIsolatedStall bool) {
	processor.stallSum = max(processor.stallSum-now.Sub(processor.lastEvent)/stallDecayDivisor, 0)
	stall := now.Sub(max(deadline, processor.lastEvent))
	if stall >= minStall {
		processor.stallSum = min(processor.stallSum+stall, maxStallSum)
	}
	if stall >= overloadStallSum {
		processor.recoveryDebtEnd = min(max(processor.recoveryDebtEnd, now).Add(StallRecovery), now.Add(2*maxRecoveryDebt))
		isIsolatedStall = processor.recoveryDebtEnd.Sub(now) <= maxRecoveryDebt
	}
	processor.lastEvent = now
	processor.isOverloaded = processor.stallSum >= overloadStallSum || processor.isOverloaded && processor.stallSum > 0
	return isIsolatedStall
}

// GetDelayAllowance returns the part of a packet's delay that recent stalls may explain.
func (processor *Processor) GetDelayAllowance() time.Duration { return processor.stallSum }

// IsOverloaded reports the state at the last event.
func (processor *Processor) IsOverloaded() bool { return processor.isOverloaded }
