package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	// rewindRequestTimeout spans three of an attendee's RangeRequests.
	rewindRequestTimeout = 3*rewindwire.RangeInterval + 200*time.Millisecond
	// relayHandoverInterval spaces the relays that a cell replaces, each of which costs dials and may cost rescues.
	relayHandoverInterval = 500 * time.Millisecond
)

// handoverState tells whether a member rewinds, and how far it has left the trees of live video.
type handoverState struct {
	// rewindExpiry and farExpiry renew rewindwire.RangeRequest.IsRewinding and IsFarBehind.
	rewindExpiry, farExpiry clock.Instant
	// handoverEnd is when its consumers have moved, or 0 before the handover.
	handoverEnd clock.Instant
}

func (state *handoverState) noteRequest(now clock.Instant, request rewindwire.RangeRequest, isOff bool) {
	state.rewindExpiry, state.farExpiry = 0, 0
	if request.IsRewinding && !isOff {
		state.rewindExpiry = now.Add(rewindRequestTimeout)
	}
	if request.IsFarBehind && !isOff {
		state.farExpiry = now.Add(rewindRequestTimeout)
	}
}

func (attendee *client) isRewinding(now clock.Instant) bool {
	return attendee.rewind != nil && now < attendee.rewind.rewindExpiry
}

// handoverPacer takes the members that rewind out of the trees of live video. A relay first counts as having no upload, so that the
// tracker moves its consumers while it still supplies them.
type handoverPacer struct {
	*cellState
	limiter ratelimit.Limiter
}

// adjustReport changes what the tracker learns from a member's report.
func (pacer *handoverPacer) adjustReport(attendee *client, report *wire.Report) {
	if attendee.rewind == nil || attendee.member == nil {
		return
	}
	state := &attendee.rewind.handoverState
	switch {
	case pacer.now >= state.farExpiry:
		state.handoverEnd = 0
	case state.handoverEnd != 0:
	case !attendee.member.IsVideoRelay():
		state.handoverEnd = pacer.now
	case pacer.budget.CanSpend(pacer.now, egress.ExcessPriority, 0) && pacer.limiter.ConsumeTokens(pacer.now, relayHandoverInterval, relayHandoverInterval):
		state.handoverEnd = pacer.now.Add(tracker.HandoverDuration)
	}
	if pacer.now < state.handoverEnd {
		report.UploadLimit = 0
	} else if state.handoverEnd != 0 {
		report.MaxLevel = stripe.AudioLevel
		pacer.tracker.SuspendVideo(pacer.now, attendee.member)
	}
}
