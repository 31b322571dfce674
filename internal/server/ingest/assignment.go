package ingest

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/server/assignment"
)

func (machine *Machine) newAssignmentKeeper(now clock.Instant) *assignment.Keeper {
	config := &machine.config
	// The cells for guest regions are not its own attendees' to use.
	region := *config.Deployment.GetAttendeeRegion(int(config.ID.Region))
	region.Servers = region.Servers[:len(config.Deployment.Regions[config.ID.Region].Servers)]
	return assignment.NewKeeper(now, assignment.Config{
		Region: &region, ServerIndex: int(config.ID.Index), CoreCount: config.CoreCount,
		Settings: config.Settings.Cells, PublishTable: config.Cells.PublishAssignments, Logger: machine.env.Logger, SendToPartner: machine.sendToFallbackRegion,
		BroadcastAnnouncement: func(message []byte) {
			machine.links.BroadcastMessage(machine.links.GetSiblings(), machine.buildMessage(assignmentType, message))
		},
	})
}

// HandleCellCensus takes the census of this server's cell at shard among those for the attendees of region.
func (machine *Machine) HandleCellCensus(region uint8, shard int, census assignment.Census) {
	if guest := machine.findGuestRegion(region); guest != nil {
		guest.assignments.SetCensus(shard, census)
	} else {
		machine.assignments.SetCensus(shard, census)
	}
}
