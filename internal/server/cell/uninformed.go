package cell

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

// HandleUninformedServers takes the servers that may lack an off-air command, and tells the members at once if theirs are among them.
func (cell *Cell) HandleUninformedServers(now clock.Instant, servers []deployment.ServerID) {
	cell.beginEvent(now)
	var indices deployment.ServerSet
	for _, server := range servers {
		if index, isFound := cell.config.Deployment.FindAttendeeServerIndex(int(cell.config.Server.Region), server); isFound {
			indices.Add(index)
		}
	}
	current := wire.UninformedServers(indices)
	for _, attendee := range cell.clients.list {
		if current&^cell.uninformedServers != 0 && attendee.member != nil {
			peerlink.Send(cell.sender, &attendee.link, current)
		}
	}
	cell.uninformedServers = current
	cell.finishEvent()
}
