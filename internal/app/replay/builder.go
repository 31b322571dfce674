package replay

import (
	"context"
	"net/http"
	"slices"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
)

const readinessPathPrefix = "/api/replay-builder/"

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

// reachesEnoughSources is hasEnoughSources for this server and those whose heartbeats it gets. It is false once an export for the
// request with requestID has lacked sources, since heartbeats can pass where HTTP does not.
func (library *Library) reachesEnoughSources(requestID string) bool {
	_, hasLackedSources := library.requestsLackingSources.Load(requestID)
	return !hasLackedSources && library.hasEnoughSources(func(id deployment.ServerID) bool { return id == library.config.ID || library.config.IsReachable(id) })
}

// canBuild reports whether this server builds replay once no other one does. Only the server that took the request builds
// without enough sources, so that the producer learns of a lost region, and a cut-off server decides nothing.
func (library *Library) canBuild(replay control.ReplayState) bool {
	name := library.getServerName(library.config.ID)
	return !replay.HasBuilderFailed(name) && (name == replay.Builder || library.reachesEnoughSources(replay.RequestID.String()))
}

// isBuilder reports whether this server can build, and no better one does. Those that reach enough sources come first, in the
// deployment's order from replay.Builder on. Two builders in a partition only repeat work.
func (library *Library) isBuilder(ctx context.Context, replay control.ReplayState) bool {
	if !library.canBuild(replay) {
		return false
	}
	ids := library.listServers()
	start := max(slices.IndexFunc(ids, func(id deployment.ServerID) bool { return library.getServerName(id) == replay.Builder }), 0)
	if ids = slices.Concat(ids[start:], ids[:start]); library.reachesEnoughSources(replay.RequestID.String()) {
		ids = ids[:slices.Index(ids, library.config.ID)]
	}
	return !slices.ContainsFunc(ids, func(id deployment.ServerID) bool {
		return id != library.config.ID && library.config.IsReachable(id) && !replay.HasBuilderFailed(library.getServerName(id)) && library.queryReadiness(ctx, id, replay)
	})
}

// defersPartialExport notes that this server's export for replay has lacked sources, and reports whether another server builds instead.
func (library *Library) defersPartialExport(ctx context.Context, replay control.ReplayState) bool {
	if replay.IsPublished() || replay.Builder != library.getServerName(library.config.ID) {
		return false // acceptsExport refuses that export.
	}
	library.requestsLackingSources.Store(replay.RequestID.String(), true)
	return !library.isBuilder(ctx, replay)
}

// queryReadiness reports whether the server with id answers that it could build a whole replay.
func (library *Library) queryReadiness(ctx context.Context, id deployment.ServerID, replay control.ReplayState) bool {
	token, err := library.issueServerToken()
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, copyIdleTimeout)
	defer cancel()
	response, err := httpapi.SendRequest(ctx, library.config.Client, http.MethodGet, library.config.Deployment.GetServer(id).URL+readinessPathPrefix+replay.RequestID.String(), token, nil)
	return err == nil && response.Body.Close() == nil
}

// serveReadiness answers queryReadiness.
func (library *Library) serveReadiness(writer http.ResponseWriter, request *http.Request) error {
	if err := library.checkServerToken(request); err != nil {
		return err
	}
	if library.config.IsRehearsing || library.config.GetControl() == nil || !library.reachesEnoughSources(request.PathValue("request")) {
		return httpapi.NewProblem(http.StatusConflict, "this server is starting, draining or rehearsing, or does not reach enough servers of each region")
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
