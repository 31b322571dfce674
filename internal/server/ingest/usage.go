package ingest

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/egress"
)

// HandleCellUsage takes the arguments of egress.MeetingBudget.SetCellUsage. Heartbeats pass the sum to all servers.
func (machine *Machine) HandleCellUsage(now clock.Instant, shard int, usage egress.Usage, published egress.PublishedRates) {
	machine.meetingBudget.SetCellUsage(now, shard, usage, published)
	machine.history.setAttendeeCount(shard, usage.AttendeeCount)
}

// updateEgress distributes the server's income, and passes the limit of the whole meeting to the cells.
func (machine *Machine) updateEgress(now clock.Instant) {
	if now < machine.nextLimitTime {
		return
	}
	// The cells report at the start of a slot, so the tick after that has their newest delivery.
	machine.nextLimitTime = now.Add(egress.SlotDuration - time.Duration(now)%egress.SlotDuration + time.Millisecond)
	machine.assignments.SetFloorUse(machine.config.Pool.GetFloorUse(now))
	if fallback, isFound := machine.config.Deployment.FindFallbackRegion(int(machine.config.ID.Region)); isFound {
		machine.assignments.SetFallbackLink(now, machine.meetingBudget.IsRegionReachable(fallback))
	}
	machine.config.Pool.CedeFloor(machine.assignments.GetFloorDivision(now))
	machine.buffer = machine.config.Pool.DistributeIncome(now, append(machine.buffer[:0], transferType))
	machine.links.BroadcastMessage(machine.links.GetSiblings(), machine.buffer)
	for _, guest := range machine.guests {
		guest.assignments.SetFloorUse(guest.Pool.GetFloorUse(now))
		guest.Pool.CedeFloor(guest.assignments.GetFloorDivision(now))
		machine.buffer = guest.Pool.DistributeIncome(now, append(machine.buffer[:0], guestType, guest.Region, transferType))
		machine.links.BroadcastMessage(machine.links.GetSiblings(), machine.buffer)
	}
	machine.activity.renewFile(now)
	if machine.builder != nil {
		machine.builder.SetBatching(machine.config.Pool.IsAudioCostly(now))
		machine.builder.SetAllowance(machine.assignments.GetAllowance(now))
	}
	wasLimited := machine.meetingBudget.IsLimited()
	limit := machine.meetingBudget.UpdateLimit(now)
	machine.config.Cells.PublishMeetingLimit(limit)
	if machine.meetingBudget.IsLimited() && !wasLimited {
		machine.env.Logger.Debug("egress is limited by the cap of the whole meeting", "bytes_per_second_per_attendee", int(limit))
	}
}
