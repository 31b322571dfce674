package cell

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

const (
	// directiveTimeout is above the round trip of nearly every attendee. It doubles with each resend, up to
	// maxBackoffCount times.
	directiveTimeout = 150 * time.Millisecond
	maxBackoffCount  = 3
	// directiveSilence is how long after its last packet a member is still sent directives.
	directiveSilence = 1500 * time.Millisecond
	// lateDirectiveMemory spans a dial and the report of its failure.
	lateDirectiveMemory = 3 * time.Second
	// maxDirectiveCount bounds one member's queue. A member that is this far behind joins again.
	maxDirectiveCount = 512
	// A directive has 51 bytes with a peer, and 11 without.
	meanDirectiveBytes = 40
)

// directiveQueue delivers one member's directives in order, by go-back-N.
type directiveQueue struct {
	// directives holds the unacknowledged ones, of which the first sentCount have been sent.
	directives             []wire.Directive
	sentCount, resendCount int
	lastSend               clock.Instant
	// lateTime is when a directive was last sent for the third time or more, or its resend was deferred.
	lateTime             clock.Instant
	joinID, nextSequence uint16
	// isListed and hasUnsent tell whether the client is in directiveSender.unacknowledged and directiveSender.unsent.
	isListed, hasUnsent bool
	// isSecondBaseWithdrawn is true if the member has been told to drop stripe.SecondBase, which needs no handover.
	isSecondBaseWithdrawn bool
	// signals holds those of other members that wait for the next tick.
	signals []wire.Signal
}

// directiveSender delivers the tracker's directives to all members.
type directiveSender struct {
	*cellState
	gate *egressGate
	// unacknowledged holds the clients with directives in flight, and unsent those with new ones.
	unacknowledged, unsent []*client
	// signalRecipients holds the clients with directiveQueue.signals.
	signalRecipients []*client
}

// sendSignal passes signal on. Its packet's headers would cost more than itself, so while only the floor pays for the links of
// a waiting audience, it waits for the recipient's other signals and directives until the next tick.
func (outbox *directiveSender) sendSignal(recipient *client, signal wire.Signal) {
	if !outbox.isBeforeGoLive() || outbox.allowance.rate >= wire.ScarceAllowanceRate {
		outbox.sendHeldSignals(recipient)
		peerlink.Send(outbox.sender, &recipient.link, signal)
		return
	}
	if len(recipient.signals) == 0 {
		outbox.signalRecipients = append(outbox.signalRecipients, recipient)
	}
	recipient.signals = append(recipient.signals, signal)
}

func (outbox *directiveSender) sendHeldSignals(recipient *client) {
	for _, signal := range recipient.signals {
		peerlink.Send(outbox.sender, &recipient.link, signal)
	}
	recipient.signals = nil
}

// flushSignals runs in each tick.
func (outbox *directiveSender) flushSignals() {
	for _, recipient := range outbox.signalRecipients {
		if recipient.member != nil {
			outbox.sendDirectives(recipient)
			outbox.sendHeldSignals(recipient)
		}
	}
	clear(outbox.signalRecipients)
	outbox.signalRecipients = outbox.signalRecipients[:0]
}

func (outbox *directiveSender) SendDirective(member *tracker.Member, directive wire.Directive) {
	if !outbox.isDraining {
		outbox.queueDirective(member.Owner.(*client), directive)
	}
}

func (outbox *directiveSender) queueDirective(attendee *client, directive wire.Directive) {
	directive.JoinID, directive.Sequence = attendee.joinID, attendee.nextSequence
	outbox.noteAssignedPeer(attendee, &directive)
	if directive.Action == wire.WaitAction {
		attendee.directives, attendee.sentCount = nil, 0 // It replaces all earlier ones.
	}
	if directive.Action == wire.PullAction && directive.Stripes.Contains(stripe.SecondBase) {
		attendee.isSecondBaseWithdrawn = directive.Peer == wire.NoSupplier
	}
	attendee.directives, attendee.nextSequence = append(attendee.directives, directive), attendee.nextSequence+1
	if !attendee.hasUnsent {
		attendee.hasUnsent, outbox.unsent = true, append(outbox.unsent, attendee)
	}
	if !attendee.isListed {
		attendee.isListed, outbox.unacknowledged = true, append(outbox.unacknowledged, attendee)
	}
}

func (outbox *directiveSender) sendNewDirectives() {
	for _, attendee := range outbox.unsent {
		attendee.hasUnsent = false
		outbox.sendDirectives(attendee)
	}
	clear(outbox.unsent)
	outbox.unsent = outbox.unsent[:0]
}

func (outbox *directiveSender) canSendDirectives(attendee *client) bool {
	return attendee.member != nil && !attendee.isMoving(outbox.now) && attendee.getSilence(outbox.now) <= directiveSilence
}

func (outbox *directiveSender) admitResend(attendee *client) bool {
	wireBytes := peerlink.PacketOverheadBytes + len(attendee.directives)*meanDirectiveBytes
	if outbox.canSendDirectives(attendee) && !attendee.member.AdmitResend(outbox.now, wireBytes) {
		attendee.lateTime = outbox.now
		return false
	}
	return true
}

func (outbox *directiveSender) sendDirectives(attendee *client) {
	if !outbox.canSendDirectives(attendee) {
		return
	}
	if attendee.sentCount == 0 {
		attendee.lastSend = outbox.now
	}
	for _, directive := range attendee.directives[attendee.sentCount:] {
		peerlink.Send(outbox.sender, &attendee.link, directive)
	}
	attendee.sentCount = len(attendee.directives)
}

// resendDirectives returns the members whose queue exceeds maxDirectiveCount.
func (outbox *directiveSender) resendDirectives() (overloaded []*client) {
	outbox.unacknowledged = slices.DeleteFunc(outbox.unacknowledged, func(attendee *client) bool {
		if attendee.isListed = len(attendee.directives) > 0; len(attendee.directives) > maxDirectiveCount {
			overloaded = append(overloaded, attendee)
		} else if attendee.isListed && outbox.now.Sub(attendee.lastSend) >= outbox.getDirectiveTimeout(attendee) && outbox.admitResend(attendee) {
			wasSent := attendee.sentCount > 0 // Those that this tick has queued, or a move has deferred, were not.
			attendee.sentCount, attendee.resendCount = 0, min(attendee.resendCount+1, maxBackoffCount)
			if attendee.resendCount > 1 {
				attendee.lateTime = outbox.now
			}
			outbox.sendDirectives(attendee)
			// On a link that has been full, a burst of new directives predicts its own loss.
			if (wasSent || attendee.member != nil && attendee.member.IsSiteCongested(outbox.now)) && attendee.sentCount > 0 && !outbox.gate.isShort() && !attendee.link.Session.GetEndpoint().IsStream {
				outbox.noteSiteLoss(attendee) // TCP loses no message, so there the acknowledgment is only late.
			}
		}
		return !attendee.isListed
	})
	return overloaded
}

// getDirectiveTimeout is long on TCP, which loses only what the budget has dropped.
func (outbox *directiveSender) getDirectiveTimeout(attendee *client) time.Duration {
	if attendee.link.Session.GetEndpoint().IsStream && outbox.gate.lastControlDrop < attendee.lastSend {
		return directiveTimeout << maxBackoffCount
	}
	return directiveTimeout << attendee.resendCount
}

// wasDirectiveLate reports whether a directive has been overdue during a dial that has just failed.
func (queue *directiveQueue) wasDirectiveLate(now clock.Instant) bool {
	return queue.resendCount > 1 || queue.lateTime != 0 && now.Sub(queue.lateTime) < lateDirectiveMemory
}

func (queue *directiveQueue) acknowledgeDirectives(acknowledgment wire.DirectiveAck) {
	if len(queue.directives) == 0 || acknowledgment.JoinID != queue.joinID {
		return
	}
	if count := int(acknowledgment.NextSequence - queue.directives[0].Sequence); count <= len(queue.directives) {
		queue.directives, queue.sentCount = queue.directives[count:], max(queue.sentCount-count, 0)
		if queue.resendCount = 0; len(queue.directives) == 0 {
			queue.directives = nil
		}
	}
}

// noteAssignedPeer records the reachability of the peer that directive assigns to attendee, if any.
func (outbox *directiveSender) noteAssignedPeer(attendee *client, directive *wire.Directive) {
	if directive.Action != wire.PullAction && directive.Action != wire.ServeAction {
		return
	}
	if peer := outbox.tracker.FindMember(directive.Peer); peer != nil && peer.GetReachability() == wire.Blocked {
		attendee.presence.hasBlockedPeer = true
	} else if peer != nil {
		attendee.presence.hasUDPPeer = true
	}
}
