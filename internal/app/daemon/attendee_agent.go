package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/pagepeer/rewindcommand"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// releaseDelay keeps the agent in its meeting while the last page reloads.
	releaseDelay = 10 * time.Second
	// deploymentLifetime lets the requests of one page load share a fetch.
	deploymentLifetime = 5 * time.Second
	// minRejoinDelay, and as much jitter, spreads the joins of the agents that a whole region refuses.
	minRejoinDelay = 2 * time.Second
)

var errAgentStopping = errors.New("the agent is stopping")

// AttendeeOptions is the optional input of StartAttendeeAgent.
type AttendeeOptions struct {
	// Link is a link or token to join at once, and to stay joined with whether or not a page is open.
	// Without one, the agent is in a meeting only while a page is.
	Link string
	// Assignments change the settings that the servers publish.
	Assignments []string
	// Player receives the playout besides the browser.
	Player media.Player
	// RehearsalPollInterval replaces the mean time between an idle agent's checks for a rehearsal, unless it is 0.
	RehearsalPollInterval time.Duration
	// SpeakerDataDirectory is SpeakerOptions.DataDirectory for a speaker's link.
	SpeakerDataDirectory string
	// SpeakerIdleTimeout replaces the time after which an unused speaker stops, unless it is 0.
	SpeakerIdleTimeout time.Duration
	// WrapNetwork is Participant.WrapNetwork.
	WrapNetwork func(env node.Environment) node.Network
}

// AttendeeAgent is the program on an attendee's laptop: the attendee page, its WHEP endpoint, and the
// machine of the meeting that the page has joined. It implements web.AttendeeAgent.
type AttendeeAgent struct {
	// URL is the origin of the page and of the WHEP endpoint.
	URL        string
	agent      config.Agent
	options    AttendeeOptions
	source     *deploymentSource
	site       *agentSite
	sitePlayer web.AgentPlayer
	players    []media.Player
	speaker    hostedSpeaker
	logger     *slog.Logger

	// joinMutex serializes the replacement of current. It is taken before mutex.
	joinMutex sync.Mutex
	isStopped bool
	// rehearsal is the machine of a running rehearsal, or nil. It needs joinMutex.
	rehearsal   *Attendee
	stopPolling func()

	mutex sync.Mutex
	// current is nil while the agent is idle.
	current      *Attendee
	deployment   *config.Deployment
	fetchTime    time.Time
	fetchToken   string
	uploadLimit  config.UploadLimit
	holdCount    int
	releaseTimer *time.Timer
}

// StartAttendeeAgent serves the page on agentConfig.ListenHTTP, and joins options.Link. The caller calls Stop.
func StartAttendeeAgent(ctx context.Context, agentConfig config.Agent, options AttendeeOptions, logger *slog.Logger) (*AttendeeAgent, error) {
	source, token, err := newDeploymentSource(agentConfig, options.Link)
	if err != nil {
		return nil, err
	}
	site, err := openAgentSite(ctx, agentConfig.ListenHTTP, gateway.Config{}, logger)
	if err != nil {
		return nil, err
	}
	agent := &AttendeeAgent{URL: site.getURL(), agent: agentConfig, options: options, source: source, site: site, logger: logger, uploadLimit: agentConfig.UploadLimit}
	agent.players = []media.Player{&agent.sitePlayer}
	if options.Player != nil {
		agent.players = append(agent.players, options.Player)
	}
	agent.speaker.idleTimeout, agent.speaker.logger = cmp.Or(options.SpeakerIdleTimeout, defaultSpeakerIdleTimeout), logger
	agent.releaseTimer = time.AfterFunc(releaseDelay, agent.leaveUnlessHeld)
	agent.stopPolling = agent.startRehearsalPolling(ctx)
	if token != "" {
		agent.HoldMeeting()
		if err := agent.Join(ctx, token, ""); err != nil {
			agent.Stop()
			return nil, err
		}
	}
	site.startServing(passBearerToken(web.NewAttendeeSite(agent, site.gateway, &agent.sitePlayer)))
	return agent, nil
}

// Stop closes the pages and leaves the meeting. It is idempotent.
func (agent *AttendeeAgent) Stop() {
	agent.site.closeSite()
	agent.sitePlayer.CloseViewers()
	agent.stopPolling()
	agent.speaker.closeAgent()
	agent.joinMutex.Lock()
	defer agent.joinMutex.Unlock()
	agent.isStopped = true
	agent.releaseTimer.Stop()
	agent.leaveMeeting()
}

// GetAttendee returns the machine of the current meeting, or nil while the agent is idle.
func (agent *AttendeeAgent) GetAttendee() *Attendee {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	return agent.current
}

// GetStatus returns the status of the current meeting's machine, or the zero value while the agent is idle.
func (agent *AttendeeAgent) GetStatus() AttendeeStatus {
	if current := agent.GetAttendee(); current != nil {
		return current.GetStatus()
	}
	return AttendeeStatus{}
}

// WaitForEnd returns nil when ctx ends. If the agent was started with a link, it returns an error once
// the servers refuse the attendee. While only its region runs another meeting, it joins again.
func (agent *AttendeeAgent) WaitForEnd(ctx context.Context) error {
	if agent.options.Link == "" {
		<-ctx.Done()
		return nil
	}
	previous := attendee.Connecting
	return pollUntilError(ctx, func() error {
		status := agent.GetStatus()
		if status.State == attendee.Refused && status.View.Phase != control.Ended {
			if isRefusedForOtherMeeting(&status) {
				return agent.repeatJoin(ctx)
			}
			return errors.New("the servers refused the attendee: " + status.Refusal)
		}
		level := slog.LevelDebug
		if status.State != previous {
			level, previous = slog.LevelInfo, status.State
		}
		agent.logger.Log(ctx, level, "attendee status", "status", status)
		return nil
	})
}

// repeatJoin replaces a machine that a region of another meeting has refused. It fails once the deployment does not accept the token.
func (agent *AttendeeAgent) repeatJoin(ctx context.Context) error {
	refused := agent.GetAttendee()
	if refused == nil || refused.GetStatus().State != attendee.Refused {
		return nil // A page is replacing it.
	}
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(minRejoinDelay + rand.N(minRejoinDelay)):
	}
	err := agent.replaceAttendee(ctx, refused, refused.Participant.Token, refused.Participant.getRegionName())
	if err != nil && ctx.Err() == nil && refused == agent.GetAttendee() {
		return fmt.Errorf("the servers refused the attendee: %w", err)
	}
	return nil
}

// GetDeployment implements web.AttendeeAgent. It asks the servers unless it has just done so or is in a
// running meeting, so the next meeting needs no restart. It also asks for a token in ctx that its copy does not accept.
func (agent *AttendeeAgent) GetDeployment(ctx context.Context) (*config.Deployment, error) {
	status := agent.GetStatus()
	agent.mutex.Lock()
	cached, isFresh, fetchToken := agent.deployment, time.Since(agent.fetchTime) < deploymentLifetime, agent.fetchToken
	agent.mutex.Unlock()
	token, _ := ctx.Value(tokenKey{}).(string)
	isJoined := status.State == attendee.Joined && status.View.Phase != control.Ended
	if isFresh && token == fetchToken || (isFresh || isJoined) && acceptsToken(cached, token) {
		return cached, nil
	}
	fetched, err := agent.source.fetchDeployment(ctx, token)
	if err == nil {
		err = fetched.Settings.ApplyAssignments(agent.options.Assignments)
	}
	if err != nil && cached == nil {
		return nil, err
	}
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	if agent.fetchTime, agent.fetchToken = time.Now(), token; err == nil { // During an outage the earlier copy stays in use.
		agent.deployment = fetched
	}
	return agent.deployment, nil
}

// tokenKey is the context key of the token for which a deployment is needed.
type tokenKey struct{}

func passBearerToken(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), tokenKey{}, httpapi.GetBearerToken(request))))
	})
}

// GetServerTime implements web.AttendeeAgent.
func (agent *AttendeeAgent) GetServerTime(ctx context.Context) time.Time {
	return agent.source.clock.getTime(ctx)
}

func (agent *AttendeeAgent) resolveParticipant(ctx context.Context, token, regionName string) (*Participant, error) {
	current, err := agent.GetDeployment(context.WithValue(ctx, tokenKey{}, token))
	if err != nil {
		return nil, err
	}
	agentConfig := agent.agent
	agentConfig.Region = cmp.Or(agentConfig.Region, regionName)
	return newParticipant(ctx, Participant{
		Agent: agentConfig, Deployment: current, Token: token, HTTPClient: agent.source.client, clock: agent.source.clock, source: agent.source,
	})
}

// StartSpeaker implements web.AttendeeAgent.
func (agent *AttendeeAgent) StartSpeaker(ctx context.Context, token, regionName string) (string, error) {
	participant, err := agent.resolveParticipant(ctx, token, regionName)
	if err != nil {
		return "", err
	}
	return agent.speaker.startAgent(ctx, participant, SpeakerOptions{DataDirectory: agent.options.SpeakerDataDirectory, hostURL: agent.URL})
}

// Join implements web.AttendeeAgent.
func (agent *AttendeeAgent) Join(ctx context.Context, token, regionName string) error {
	return agent.replaceAttendee(ctx, nil, token, regionName)
}

// replaceAttendee joins with token. Unless expected is nil, it does so only while that is the current machine.
func (agent *AttendeeAgent) replaceAttendee(ctx context.Context, expected *Attendee, token, regionName string) error {
	defer agent.HoldMeeting()()
	participant, err := agent.resolveParticipant(ctx, token, regionName)
	if err != nil {
		return err
	}
	agent.joinMutex.Lock()
	defer agent.joinMutex.Unlock()
	if agent.isStopped {
		return errAgentStopping
	}
	if expected != nil && expected != agent.GetAttendee() {
		return nil
	}
	agent.leaveRehearsal()
	agent.leaveMeeting()
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	participant.Agent.UploadLimit, participant.WrapNetwork = agent.uploadLimit, agent.options.WrapNetwork
	agent.current, err = StartAttendee(participant, agent.logger, agent.players...)
	return err
}

// leaveMeeting needs joinMutex.
func (agent *AttendeeAgent) leaveMeeting() {
	agent.mutex.Lock()
	leaving := agent.current
	agent.current = nil
	agent.mutex.Unlock()
	if leaving != nil {
		leaving.Stop()
	}
}

func (agent *AttendeeAgent) leaveUnlessHeld() {
	agent.joinMutex.Lock()
	defer agent.joinMutex.Unlock()
	agent.mutex.Lock()
	isHeld := agent.holdCount > 0
	agent.mutex.Unlock()
	if !isHeld {
		agent.leaveMeeting()
	}
}

// HoldMeeting implements web.AttendeeAgent.
func (agent *AttendeeAgent) HoldMeeting() (release func()) {
	agent.mutex.Lock()
	defer agent.mutex.Unlock()
	agent.holdCount++
	return sync.OnceFunc(func() {
		agent.mutex.Lock()
		defer agent.mutex.Unlock()
		agent.holdCount--
		agent.releaseTimer.Reset(releaseDelay)
	})
}

// otherMeetingRefusal starts the reason for which a cell refuses a token of a meeting that it does not run.
const otherMeetingRefusal = "token is for meeting"

func isRefusedForOtherMeeting(status *AttendeeStatus) bool {
	return status.State == attendee.Refused && status.View.Phase != control.Ended && strings.HasPrefix(status.Refusal, otherMeetingRefusal)
}

// GetState implements web.AttendeeAgent.
func (agent *AttendeeAgent) GetState() web.AttendeeState {
	agent.mutex.Lock()
	current, state := agent.current, web.AttendeeState{UploadLimit: agent.uploadLimit}
	agent.mutex.Unlock()
	if current == nil {
		return state
	}
	status := current.GetStatus()
	if isRefusedForOtherMeeting(&status) {
		// The region may have missed the meeting's start. The page joins an idle agent again, while the deployment accepts its token.
		return state
	}
	if state.Token = current.Participant.Token; status.State == attendee.Refused { // One server's refusal is not final.
		state.Refusal = status.Refusal
	}
	state.Language, state.Rewind = status.Language, status.Rewind
	state.PeerBytes, state.ServerBytes = uint64(status.BytesFromPeers), uint64(status.BytesFromServers)
	if status.State == attendee.Connecting {
		state.Interruption = "no server of region " + current.Participant.getRegionName() + " has answered yet"
	} else if status.AreServersSilent {
		state.Interruption = "no server of region " + current.Participant.getRegionName() + " answers"
	}
	if status.State == attendee.Joined || status.View.Phase != control.Waiting {
		state.View = &status.View
	}
	return state
}

// SetUploadLimit implements web.AttendeeAgent. The configured limit stays the ceiling.
func (agent *AttendeeAgent) SetUploadLimit(limit config.UploadLimit) {
	if ceiling := agent.agent.UploadLimit; ceiling != 0 && (limit == 0 || limit > ceiling) {
		limit = ceiling
	}
	agent.mutex.Lock()
	current := agent.current
	agent.uploadLimit = limit
	agent.mutex.Unlock()
	if current != nil {
		current.SetUploadLimit(limit)
	}
}

// ApplyRewindCommand implements web.AttendeeAgent.
func (agent *AttendeeAgent) ApplyRewindCommand(command rewindcommand.Command) {
	if current := agent.GetAttendee(); current != nil {
		current.host.Call(func(now clock.Instant) { command.ApplyTo(now, current.machine) })
	}
}

// SetLanguage implements web.AttendeeAgent.
func (agent *AttendeeAgent) SetLanguage(language media.Language) {
	if current := agent.GetAttendee(); current != nil {
		current.host.Call(func(now clock.Instant) { current.machine.SetLanguage(now, language) })
	}
}
