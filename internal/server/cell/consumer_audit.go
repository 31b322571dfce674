package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// joinAuditDelay lets the consumers of a member that has changed servers join too, or find other suppliers.
const joinAuditDelay = 4 * time.Second

// maxAuditDelay after a removal leaves the time to disconnect within the promised 10 s.
const maxAuditDelay = 7 * time.Second

// noteRemovals follows each change of the control state from previous, which is nil at the start.
func (members *memberRegistry) noteRemovals(previous *control.Snapshot) {
	if previous != nil && previous.GetRevokedCount() != members.control.GetRevokedCount() {
		members.auditDeadline = members.now.Add(maxAuditDelay)
	}
}

// countRemovals counts the retirement of token keys as one removal. Each retirement reopens the servers, so all members join again.
func (members *memberRegistry) countRemovals() int {
	if members.config.Deployment.HasRetiredTokenKey() {
		return members.control.GetRevokedCount() + 1
	}
	return members.control.GetRevokedCount()
}

// getAuditTime returns when the consumers of a member have had the time to join, or the deadline of a removal that preceded its join.
func (members *memberRegistry) getAuditTime(attendee *client) clock.Instant {
	auditTime := attendee.firstAuditTime
	if members.tracker.IsRecovering() {
		auditTime = auditTime.Add(tracker.ReturnTimeout)
	}
	if attendee.firstAuditTime.Add(-joinAuditDelay) < members.auditDeadline {
		return min(auditTime, members.auditDeadline)
	}
	return auditTime
}

// requestConsumerList asks a member for its consumers once after each removal. A link between attendees outlives the membership
// and the assignment that created it, so only the supplier knows whether it still feeds a removed attendee.
func (members *memberRegistry) requestConsumerList(attendee *client) {
	if attendee.member != nil && attendee.auditedRemovalCount != members.countRemovals() && members.now >= members.getAuditTime(attendee) {
		peerlink.Send(members.sender, &attendee.link, wire.ConsumerList{})
	}
}

// handleConsumerList disconnects the consumers that are no members, since any of them may have been removed.
func (members *memberRegistry) handleConsumerList(attendee *client, list wire.ConsumerList) {
	if attendee.member == nil || attendee.auditedRemovalCount == members.countRemovals() {
		return
	}
	attendee.auditedRemovalCount = members.countRemovals()
	for _, peer := range list.Peers {
		if peer.IsAttendee() && members.tracker.FindMember(peer) == nil {
			members.directives.queueDirective(attendee, wire.NewDisconnectDirective(peer))
		}
	}
}
