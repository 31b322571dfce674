package web

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/pagespeaker/speakerstate"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

// WHIPPath is the URL path of the WHIP endpoint.
const WHIPPath = "/whip"

// leaveTimeout bounds how long a stopping program waits for its page to leave.
const leaveTimeout = 2 * time.Second

// SpeakerSiteConfig is the input of NewSpeakerSite. Its functions are safe for concurrent use.
type SpeakerSiteConfig struct {
	Deployment *config.Deployment
	// GetTokenKeys, unless it is nil, replaces the keys of Deployment by the current ones.
	GetTokenKeys func() []ed25519.PublicKey
	// Speaker is the ID under which the agent publishes. Only this speaker's tokens are admitted.
	Speaker media.SpeakerID
	Gateway *gateway.Gateway
	// Monitor is the Player of the speaker's machine.
	Monitor      *gateway.Fanout
	PublishFrame func(frame media.Frame)
	// SetSourceConnected is that of gateway.IngestConfig.
	SetSourceConnected func(isConnected bool)
	GetStatus          func() speaker.Status
	ReadClock          func() clock.Instant
	// GetServerTime is that of AttendeeAgent.
	GetServerTime func(ctx context.Context) time.Time
	// HasEarlierLoss, unless it is nil, reports whether the previous start has lost unsaved media.
	HasEarlierLoss func() bool
	// HostURL is the origin of the attendee agent that has started this speaker, or empty.
	HostURL string
}

// SpeakerSite is the handler of the speaker agent's loopback address.
type SpeakerSite struct {
	http.Handler
	// Ingest is the WHIP endpoint.
	Ingest *gateway.Ingest
	// RemoteHandler serves WHIP and nothing else, to an encoder on any machine.
	RemoteHandler http.Handler
	config        SpeakerSiteConfig
	// pageCount is the number of open event streams.
	pageCount  atomic.Int64
	isStopping atomic.Bool
	// mutedSessionID is the string that a page has last posted to /api/microphone.
	mutedSessionID atomic.Value
}

// NewSpeakerSite returns the speaker page with its WHIP endpoint, and a WHEP endpoint that plays the
// other speakers.
func NewSpeakerSite(siteConfig SpeakerSiteConfig) *SpeakerSite {
	site := &SpeakerSite{config: siteConfig}
	mux := newAgentMux(func(context.Context) (*config.Deployment, error) { return siteConfig.Deployment, nil })
	mux.Handle("GET /{$}", ServePage("speaker.html", strings.Fields(siteConfig.HostURL)))
	mux.Handle("GET /api/meeting", httpapi.HandlerFunc(site.serveMeeting))
	mux.Handle("GET /api/state", httpapi.HandlerFunc(site.serveState))
	mux.Handle("POST /api/microphone", httpapi.HandlerFunc(site.serveMicrophone))
	mux.Handle("GET /api/events", httpapi.HandlerFunc(site.serveEvents))
	site.Ingest = siteConfig.Gateway.NewIngest(gateway.IngestConfig{
		Authorize: site.authorizeSpeaker, PublishFrame: siteConfig.PublishFrame, SetSourceConnected: siteConfig.SetSourceConnected,
		GetOnAirStart:     func() clock.Instant { return siteConfig.GetStatus().OnAirStart },
		MainBitsPerSecond: siteConfig.Deployment.Settings.Speaker.Bitrate,
	})
	remoteMux := http.NewServeMux()
	site.Ingest.Mount(mux, WHIPPath)
	site.Ingest.MountFrameSocket(mux, WHIPPath)
	site.Ingest.Mount(remoteMux, WHIPPath)
	siteConfig.Gateway.MountEgress(mux, "/whep", func(request *http.Request) (gateway.SubscribeFunc, error) {
		subscribe := func(viewer *gateway.Viewer) (gateway.Subscription, error) {
			return siteConfig.Monitor.AddViewer(viewer), nil
		}
		return subscribe, site.authorizeSpeaker(request)
	})
	site.Handler, site.RemoteHandler = restrictToLocalPages(mux), remoteMux
	if siteConfig.HostURL != "" {
		// Without an answer here, a link goes on to the attendee agent, which can start another speaker in place of this one.
		hostedMux := http.NewServeMux()
		hostedMux.Handle("/hello", http.NotFoundHandler())
		hostedMux.Handle("/", site.Handler)
		site.Handler = hostedMux
	}
	return site
}

// AnnounceStop makes the open pages leave, so that the program's next start does not put them on air. The pages of a hosted
// speaker stay joined, since a service manager restarts that.
func (site *SpeakerSite) AnnounceStop() {
	if site.config.HostURL != "" {
		return
	}
	site.isStopping.Store(true)
	for deadline := time.Now().Add(leaveTimeout); site.pageCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(agentStateInterval)
		if site.Ingest.GetStatus().SessionID == "" {
			return
		}
	}
}

// IsInUse reports whether a page is open or an encoder has a session.
func (site *SpeakerSite) IsInUse() bool {
	return site.pageCount.Load() > 0 || site.Ingest.GetStatus().SessionID != ""
}

func (site *SpeakerSite) authenticateRequest(request *http.Request) (auth.Claims, error) {
	current := *site.config.Deployment
	if site.config.GetTokenKeys != nil {
		current.TokenKeys = site.config.GetTokenKeys()
	}
	claims, err := authenticateForMeeting(request, &current, site.config.GetServerTime(request.Context()), auth.Speaker, auth.Interpreter)
	if err == nil && claims.Speaker != site.config.Speaker {
		err = httpapi.NewProblem(http.StatusForbidden, "the token is for speaker %d, expected speaker %d, with whose link this program was started", claims.Speaker, site.config.Speaker)
	}
	return claims, err
}

func (site *SpeakerSite) authorizeSpeaker(request *http.Request) error {
	_, err := site.authenticateRequest(request)
	return err
}

func (site *SpeakerSite) serveMeeting(writer http.ResponseWriter, request *http.Request) error {
	claims, err := site.authenticateRequest(request)
	if err != nil {
		return err
	}
	response := newMeetingResponse(site.config.Deployment, claims, site.config.GetServerTime(request.Context()))
	response.IsAgent, response.HostURL, response.ThumbnailCount = true, site.config.HostURL, media.MaxThumbnailCount
	response.ClockMs = time.Duration(site.config.ReadClock()).Milliseconds()
	httpapi.WriteJSON(writer, response)
	return nil
}

func (site *SpeakerSite) serveState(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeSpeaker(request); err != nil {
		return err
	}
	httpapi.WriteJSON(writer, site.buildEvent())
	return nil
}

func (site *SpeakerSite) serveMicrophone(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeSpeaker(request); err != nil {
		return err
	}
	var body struct {
		MutedSessionID string `json:"muted_session_id"`
	}
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	site.mutedSessionID.Store(body.MutedSessionID)
	httpapi.WriteJSON(writer, body)
	return nil
}

// GetSourceWarnings returns what producers are told about the page or encoder.
func (site *SpeakerSite) GetSourceWarnings() media.Warnings {
	ingest := site.Ingest.GetStatus()
	if ingest.SessionID != "" && site.mutedSessionID.Load() == ingest.SessionID {
		return ingest.WarningSet | media.MicrophoneOff
	}
	return ingest.WarningSet
}

func (site *SpeakerSite) serveEvents(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeSpeaker(request); err != nil {
		return err
	}
	site.pageCount.Add(1)
	defer func() {
		site.pageCount.Add(-1)
		go site.Ingest.CloseAbandonedSession(func() bool { return site.pageCount.Load() > 0 })
	}()
	return httpapi.StreamState(writer, request, agentStateInterval, func() (any, error) { return site.buildEvent(), nil })
}

func (site *SpeakerSite) buildEvent() speakerstate.State {
	// Frames pass from the gateway to the speaker, so in this order at least one status counts each.
	ingest, status := site.Ingest.GetStatus(), site.config.GetStatus()
	state := speakerstate.Describe(site.config.ReadClock(), &status, ingest.OldestHeldTime)
	state.SessionID, state.IsPublishing, state.IsStopping = ingest.SessionID, ingest.IsConnected || !ingest.IsDrained, site.isStopping.Load()
	if status.IsPictureWithheld {
		state.Warnings = append(state.Warnings, rtpinput.Warning{Text: "attendees see no picture, because the encoder has sent no key frame since you went on air: " +
			"set the key frame interval to 2 s and send a constant frame rate"}.GetText(ingest.IsPage))
	}
	if ingest.Refusal != "" {
		state.Warnings = append(state.Warnings, ingest.Refusal)
	}
	state.Warnings = append(state.Warnings, ingest.Warnings...)
	if site.config.HasEarlierLoss != nil && site.config.HasEarlierLoss() {
		state.MayLackMedia = true
		state.Warnings = append(state.Warnings, "this computer could not store unsaved media before the speaker's last restart, so part of it may be missing from the recording")
	}
	return state
}
