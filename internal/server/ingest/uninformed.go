package ingest

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

// uninformedState follows the off-air commands that another server may lack.
type uninformedState struct {
	// pendingIDs has those that some server is not known to have applied.
	pendingIDs []control.EntryID
	// published is the last argument of Config.PublishUninformedServers.
	published []deployment.ServerID
}

func (state *uninformedState) addEntries(entries []control.Entry) {
	for _, entry := range entries {
		if slices.Contains([]control.ActionKind{control.MuteSpeaker, control.MoveBackstage, control.RevokeSubject, control.EndMeeting}, entry.Kind) {
			state.pendingIDs = append(state.pendingIDs, entry.ID)
		}
	}
}

// updateUninformedServers publishes the servers that may still air what this one has taken off air. It omits the siblings that it
// reaches, which get a command before an attendee could be told.
func (machine *Machine) updateUninformedServers(now clock.Instant) {
	state := &machine.uninformed
	var servers []deployment.ServerID
	state.pendingIDs = slices.DeleteFunc(state.pendingIDs, func(id control.EntryID) bool {
		outcome, _ := machine.replica.GetOutcome(id)
		for _, server := range outcome.UnappliedServers {
			if server != machine.config.ID && !slices.Contains(servers, server) &&
				(server.Region != machine.config.ID.Region || !machine.links.GetPeer(server).IsReachable(now)) {
				servers = append(servers, server)
			}
		}
		return len(outcome.UnappliedServers) == 0
	})
	if !slices.Equal(servers, state.published) && machine.config.PublishUninformedServers != nil {
		state.published = servers
		machine.config.PublishUninformedServers(servers)
	}
}
