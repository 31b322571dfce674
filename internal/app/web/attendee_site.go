package web

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/pagepeer/rewindcommand"
	"example.com/meshrelay/internal/attendee/rewind"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// viewerRoles may watch the meeting.
var viewerRoles = []auth.Role{auth.Attendee, auth.Producer, auth.Captioner}

// AttendeeState is what the attendee page shows about its agent.
type AttendeeState struct {
	// Token is the token with which the agent has joined, or empty while it is idle.
	Token string
	// View is nil until a server has sent the meeting's state.
	View *control.View
	// Refusal is why the servers will never admit this attendee, or empty.
	Refusal string
	// Interruption is why the agent receives nothing at present, or empty.
	Interruption           string
	PeerBytes, ServerBytes uint64
	UploadLimit            config.UploadLimit
	Language               media.Language
	Rewind                 rewind.Status
}

// AttendeeAgent is the program behind the attendee page. Its methods are safe for concurrent use.
type AttendeeAgent interface {
	// GetDeployment returns the deployment whose meetings the agent joins.
	GetDeployment(ctx context.Context) (*config.Deployment, error)
	// GetServerTime returns the servers' calendar time, or the zero value if it is unknown.
	GetServerTime(ctx context.Context) time.Time
	// Join replaces the current meeting. regionName applies if neither the token nor the agent's
	// configuration names a region, and may be empty.
	Join(ctx context.Context, token, regionName string) error
	// StartSpeaker returns the origin of a speaker agent for token. regionName is as for Join.
	StartSpeaker(ctx context.Context, token, regionName string) (origin string, err error)
	// HoldMeeting keeps the agent in its meeting until release is called. Each open page holds it.
	HoldMeeting() (release func())
	GetState() AttendeeState
	SetUploadLimit(limit config.UploadLimit)
	// SetLanguage selects the interpreter for the current meeting.
	SetLanguage(language media.Language)
	ApplyRewindCommand(command rewindcommand.Command)
}

type agentEvent struct {
	Interruption string             `json:"interruption"`
	UploadLimit  config.UploadLimit `json:"upload_limit"`
	Language     media.Language     `json:"language"`
	// PeerShare is the share of the recently received bytes that came from other attendees.
	PeerShare float64 `json:"peer_share"`
	// Rewind is nil unless it is available. WHEP viewers prevent it, since they share the playout and must stay live.
	Rewind *rewind.Status `json:"rewind,omitempty"`
}

type attendeeSite struct {
	agent  AttendeeAgent
	player *AgentPlayer

	choiceMutex sync.Mutex
	// choiceTimeMs is the Unix time at which the user selected the upload limit in effect, or -1 if they have selected none.
	choiceTimeMs int64
}

// currentChoiceTimeMs is the time of every choice since the agent's start, which follows all stored ones whatever the clock did.
const currentChoiceTimeMs = math.MaxInt64

// NewAttendeeSite returns the handler of the attendee agent's loopback address. player is the Player of
// the agent's machine.
func NewAttendeeSite(agent AttendeeAgent, webRTC *gateway.Gateway, player *AgentPlayer) http.Handler {
	site := &attendeeSite{agent: agent, player: player, choiceTimeMs: -1}
	mux := newAgentMux(site.getDeployment)
	mux.HandleFunc("GET /{$}", site.servePage)
	mux.Handle("GET /api/meeting", httpapi.HandlerFunc(site.serveMeeting))
	mux.Handle("GET /api/ping", httpapi.NoContentHandler)
	mux.Handle("POST /api/join", httpapi.HandlerFunc(site.serveJoin))
	mux.Handle("GET /speak", ServePage("attendee.html", nil))
	mux.Handle("POST /api/speak", httpapi.HandlerFunc(site.serveSpeak))
	mux.Handle("POST /api/sharing", httpapi.HandlerFunc(site.serveSharing))
	mux.Handle("POST /api/language", httpapi.HandlerFunc(site.serveLanguage))
	mux.Handle("POST /api/rewind", httpapi.HandlerFunc(site.serveRewind))
	mux.Handle("GET /api/traffic", httpapi.HandlerFunc(site.serveTraffic))
	mux.Handle("GET /api/events", httpapi.HandlerFunc(site.serveEvents))
	mux.Handle("GET /api/frames", httpapi.HandlerFunc(site.serveFrames))
	webRTC.MountEgress(mux, "/whep", site.authorizeViewer)
	return admitHostedSpeakerPage(restrictToLocalPages(mux))
}

// servePage lets the page contact the servers, from which it plays if this agent fails. Without a deployment, the page
// shows the error of its first request.
func (site *attendeeSite) servePage(writer http.ResponseWriter, request *http.Request) {
	var serverURLs []string
	if current, err := site.agent.GetDeployment(request.Context()); err == nil {
		serverURLs = current.GetServerURLs()
	}
	ServePage("attendee.html", serverURLs).ServeHTTP(writer, request)
}

func newUnavailableProblem(err error) error {
	return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: err.Error(), RetryAfter: time.Second}
}

func (site *attendeeSite) getDeployment(ctx context.Context) (*config.Deployment, error) {
	current, err := site.agent.GetDeployment(ctx)
	if err != nil {
		return nil, newUnavailableProblem(err)
	}
	return current, nil
}

func (site *attendeeSite) authenticateRequest(request *http.Request) (*config.Deployment, auth.Claims, error) {
	current, err := site.getDeployment(request.Context())
	if err != nil {
		return nil, auth.Claims{}, err
	}
	claims, err := authenticateForMeeting(request, current, site.agent.GetServerTime(request.Context()), viewerRoles...)
	return current, claims, err
}

// getJoinedState returns the agent's state if the agent has joined with the request's token.
func (site *attendeeSite) getJoinedState(request *http.Request) (AttendeeState, error) {
	state := site.agent.GetState()
	switch {
	case state.Token == "":
		return state, &httpapi.Problem{Status: http.StatusConflict, Detail: "the agent has not joined a meeting", RetryAfter: time.Second}
	case state.Token != httpapi.GetBearerToken(request):
		return state, httpapi.NewProblem(http.StatusConflict, "another meeting link has been opened on this computer")
	case state.Refusal != "" && (state.View == nil || state.View.Phase != control.Ended):
		return state, httpapi.NewProblem(http.StatusForbidden, "%s", state.Refusal)
	}
	return state, nil
}

func (site *attendeeSite) authorizeJoined(request *http.Request) error {
	if _, _, err := site.authenticateRequest(request); err != nil {
		return err
	}
	_, err := site.getJoinedState(request)
	return err
}

func (site *attendeeSite) serveMeeting(writer http.ResponseWriter, request *http.Request) error {
	current, claims, err := site.authenticateRequest(request)
	if err != nil {
		return err
	}
	response := newMeetingResponse(current, claims, site.agent.GetServerTime(request.Context()))
	response.IsAgent, response.Region = true, claims.Region
	httpapi.WriteJSON(writer, response)
	return nil
}

func (site *attendeeSite) serveJoin(writer http.ResponseWriter, request *http.Request) error {
	if _, _, err := site.authenticateRequest(request); err != nil {
		return err
	}
	var body struct {
		Region string `json:"region"`
		// IsReconnect keeps an older page from taking the agent back from a newer link.
		IsReconnect bool `json:"is_reconnect"`
		// UploadLimit is the user's choice, or nil. It applies before the agent joins.
		UploadLimit *config.UploadLimit `json:"upload_limit"`
		// StoredUploadLimit is an earlier choice in the page's browser, or nil. StoredTimeMs is its Unix time, or 0 if that is unknown.
		StoredUploadLimit *config.UploadLimit `json:"stored_upload_limit"`
		StoredTimeMs      int64               `json:"stored_time_ms"`
	}
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	token, joinedToken := httpapi.GetBearerToken(request), site.agent.GetState().Token
	switch {
	case body.IsReconnect && joinedToken != "" && joinedToken != token:
	case body.UploadLimit != nil:
		site.chooseUploadLimit(*body.UploadLimit, currentChoiceTimeMs)
	case body.StoredUploadLimit != nil:
		site.chooseUploadLimit(*body.StoredUploadLimit, body.StoredTimeMs)
	}
	if joinedToken == "" || (joinedToken != token && !body.IsReconnect) {
		site.player.CloseViewers()
		if err := site.agent.Join(request.Context(), token, body.Region); err != nil {
			return newUnavailableProblem(err)
		}
	}
	if _, err := site.getJoinedState(request); err != nil {
		return err
	}
	httpapi.WriteJSON(writer, struct{}{})
	return nil
}

// chooseUploadLimit applies limit, which the user selected at timeMs, unless a later choice is in effect.
func (site *attendeeSite) chooseUploadLimit(limit config.UploadLimit, timeMs int64) {
	site.choiceMutex.Lock()
	defer site.choiceMutex.Unlock()
	if timeMs > site.choiceTimeMs || timeMs == currentChoiceTimeMs {
		site.choiceTimeMs = timeMs
		site.agent.SetUploadLimit(limit)
	}
}

func (site *attendeeSite) serveSpeak(writer http.ResponseWriter, request *http.Request) error {
	current, err := site.getDeployment(request.Context())
	if err != nil {
		return err
	}
	if _, err := authenticateForMeeting(request, current, site.agent.GetServerTime(request.Context()), auth.Speaker); err != nil {
		return err
	}
	var body struct {
		Region string `json:"region"`
	}
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	origin, err := site.agent.StartSpeaker(request.Context(), httpapi.GetBearerToken(request), body.Region)
	if err != nil {
		return newUnavailableProblem(err)
	}
	httpapi.WriteJSON(writer, map[string]string{"origin": origin})
	return nil
}

func (site *attendeeSite) serveSharing(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeJoined(request); err != nil {
		return err
	}
	var body struct {
		UploadLimit config.UploadLimit `json:"upload_limit"`
	}
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	site.chooseUploadLimit(body.UploadLimit, currentChoiceTimeMs)
	httpapi.WriteJSON(writer, body)
	return nil
}

func (site *attendeeSite) serveLanguage(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeJoined(request); err != nil {
		return err
	}
	var body struct {
		Language media.Language `json:"language"`
	}
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	site.agent.SetLanguage(body.Language)
	httpapi.WriteJSON(writer, body)
	return nil
}

func (site *attendeeSite) serveRewind(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeJoined(request); err != nil {
		return err
	}
	var command rewindcommand.Command
	if err := httpapi.ReadJSON(writer, request, &command); err != nil {
		return err
	}
	if site.player.HasViewers() {
		return httpapi.NewProblem(http.StatusConflict, "the agent has a WHEP viewer, expected only pages for a rewind")
	}
	site.agent.ApplyRewindCommand(command)
	httpapi.WriteJSON(writer, struct{}{})
	return nil
}

func (site *attendeeSite) serveTraffic(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeJoined(request); err != nil {
		return err
	}
	state := site.agent.GetState()
	httpapi.WriteJSON(writer, map[string]uint64{"peer_bytes": state.PeerBytes, "server_bytes": state.ServerBytes})
	return nil
}

func (site *attendeeSite) serveEvents(writer http.ResponseWriter, request *http.Request) error {
	if err := site.authorizeJoined(request); err != nil {
		return err
	}
	defer site.agent.HoldMeeting()()
	var meter peerShareMeter
	text := textStream{feed: &site.player.TextFeed}
	return httpapi.StreamSignaledState(writer, request, agentStateInterval, text.getSignal, func() (any, error) {
		state, err := site.getJoinedState(request)
		peerShare := meter.updateShare(time.Now(), &state)
		agent := &agentEvent{Interruption: state.Interruption, UploadLimit: state.UploadLimit, Language: state.Language, PeerShare: peerShare}
		if state.Rewind.IsAvailable && !site.player.HasViewers() {
			agent.Rewind = &state.Rewind
		}
		return viewerEvent{View: state.View, Text: text.getUpdates(nil), Agent: agent}, err
	})
}

func (site *attendeeSite) serveFrames(writer http.ResponseWriter, request *http.Request) error {
	// The subprotocol is the only header of a WebSocket request that a page can set.
	token := request.Header.Get("Sec-WebSocket-Protocol")
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+token)
	if err := site.authorizeJoined(request); err != nil {
		return err
	}
	// After an error, Accept has written the response.
	if socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{token}}); err == nil {
		defer site.agent.HoldMeeting()()
		site.player.pages.ServePage(request.Context(), socket)
	}
	return nil
}

func (site *attendeeSite) authorizeViewer(request *http.Request) (gateway.SubscribeFunc, error) {
	return func(viewer *gateway.Viewer) (gateway.Subscription, error) {
		defer site.agent.ApplyRewindCommand(rewindcommand.Command{IsLive: true})
		return site.player.AddViewer(viewer).AddCleanup(site.agent.HoldMeeting()), nil
	}, site.authorizeJoined(request)
}
