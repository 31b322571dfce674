package replay

import (
	"slices"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

func (library *Library) getServerName(id deployment.ServerID) string {
	return library.config.Deployment.GetServer(id).Name
}

// hasEnoughSources reports whether the servers that isSource selects have every saved chunk: all but one of each region, and at least one.
func (library *Library) hasEnoughSources(isSource func(id deployment.ServerID) bool) bool {
	sourceCounts := make([]int, len(library.config.Deployment.Regions))
	for _, id := range library.listServers() {
		if isSource(id) {
			sourceCounts[id.Region]++
		}
	}
	for index, region := range library.config.Deployment.Regions {
		if count := region.CountServers(); sourceCounts[index] < min(count, max(count-1, 1)) {
			return false
		}
	}
	return true
}

// hasReadEnoughSources is hasEnoughSources for the servers that an export has read.
func (library *Library) hasReadEnoughSources(servers []archive.ServerReport) bool {
	return library.hasEnoughSources(func(id deployment.ServerID) bool {
		return slices.ContainsFunc(servers, func(server archive.ServerReport) bool {
			return server.Name == library.getServerName(id) && server.State != archive.Missing
		})
	})
}

// canBuild reports whether this server builds replay once no earlier one does. Only the server that took the request builds
// without enough sources, so that the producer learns of a lost region, and a cut-off server decides nothing.
func (library *Library) canBuild(replay control.ReplayState) bool {
	name := library.getServerName(library.config.ID)
	isReachable := func(id deployment.ServerID) bool { return id == library.config.ID || library.config.IsReachable(id) }
	return !replay.HasBuilderFailed(name) && (name == replay.Builder || library.hasEnoughSources(isReachable))
}

// isBuilder reports whether this server can build, and is the first reachable one from replay.Builder on that has not failed.
// Two builders in a partition only repeat work.
func (library *Library) isBuilder(replay control.ReplayState) bool {
	ids := library.listServers()
	start := max(slices.IndexFunc(ids, func(id deployment.ServerID) bool { return library.getServerName(id) == replay.Builder }), 0)
	ids = slices.Concat(ids[start:], ids[:start])
	return library.canBuild(replay) && !slices.ContainsFunc(ids[:slices.Index(ids, library.config.ID)], func(id deployment.ServerID) bool {
		return library.config.IsReachable(id) && !replay.HasBuilderFailed(library.getServerName(id))
	})
}
