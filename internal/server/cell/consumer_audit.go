package cell

import (
	"time"

	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
)

// joinAuditDelay lets the consumers of a member that has changed servers join too, or find other suppliers.
const joinAuditDelay = 4 * time.Second

// countRemovals counts the retirement of token keys as one removal. Each retirement reopens the servers, so all members join again.
func (cell *Cell) countRemovals() int {
	if cell.config.Deployment.HasRetiredTokenKey() {
		return cell.control.GetRevokedCount() + 1
	}
	return cell.control.GetRevokedCount()
}

// requestConsumerList asks a member for its consumers once after each removal. A link between attendees outlives the membership
// and the assignment that created it, so only the supplier knows whether it still feeds a removed attendee.
func (cell *Cell) requestConsumerList(attendee *client) {
	if attendee.member != nil && attendee.auditedRemovalCount != cell.countRemovals() && cell.now >= attendee.firstAuditTime {
		peerlink.Send(cell.sender, &attendee.link, wire.ConsumerList{})
	}
}

// handleConsumerList disconnects the consumers that are no members, since any of them may have been removed.
func (cell *Cell) handleConsumerList(attendee *client, list wire.ConsumerList) {
	if attendee.member == nil || attendee.auditedRemovalCount == cell.countRemovals() {
		return
	}
	attendee.auditedRemovalCount = cell.countRemovals()
	for _, peer := range list.Peers {
		if peer.IsAttendee() && cell.tracker.FindMember(peer) == nil {
			cell.queueDirective(attendee, wire.NewDisconnectDirective(peer))
		}
	}
}
