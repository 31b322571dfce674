package daemon

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
)

// refuseWritesIfLeaving wraps handler so that a server whose region is being parked confirms nothing that the move could miss. It still
// takes part in replication and deletions, which the home region gets too.
func (process *Server) refuseWritesIfLeaving(handler http.Handler) http.Handler {
	if !process.Config.IsLeaving() {
		return handler
	}
	refuse := httpapi.AllowCrossOrigin(httpapi.HandlerFunc(func(http.ResponseWriter, *http.Request) error {
		detail := "this server's region is being parked; use a server of region " + process.Config.Deployment.Parking.TargetRegion
		return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: detail, RetryAfter: time.Second}
	}))
	writablePrefixes := []string{console.PeerPathPrefix, console.APIPathPrefix + "drain", archive.RefillPath, archive.PathPrefix, config.MembershipPath}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions}, request.Method) ||
			slices.ContainsFunc(writablePrefixes, func(prefix string) bool { return strings.HasPrefix(request.URL.Path, prefix) }) {
			handler.ServeHTTP(writer, request)
		} else {
			refuse.ServeHTTP(writer, request)
		}
	})
}

func (process *Server) hasNotedParkedRegions() (hasNoted bool) {
	process.IngestHost.Call(func(clock.Instant) { hasNoted = process.Machines.Ingest.GetRecordingStore().HasNotedParkedRegions() })
	return hasNoted
}
