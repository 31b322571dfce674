package ingest

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/rescue"
)

// HandleCellUsage takes the arguments of rescue.MeetingBudget.SetCellUsage. Heartbeats pass the sum to all servers.
func (machine *Machine) HandleCellUsage(now clock.Instant, shard int, usage rescue.Usage, publishedRate float64) {
	machine.meetingBudget.SetCellUsage(now, shard, usage, publishedRate)
}

func (machine *Machine) updateMeetingLimit(now clock.Instant) {
	if now >= machine.nextLimitTime {
		machine.nextLimitTime = now.Add(rescue.SlotDuration)
		wasLimited := machine.meetingBudget.IsLimited()
		limit := machine.meetingBudget.UpdateLimit(now)
		if machine.config.Cells.PublishMeetingLimit(limit); machine.meetingBudget.IsLimited() && !wasLimited {
			machine.env.Logger.Debug("egress is limited by the cap of the whole meeting", "bytes_per_second_per_attendee", int(limit))
		}
	}
}
