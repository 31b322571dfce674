package web

import (
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
)

func (site *serverSite) mountReplayPage(mux *http.ServeMux) {
	mux.Handle("GET /replay", ServePage("replay.html", site.Deployment.GetServerURLs(), site.Deployment.EmbedOrigins...))
	mux.Handle("OPTIONS /api/replay", httpapi.NoContentHandler)
	mux.Handle("GET /api/replay", httpapi.AllowCrossOrigin(httpapi.HandlerFunc(site.serveReplay)))
}

// serveReplay is serveMeeting for a meeting with a replay, which need not be the current one.
func (site *serverSite) serveReplay(writer http.ResponseWriter, request *http.Request) error {
	claims, title, err := site.AuthenticateReplayViewer(request)
	if err != nil {
		return err
	}
	response := newMeetingResponse(site.Deployment, claims, time.Now())
	response.Name, response.Branding = title, site.describeBranding(claims.Meeting, false)
	response.Region, _ = site.findRegionName(request, claims) // The token's region can have been removed since.
	httpapi.WriteJSON(writer, response)
	return nil
}
