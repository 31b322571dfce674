package cell

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/wire"
)

// A notice is not acknowledged, and the next Status comes after the playout delay. So it is repeated on UDP, in noticeRepetitionCount ticks.
const noticeRepetitionCount = 2

// uninformedNotice has the servers that the members are being told about, also those that have confirmed the command since.
type uninformedNotice struct {
	servers        wire.UninformedServers
	remainingCount int
}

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
	if current&^cell.uninformedServers != 0 {
		cell.notice = uninformedNotice{servers: cell.notice.servers | current, remainingCount: noticeRepetitionCount}
		cell.sendNotice(true)
	}
	cell.uninformedServers = current
	cell.finishEvent()
}

func (cell *Cell) repeatNotice() {
	if cell.notice.remainingCount == 0 {
		return
	}
	cell.sendNotice(false)
	if cell.notice.remainingCount--; cell.notice.remainingCount == 0 {
		cell.notice.servers = 0
	}
}

func (cell *Cell) sendNotice(includesStreams bool) {
	for _, attendee := range cell.clients.list {
		if attendee.member != nil && (includesStreams || !attendee.link.Session.GetEndpoint().IsStream) {
			peerlink.Send(cell.sender, &attendee.link, cell.notice.servers)
		}
	}
}
