package cell

import (
	"example.com/meshrelay/internal/link/pathrate"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
)

// sendPadding answers a member's test of its downlink. Padding ranks below all media, and has a fair share of its own.
func (rescuer *rescuer) sendPadding(attendee *client, request wire.Padding) {
	refusal := rescuer.sender.SendPadding(&attendee.link, request, func() bool {
		if attendee.member == nil || rescuer.isSiteLinkFull(attendee, stripe.Fallback) || !rescuer.hasRoomForVideo(attendee, rescuer.getUnsentBytes(attendee)) {
			return false
		}
		if rescuer.budget.IsVideoBlocked(rescuer.now) || !rescuer.budget.CanSpend(rescuer.now, egress.ExcessPriority, pathrate.PaddingPacketBytes) {
			attendee.member.NoteUnpaidPadding(rescuer.now)
			return false
		}
		return attendee.paddingShare.SpendBytes(rescuer.now, rescuer.getShareBytes(), pathrate.PaddingPacketBytes, 1)
	})
	if refusal.Count > 0 && attendee.admitReply(rescuer.now) {
		peerlink.Send(rescuer.sender, &attendee.link, refusal)
	}
}
