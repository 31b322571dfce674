package web

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/pagepeer/bundle"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/subnet"
)

// serverStateInterval is how often a direct viewer's event stream looks for a change.
const serverStateInterval = 500 * time.Millisecond

// eventOverheadBytes covers an event's other fields, and the headers of HTTP/2, TLS and TCP.
const eventOverheadBytes = 200

// ServerSiteConfig is the input of MountServerSite. Its functions are safe for concurrent use.
type ServerSiteConfig struct {
	Deployment *config.Deployment
	// GetSubnets returns the subnet map in effect, which may be nil.
	GetSubnets func() *subnet.Map
	Gateway    *gateway.Gateway
	// FindGuestSigner may be nil.
	FindGuestSigner auth.GuestSignerLookup
	// HasSignIn makes the page offer sign-in to those without a valid link.
	HasSignIn bool
	// LinkURL is the base of the links that this server gives out.
	LinkURL string
	// DescribeBranding may be nil, and must be cheap.
	DescribeBranding func(meeting string) branding.Description
	// ServerOnlyDirectory stores who has selected "Sharing: off, servers only". It is created when needed.
	ServerOnlyDirectory string
	// GetControl returns the meeting's state, or nil while the server starts or drains. It must be cheap.
	GetControl func() *control.Snapshot
	// IsIsolated reports whether the server may lack commands and media that other servers have. It must be cheap.
	IsIsolated func() bool
	// IsRegionLost returns pageconfig.Config.IsRegionLost for the index region. It may be nil.
	IsRegionLost func(region int) bool
	// IsAdmitting reports whether the cells accept sessions. It may be nil, and must be cheap.
	IsAdmitting func() bool
	// DebitAdmissionCheck charges an answer to the attendee with subject to the egress budget. It may be nil.
	DebitAdmissionCheck func(subject string)
	// IsDelayingHandshakes reports whether WebSockets wait for the egress budget. It may be nil, and must be cheap.
	IsDelayingHandshakes func() bool
	// IsResuming is the argument of httpapi.DelayRequest. It must be cheap.
	IsResuming func() bool
	// HasJustResumed is true while a new request can have waited in a socket during a pause. It must be cheap.
	HasJustResumed func() bool
	// ListAlternativeServerURLs is the argument of httpapi.AddAlternativeServers. It must be cheap.
	ListAlternativeServerURLs func() []string
	// GetRegions returns the regions of Deployment, with the keys that pages should use now.
	GetRegions func() []deployment.Region
	// GetTitle returns the title that replaces that of Deployment, or "".
	GetTitle func() string
	// AddViewer admits a direct viewer within the egress budget, or returns an *httpapi.Problem.
	AddViewer func(claims auth.Claims, address netip.Addr, viewer *gateway.Viewer) (gateway.Subscription, error)
	// Text, unless it is nil, is sent to direct viewers while ReserveTextBytes debits the egress budget.
	Text             *TextFeed
	ReserveTextBytes func(byteCount int) bool
	// AuthenticateReplayViewer refuses a request that may not watch the replay of its token's meeting, whose title it returns.
	AuthenticateReplayViewer func(request *http.Request) (claims auth.Claims, title string, err error)
	// AddPage, unless it is nil, counts a page that follows the meeting as present until release is called.
	AddPage func(claims auth.Claims, site string) (release func())
}

type serverSite struct {
	ServerSiteConfig
	eventStreams, viewers subjectLimit
	serverOnly            serverOnlyStore
}

// MountServerSite adds the page that meeting links open, and the endpoints of direct viewers. A page of
// any server may call any other server.
func MountServerSite(mux *http.ServeMux, siteConfig ServerSiteConfig) {
	site := &serverSite{ServerSiteConfig: siteConfig, serverOnly: serverOnlyStore{siteConfig.ServerOnlyDirectory}}
	MountAssets(mux)
	bundle.Mount(mux)
	mountResendWorker(mux)
	mountLinkWorker(mux, site.Deployment.GetServerURLs())
	mux.Handle("GET /{$}", ServePage("attendee.html", site.Deployment.GetServerURLs(), site.Deployment.EmbedOrigins...))
	mux.Handle("GET /interpreter", ServePage("interpreter.html", site.Deployment.GetServerURLs()))
	mux.Handle("GET /speaker", ServePage("speaker.html", site.Deployment.GetServerURLs()))
	mux.Handle("GET "+config.RehearsalPagePath, ServePage("rehearsal.html", site.Deployment.GetServerURLs()))
	mux.Handle("OPTIONS /api/meeting", httpapi.NoContentHandler)
	mux.Handle("GET /api/meeting", httpapi.AllowCrossOrigin(httpapi.HandlerFunc(site.serveMeeting)))
	mux.Handle("OPTIONS /api/peer", httpapi.NoContentHandler)
	mux.Handle("GET /api/peer", httpapi.AllowCrossOrigin(httpapi.HandlerFunc(site.servePeer)))
	mux.HandleFunc("GET /api/options", func(writer http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(writer, map[string]any{
			"has_sign_in": site.HasSignIn, "protocol_version": session.ProtocolVersion, "page_files": ListPageFiles(), "page_origins": site.Deployment.GetPageOrigins(),
		})
	})
	mux.Handle("GET /api/ping", httpapi.NoContentHandler)
	mux.Handle("GET /api/handshakes", httpapi.AllowCrossOrigin(http.HandlerFunc(site.serveHandshakeState)))
	mux.Handle("GET "+httpapi.AdmissionPath, httpapi.AllowCrossOrigin(http.HandlerFunc(site.serveAdmission)))
	mux.Handle("POST "+httpapi.AdmissionPath, httpapi.AllowCrossOrigin(http.HandlerFunc(site.serveAdmissionCheck)))
	mux.Handle("GET /api/availability", httpapi.AllowCrossOrigin(httpapi.HandlerFunc(site.serveAvailability)))
	mux.Handle("OPTIONS /api/events", httpapi.NoContentHandler)
	mux.Handle("GET /api/events", httpapi.AllowCrossOrigin(httpapi.HandlerFunc(site.serveEvents)))
	mux.Handle("GET "+httpapi.EventProbePath, httpapi.EventProbeHandler)
	site.mountServerOnly(mux)
	site.mountReplayPage(mux)
	site.mountInvitations(mux)
	site.Gateway.MountEgress(mux, "/whep", site.authorizeViewer)
}

func getRemoteAddress(request *http.Request) netip.Addr {
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // The zero value matches no subnet.
	return remote.Addr().Unmap()
}

// authenticateRequest returns the claims of a token with one of roles in the current meeting. An operator's is for all meetings.
func (site *serverSite) authenticateRequest(request *http.Request, roles ...auth.Role) (auth.Claims, error) {
	claims, err := httpapi.Authenticate(request, site.FindGuestSigner.SelectTokenKeys(&site.Deployment.Deployment, httpapi.GetBearerToken(request)), roles...)
	if err == nil && claims.Role != auth.Operator {
		err = httpapi.AddAlternativeServers(httpapi.CheckScheduledMeeting(claims, site.Deployment.Meeting, site.GetControl), site.ListAlternativeServerURLs)
	}
	return claims, err
}

func (site *serverSite) serveMeeting(writer http.ResponseWriter, request *http.Request) error {
	claims, err := site.authenticateRequest(request, auth.Attendee, auth.Speaker, auth.Interpreter, auth.Producer, auth.Captioner, auth.Moderator, auth.Operator, auth.Relay)
	if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem && problem.Extensions["meeting_title"] != nil {
		problem.Extensions["branding"] = site.describeBranding(claims.Meeting, true) // The link is opened before its meeting.
	}
	if err != nil {
		return err
	}
	response := newMeetingResponse(site.Deployment, claims, time.Now())
	response.Name = cmp.Or(site.GetTitle(), response.Name)
	linkSubject, _ := statistics.GetLinkSubject(claims.Subject)
	response.IsServerOnly = site.serverOnly.hasSubject(claims.Subject) || site.serverOnly.hasSubject(linkSubject)
	if snapshot := site.GetControl(); snapshot != nil {
		response.HasEnded = snapshot.Phase == control.Ended
		meeting, _ := snapshot.Schedule.FindMeeting(snapshot.Meeting)
		response.HasReplay = snapshot.Schedule.HasReplay(time.Now(), meeting)
		if err := httpapi.CheckRevocation(claims, snapshot); err != nil {
			response.Refusal = err.Error()
		} else {
			response.Branding = site.describeBranding(snapshot.Meeting, snapshot.Phase == control.Waiting)
		}
		if snapshot.Phase == control.Waiting {
			response.StartTime = meeting.StartTime
		}
	}
	if response.Region, err = site.findRegionName(request, claims); err != nil {
		return err
	}
	// An attendee needs no region for the replay, and the team none for the console.
	needsRegion := claims.Role.CanPublish() || claims.Role == auth.Attendee && !response.HasEnded
	if _, err := site.Deployment.FindUnparkedRegion(response.Region); err != nil && response.Region != "" && needsRegion {
		return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: err.Error(), RetryAfter: parkedRegionRetryDelay}
	}
	if snapshot := site.GetControl(); snapshot != nil && response.Region != "" {
		if err := snapshot.Rebroadcast.CheckRegion(&claims, response.Region); err != nil {
			response.Refusal = cmp.Or(response.Refusal, err.Error())
		}
	}
	httpapi.WriteJSON(writer, response)
	return nil
}

// parkedRegionRetryDelay is the interval at which a page of a parked region asks whether that was resumed.
const parkedRegionRetryDelay = 30 * time.Second

// describeBranding omits the waiting image unless isWaiting, so that no page downloads it beside the meeting's media.
func (site *serverSite) describeBranding(meeting string, isWaiting bool) (description branding.Description) {
	if site.DescribeBranding != nil {
		description = site.DescribeBranding(meeting)
	}
	if !isWaiting {
		description.WaitingImagePath = ""
	}
	return description
}

// findRegionName returns the region that claims or the subnet map name, or "".
func (site *serverSite) findRegionName(request *http.Request, claims auth.Claims) (string, error) {
	regionName := claims.Region
	if entry, isFound := site.GetSubnets().Lookup(getRemoteAddress(request)); isFound && regionName == "" {
		regionName = entry.Region
	}
	if index, err := site.Deployment.FindRegion(regionName); err == nil {
		return site.Deployment.Regions[index].Name, nil
	} else if regionName != "" {
		return "", httpapi.NewProblem(http.StatusForbidden, "the token's %v", err)
	}
	return "", nil
}

// serveAvailability tells a page whose own server is isolated whether to move to this one.
func (site *serverSite) serveAvailability(writer http.ResponseWriter, _ *http.Request) error {
	if site.GetControl() == nil || site.IsIsolated() {
		return httpapi.NewProblem(http.StatusServiceUnavailable, "the server is starting, stopping or isolated")
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// serveAdmissionCheck answers attendee.Config.CheckServer. The token is the body, since a header would cost a page a preflight request.
// Only a valid one is debited, so that others take nothing from the media.
func (site *serverSite) serveAdmissionCheck(writer http.ResponseWriter, request *http.Request) {
	const maxTokenBytes = 8 << 10
	token, _ := io.ReadAll(io.LimitReader(request.Body, maxTokenBytes)) // A part of a token is not valid.
	keys := site.FindGuestSigner.SelectTokenKeys(&site.Deployment.Deployment, string(token))
	if claims, err := auth.VerifyToken(suite.Standard{}, keys, string(token), time.Now()); err == nil && site.DebitAdmissionCheck != nil {
		site.DebitAdmissionCheck(claims.Subject)
	}
	site.serveAdmission(writer, request)
}

// serveAdmission always succeeds. An error status would be taken for that of a reverse proxy whose server is down.
func (site *serverSite) serveAdmission(writer http.ResponseWriter, request *http.Request) {
	region, err := site.Deployment.FindRegion(request.URL.Query().Get("region"))
	httpapi.WriteJSON(writer, httpapi.Admission{
		IsAdmitting: site.IsAdmitting != nil && site.IsAdmitting(), IsRegionLost: err == nil && site.IsRegionLost != nil && site.IsRegionLost(region),
	})
}

// serveHandshakeState tells a page whether a slow WebSocket handshake is to be expected.
func (site *serverSite) serveHandshakeState(writer http.ResponseWriter, _ *http.Request) {
	if site.IsDelayingHandshakes != nil && site.IsDelayingHandshakes() {
		writer.WriteHeader(http.StatusServiceUnavailable)
	} else {
		writer.WriteHeader(http.StatusNoContent)
	}
}

// authenticateViewer also refuses a removed subject. After a pause, it first waits for the commands of that time.
func (site *serverSite) authenticateViewer(request *http.Request) (auth.Claims, error) {
	claims, err := site.authenticateRequest(request, viewerRoles...)
	if err == nil {
		err = httpapi.DelayRequest(request, site.IsResuming)
	}
	if err == nil {
		err = httpapi.CheckRevocation(claims, site.GetControl())
	}
	return claims, err
}

func (site *serverSite) serveEvents(writer http.ResponseWriter, request *http.Request) error {
	claims, err := site.authenticateViewer(request)
	if err != nil {
		return err
	}
	release, err := site.eventStreams.acquireSession(claims.Subject)
	if err != nil {
		return err
	}
	defer release()
	if site.AddPage != nil {
		entry, _ := site.GetSubnets().Lookup(getRemoteAddress(request))
		defer site.AddPage(claims, entry.Site)()
	}
	text := textStream{feed: site.Text}
	return httpapi.StreamSignaledState(writer, request, serverStateInterval, text.getSignal, func() (any, error) {
		snapshot := site.GetControl()
		if err := httpapi.CheckRevocation(claims, snapshot); err != nil {
			return nil, err
		}
		if !time.Now().Before(claims.Expiry) {
			return nil, httpapi.NewProblem(http.StatusUnauthorized, "%v", auth.ErrExpired)
		}
		view, err := control.ParseView(snapshot.GetView())
		updates := text.getUpdates(func(byteCount int) bool {
			return site.ReserveTextBytes(byteCount + len(snapshot.GetView()) + eventOverheadBytes)
		})
		return viewerEvent{View: &view, Text: updates, ProtocolVersion: session.ProtocolVersion, IsIsolated: site.IsIsolated()}, err
	})
}

func (site *serverSite) authorizeViewer(request *http.Request) (gateway.SubscribeFunc, error) {
	claims, err := site.authenticateViewer(request)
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
		expiryTimer := time.AfterFunc(time.Until(claims.Expiry), viewer.Close)
		return subscription.AddCleanup(func() {
			expiryTimer.Stop()
			release()
		}), nil
	}, err
}
