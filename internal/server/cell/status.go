package cell

import (
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
)

func (cell *Cell) sendStatus(attendee *client, ping wire.Ping) {
	if cell.now.Sub(attendee.lastStatus) < minStatusInterval {
		return
	}
	attendee.lastStatus, attendee.isServerFed = cell.now, ping.IsServerFed
	status := wire.Status{PingTime: ping.SendTime, RegionTime: cell.region.ToRegionTime(cell.now), ClockID: cell.region.ID, Layout: cell.store.Layout}
	status.HasSpareBudget, status.Health, status.FallbackDigest = cell.tracker.HasSpareBudget(), cell.health, cell.fallbackDigest
	status.IsHomeUnreachable, status.UninformedServers = cell.assigner.table != nil && cell.assigner.table.IsHomeUnreachable, cell.uninformedServers
	switch {
	case attendee.isRevoked:
		status.Standing = wire.RemovedStanding
	case cell.isDraining:
		status.Standing = wire.DrainingStanding
	case attendee.member != nil:
		status.Standing, status.WaitReason = wire.MemberStanding, cell.tracker.GetWaitReason(attendee.member)
		status.IsSiteCongested = attendee.member.AreRescuesSuspended(cell.now)
	}
	status.IsShort, status.RedialSpread = cell.gate.isShort(), cell.streams.getRedialSpread()
	status.IsConserving, status.IsGrowing = cell.streams.updateConserving(attendee), cell.tracker.IsDeferringRequests(attendee.member)
	if cell.planner.isDeferringRequests() && (cell.planner.hasLostDelivery() || !cell.tracker.PrecedesBacklog(attendee.member)) {
		status.IsShort, status.IsGrowing = true, true
	}
	if ping.IsOptional && (status.IsConserving || status.IsGrowing) && status.Standing == wire.MemberStanding {
		cell.assigner.sendAssignment(attendee, ping)
		return
	}
	isEssential := cell.budget.GetSpareBytes(cell.now, egress.SeedPriority) <= 0
	if isEssential && !attendee.statusLimiter.ConsumeTokens(cell.now, wire.ShortStatusInterval, wire.ShortStatusInterval/2) {
		return
	}
	if isEssential {
		cell.sender.Flush()
		cell.gate.isSendingEssential, status.IsShort = true, true
		if len(attendee.directives) == 1 && attendee.directives[0].Action == wire.WaitAction {
			peerlink.Send(cell.sender, &attendee.link, attendee.directives[0]) // It ends the requests that the cell cannot pay for.
		}
	}
	cell.assigner.sendAssignment(attendee, ping)
	attendee.wasToldShort = status.IsShort
	peerlink.Send(cell.sender, &attendee.link, status)
	cell.members.requestConsumerList(attendee)
	if isEssential {
		cell.sender.Flush()
		cell.gate.isSendingEssential = false
	}
}
