package console

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// PagePath is the URL path of the console.
	PagePath = "/console"
	// APIPathPrefix starts every endpoint that takes a producer's, a moderator's or an operator's token.
	APIPathPrefix = "/api/console/"
	// controlInterval is how often an open console looks for a change of the meeting's state.
	controlInterval = 200 * time.Millisecond
)

// endpoint handles a request whose token has been authorized.
type endpoint func(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error

// arrivalTimeKey is the context key of the time.Time at which an endpoint got its request.
type arrivalTimeKey struct{}

// Mount adds the pages and the API. A page of any server may call any other server, which lets it fail over.
func (console *Console) Mount(mux *http.ServeMux) {
	serverURLs := console.Deployment.GetServerURLs()
	mux.Handle("GET "+PagePath, web.ServePage("console.html", serverURLs))
	mux.Handle("GET /report", web.ServePage("report.html", serverURLs))
	mux.Handle("OPTIONS "+APIPathPrefix, httpapi.NoContentHandler)
	readers := []auth.Role{auth.Producer, auth.Operator}
	team := []auth.Role{auth.Producer, auth.Moderator, auth.Operator}
	for _, route := range []struct {
		method, path string
		roles        []auth.Role
		handle       endpoint
	}{
		{http.MethodGet, "session", team, console.serveSession},
		{http.MethodGet, "phase/events", team, console.streamState(controlInterval, console.getPhaseState)},
		{http.MethodGet, "control/events", readers, console.streamState(controlInterval, console.getControlState)},
		{http.MethodGet, "statistics/events", readers, console.streamState(liveInterval, func() (any, error) { return console.getLiveState() })},
		{http.MethodGet, "statistics", readers, console.serveStatistics},
		{http.MethodGet, "timeline", readers, console.serveTimeline},
		{http.MethodGet, "participants", readers, console.serveParticipants},
		{http.MethodPost, "actions", readers, console.submitCommand},
		{http.MethodGet, "actions/{id}", readers, console.serveOutcome},
		{http.MethodGet, "reports", readers, console.serveReportList},
		{http.MethodGet, "report", readers, console.serveReport},
		{http.MethodGet, "report/{file}", readers, console.serveReportFile},
		{http.MethodPost, "rehearsal", readers, console.startRehearsal},
		{http.MethodDelete, "rehearsal", readers, console.stopRehearsal},
		{http.MethodPatch, "meetings/{name}/branding", readers, console.changeBranding},
		{http.MethodPost, "cues", []auth.Role{auth.Producer}, console.sendCue},
		{http.MethodPost, "drain", []auth.Role{auth.Operator}, console.startDrain},
		{http.MethodPost, "erasure", []auth.Role{auth.Operator}, console.erasePerson},
	} {
		console.mountEndpoint(mux, route.method, route.path, route.roles, route.handle)
	}
	console.mountMeetingRoutes(mux)
	console.mountReplayRoutes(mux)
	console.mountLossRoute(mux)
	console.mountParkingRoutes(mux)
	console.mountInterpreterRoutes(mux)
	mux.Handle("POST /api/rehearsal/join", httpapi.HandlerFunc(console.admitAgent))
	statusProcedure.mountHandler(console, mux)
	headersProcedure.mountHandler(console, mux)
	partProcedure.mountHandler(console, mux)
	copyProcedure.mountHandler(console, mux)
	choicesProcedure.mountHandler(console, mux)
	erasureProcedure.mountHandler(console, mux)
	cueProcedure.mountHandler(console, mux)
	textProcedure.mountHandler(console, mux)
	searchProcedure.mountHandler(console, mux)
	conflictProcedure.mountHandler(console, mux)
	switchProcedure.mountHandler(console, mux)
	abortProcedure.mountHandler(console, mux)
	takeoverProcedure.mountHandler(console, mux)
}

func (console *Console) mountEndpoint(mux *http.ServeMux, method, path string, roles []auth.Role, handle endpoint) {
	mux.Handle(method+" "+APIPathPrefix+path, httpapi.AllowCrossOrigin(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		request = request.WithContext(context.WithValue(request.Context(), arrivalTimeKey{}, time.Now()))
		claims, err := httpapi.Authenticate(request, console.Deployment.GetTokenKeys(), roles...)
		if err == nil {
			err = httpapi.DelayRequest(request, console.Server.IsResuming)
		}
		if err == nil {
			err = console.checkAccess(claims)
		}
		if err != nil {
			return err
		}
		return handle(writer, request, claims)
	})))
}

// getMeetingControl returns the state of the meeting, never that of a rehearsal. It is nil while the server starts.
func (console *Console) getMeetingControl() *control.Snapshot {
	if console.Rehearsal != nil {
		return console.MeetingControl
	}
	return console.Server.GetIngestStatus().Control
}

// checkAccess refuses an expired or revoked token, and a producer or moderator of another meeting.
func (console *Console) checkAccess(claims auth.Claims) error {
	switch {
	case !time.Now().Before(claims.Expiry):
		return httpapi.NewProblem(http.StatusUnauthorized, "%v", auth.ErrExpired)
	case claims.Role == auth.Operator:
		return httpapi.CheckRevocation(claims, console.getMeetingControl())
	}
	err := httpapi.CheckScheduledMeeting(claims, console.period.Meeting, console.getMeetingControl)
	return cmp.Or(httpapi.AddAlternativeServers(err, console.ListAlternativeServerURLs), httpapi.CheckRevocation(claims, console.getMeetingControl()))
}

// streamState returns an event stream that ends when the token expires or its subject is removed.
func (console *Console) streamState(interval time.Duration, getState func() (any, error)) endpoint {
	return func(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
		return httpapi.StreamState(writer, request, interval, func() (any, error) {
			if err := console.checkAccess(claims); err != nil {
				return nil, err
			}
			return getState()
		})
	}
}

func (console *Console) serveSession(writer http.ResponseWriter, _ *http.Request, claims auth.Claims) error {
	snapshot := console.getMeetingControl()
	if snapshot == nil {
		return httpapi.ErrUnavailable
	}
	meeting, _ := snapshot.Schedule.FindMeeting(console.period.Meeting)
	httpapi.WriteJSON(writer, map[string]any{
		"meeting": console.period.Meeting, "title": console.GetTitle(meeting), "subject": claims.Subject, "role": claims.Role, "cap_share": console.Deployment.Settings.Egress.Cap,
		"server_urls": console.Deployment.GetServerURLs(), "region_names": console.Deployment.GetRegionNames(),
		"reasons": statistics.GetReasons(), "max_banner_bytes": control.MaxBannerBytes, "connectivity": console.getConnectivity(),
		"rebroadcast_source": snapshot.Rebroadcast.Source, "link_meeting": claims.Meeting,
		"expires_in_ms": httpapi.GetRemainingMs(claims.Expiry, time.Now()), "server_time_ms": time.Now().UnixMilli(),
	})
	return nil
}

func (console *Console) serveStatistics(writer http.ResponseWriter, _ *http.Request, _ auth.Claims) error {
	state, err := console.getLiveState()
	if err == nil {
		httpapi.WriteJSON(writer, state)
	}
	return err
}
