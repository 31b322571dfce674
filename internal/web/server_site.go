package web

import (
	"net/http"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/gateway"
	"example.com/meshrelay/internal/httpapi"
	"example.com/meshrelay/internal/subnet"
)

// serverStateInterval is how often a direct viewer's event stream looks for a change.
const serverStateInterval = 500 * time.Millisecond

// ServerSiteConfig is the input of MountServerSite. Its functions are safe for concurrent use.
type ServerSiteConfig struct {
	Deployment *config.Deployment
	// Subnets may be nil.
	Subnets *subnet.Map
	Gateway *gateway.Gateway
	// HasSignIn makes the page offer sign-in to those without a valid link.
	HasSignIn bool
	// GetControl returns the meeting's state, or nil while the server starts or drains. It must be cheap.
	GetControl func() *control.Snapshot
	// AddViewer admits a direct viewer within the egress budget, or returns an *httpapi.Problem.
	AddViewer func(claims auth.Claims, address netip.Addr, viewer *gateway.Viewer) (gateway.Subscription, error)
}

type serverSite struct {
	ServerSiteConfig
	eventStreams, viewers subjectLimit
}

// MountServerSite adds the page that meeting links open, and the endpoints of direct viewers. A page of
// any server may call any other server.
func MountServerSite(mux *http.ServeMux, siteConfig ServerSiteConfig) {
	site := &serverSite{ServerSiteConfig: siteConfig}
	MountAssets(mux)
	mux.Handle("GET /{$}", ServePage("attendee.html", site.Deployment.GetServerURLs()))
	mux.Handle("GET /api/meeting", httpapi.HandlerFunc(site.serveMeeting))
	mux.HandleFunc("GET /api/options", func(writer http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(writer, map[string]bool{"has_sign_in": site.HasSignIn})
	})
	mux.Handle("GET /api/ping", httpapi.NoContentHandler)
	mux.Handle("OPTIONS /api/events", httpapi.NoContentHandler)
	mux.Handle("GET /api/events", httpapi.AllowCrossOrigin(httpapi.HandlerFunc(site.serveEvents)))
	site.Gateway.MountEgress(mux, "/whep", site.authorizeViewer)
}

func getRemoteAddress(request *http.Request) netip.Addr {
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // The zero value matches no subnet.
	return remote.Addr().Unmap()
}

func (site *serverSite) serveMeeting(writer http.ResponseWriter, request *http.Request) error {
	claims, err := authenticateForMeeting(request, site.Deployment, auth.Attendee, auth.Speaker, auth.Producer, auth.Operator)
	if err != nil {
		return err
	}
	response := newMeetingResponse(site.Deployment, claims)
	regionName := claims.Region
	if entry, isFound := site.Subnets.Lookup(getRemoteAddress(request)); isFound && regionName == "" {
		regionName = entry.Region
	}
	if index, err := site.Deployment.FindRegion(regionName); err == nil {
		response.Region = site.Deployment.Regions[index].Name
	} else if regionName != "" {
		return httpapi.NewProblem(http.StatusForbidden, "the token's %v", err)
	}
	for _, region := range site.Deployment.Regions {
		entry := regionResponse{Name: region.Name}
		for _, server := range region.Servers {
			entry.ServerURLs = append(entry.ServerURLs, server.URL)
		}
		response.Regions = append(response.Regions, entry)
	}
	httpapi.WriteJSON(writer, response)
	return nil
}

func (site *serverSite) serveEvents(writer http.ResponseWriter, request *http.Request) error {
	claims, err := authenticateForMeeting(request, site.Deployment, viewerRoles...)
	if err != nil {
		return err
	}
	release, err := site.eventStreams.acquireSession(claims.Subject)
	if err != nil {
		return err
	}
	defer release()
	return httpapi.StreamState(writer, request, serverStateInterval, func() (any, error) {
		snapshot := site.GetControl()
		if err := httpapi.CheckRevocation(claims, snapshot); err != nil {
			return nil, err
		}
		view, err := control.ParseView(snapshot.GetView())
		return viewerEvent{View: &view}, err
	})
}

func (site *serverSite) authorizeViewer(request *http.Request) (gateway.SubscribeFunc, error) {
	claims, err := authenticateForMeeting(request, site.Deployment, viewerRoles...)
	if err == nil {
		err = httpapi.CheckRevocation(claims, site.GetControl())
	}
	address := getRemoteAddress(request)
	return func(viewer *gateway.Viewer) (gateway.Subscription, error) {
		release, err := site.viewers.acquireSession(claims.Subject)
		if err != nil {
			return gateway.Subscription{}, err
		}
		subscription, err := site.AddViewer(claims, address, viewer)
		if err != nil {
			release()
			return gateway.Subscription{}, err
		}
		return subscription.AddCleanup(release), nil
	}, err
}
