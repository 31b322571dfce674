package rewind

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// An attendee without a valid range asks every rangeRetryInterval at first, and reports its server as silent after rangeTimeout.
	rangeRetryInterval, rangeTimeout = 300 * time.Millisecond, 3 * time.Second
	// sealMargin covers a tick of the server and the error of the region clock.
	sealMargin = 30 * time.Millisecond
)

// lease is the cell's last statement of what may be played. It counts from when it was requested, so no delay prolongs it.
type lease struct {
	*sharedState
	known rewindwire.Range
	// isRequested is true until the cell has answered a request of the page, or has been told of the end of a rewind.
	isRequested bool
	lastRequest rewindwire.RangeRequest
	// unansweredSince is when the oldest unanswered request was sent, or 0.
	unansweredSince clock.Instant
}

func (lease *lease) hasRange() bool {
	return lease.known.ClockID != 0 && lease.known.ClockID == lease.clockID
}

// isOfOtherClock is true from a change of the region clock until the range that translates a rewind's position.
func (lease *lease) isOfOtherClock() bool {
	return lease.known.ClockID != 0 && lease.known.ClockID != lease.clockID
}

// forgetRange asks for a new range if there was one.
func (lease *lease) forgetRange() {
	lease.known, lease.isRequested = rewindwire.Range{}, lease.isRequested || lease.known.ClockID != 0
}

func (lease *lease) getExpiry() clock.Instant {
	return lease.known.RequestTime.Add(rewindwire.LeaseDuration)
}

func (lease *lease) isValid() bool { return lease.hasRange() && lease.now < lease.getExpiry() }

func (lease *lease) isOverdue() bool {
	return lease.unansweredSince != 0 && lease.now.Sub(lease.unansweredSince) >= rangeTimeout
}

// getFirstSlot returns the oldest slot that servers hold, and getEndSlot the first that they have not sealed.
func (lease *lease) getFirstSlot() rewindwire.Slot { return lease.known.FirstSlot - lease.known.Origin }

func (lease *lease) getEndSlot() rewindwire.Slot {
	return rewindwire.GetSlot(lease.regionTime - rewindwire.SealDelay - sealMargin)
}

func (lease *lease) sendRequest(isRewinding, isFarBehind bool) {
	last := lease.lastRequest
	isChanged := isRewinding != last.IsRewinding || isFarBehind != last.IsFarBehind
	if lease.isRequested = lease.isRequested || isChanged; !isRewinding && !lease.isRequested {
		return
	}
	interval := rewindwire.RangeInterval
	if !lease.isValid() && !lease.isOverdue() {
		interval = rangeRetryInterval
	}
	if isChanged || lease.now.Sub(last.SendTime) >= interval {
		lease.lastRequest = rewindwire.RangeRequest{SendTime: lease.now, IsRewinding: isRewinding, IsFarBehind: isFarBehind}
		lease.config.Host.SendToServer(lease.lastRequest)
		if lease.unansweredSince == 0 {
			lease.unansweredSince = lease.now
		}
	}
}

// acceptRange returns false for a message that is obsolete, or of another region clock.
func (lease *lease) acceptRange(message rewindwire.Range) bool {
	if message.RequestTime <= lease.known.RequestTime || message.RequestTime > lease.now || !message.IsOff && message.ClockID != lease.clockID {
		return false
	}
	lease.known, lease.unansweredSince = message, 0
	lease.isRequested = lease.isRequested && message.RequestTime < lease.lastRequest.SendTime && lease.lastRequest.IsRewinding
	return true
}
