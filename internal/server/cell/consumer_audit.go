package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/tracker"
)

// joinAuditDelay lets the consumers of a member that has changed servers join too, or find other suppliers.
const joinAuditDelay = 4 * time.Second

// countRemovals counts the retirement of token keys as one removal. Each retirement reopens the servers, so all members join again.
func (members *memberRegistry) countRemovals() int {
	if members.config.Deployment.HasRetiredTokenKey() {
		return members.control.GetRevokedCount() + 1
	}
	return members.control.GetRevokedCount()
}

// getAuditTime returns when the consumers of a member have had the time to join.
func (members *memberRegistry) getAuditTime(attendee *client) clock.Instant {
	if members.tracker.IsRecovering() {
		return attendee.firstAuditTime.Add(tracker.ReturnTimeout)
	}
	return attendee.firstAuditTime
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
