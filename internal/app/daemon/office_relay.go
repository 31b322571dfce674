package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// relayRefreshInterval is how often a relay looks for new settings while no meeting is live.
const relayRefreshInterval = time.Minute

// regionProbeInterval is how often a relay that supplies nobody looks for a nearer region.
const regionProbeInterval = 10 * time.Second

var errRelayRefused = errors.New("the servers refused the relay")

// officeRelay keeps one machine without a player in the meeting or rehearsal that the servers run.
type officeRelay struct {
	agent   config.Agent
	source  *deploymentSource
	token   string
	lanRate int64
	logger  *slog.Logger
	// current is nil until the first join.
	current *Attendee
	// refusedMeeting is the last meeting that the relay's region refused, until the relay joins it. A server that still
	// publishes it may have missed the start of the next.
	refusedMeeting string
	servers        relayServerFile
	// retiredServers is from the last stored deployment.
	retiredServers []string
	// nextProbeTime is the earliest time of the next call of leaveDistantRegion that probes.
	nextProbeTime time.Time
}

// RunOfficeRelay supplies this machine's office with every meeting until ctx ends or the servers refuse credential, a link or
// token with the role auth.Relay. It outlasts any outage of the servers. lanRate is attendee.Config.LANRate.
func RunOfficeRelay(ctx context.Context, agent config.Agent, credential string, lanRate int64, logger *slog.Logger) error {
	const expected = "expected a link from `meshrelay token --role relay`"
	if credential == "" {
		return errors.New("the argument and MESHRELAY_LINK are empty, " + expected)
	}
	source, token, err := newDeploymentSource(agent, credential)
	if err != nil {
		return err
	}
	claims, err := auth.ReadClaims(token)
	if err != nil {
		return err
	}
	if claims.Role != auth.Relay {
		return fmt.Errorf("the link's role is %v, %s", claims.Role, expected)
	}
	agent.UploadLimit = 0 // That of a shared agent.yaml is for laptops.
	relay := &officeRelay{agent: agent, source: source, token: token, lanRate: lanRate, logger: logger}
	relay.servers = newRelayServerFile(token)
	storedURLs, err := relay.servers.loadURLs()
	if err != nil {
		logger.Warn("relay cannot read its list of servers", "error", err)
	}
	source.clock.setServerURLs(storedURLs)
	defer relay.stopMachine()
	return relay.followMeetings(ctx)
}

func (relay *officeRelay) followMeetings(ctx context.Context) error {
	var retryTime, refreshTime time.Time
	var joined *Attendee
	var learned *config.Deployment
	return pollUntilError(ctx, func() error {
		var status AttendeeStatus
		if relay.leaveDistantRegion(ctx); relay.current != nil {
			status = relay.current.GetStatus()
			if latest := relay.current.watch.current.Load(); latest != learned && latest != relay.current.Participant.Deployment {
				learned = latest
				relay.storeServers(latest)
			}
		}
		isJoined := status.State == attendee.Joined && !status.AreServersSilent
		if status.State == attendee.Refused {
			relay.refusedMeeting = relay.current.Participant.Deployment.Meeting
		}
		if isJoined && relay.current != joined {
			if joined = relay.current; joined.Participant.Deployment.Meeting == relay.refusedMeeting {
				relay.refusedMeeting = ""
			}
			relay.logger.Info("relay joined", "meeting", joined.Participant.Deployment.Meeting, "uses_fallback", status.IsStream)
		}
		if time.Now().Before(retryTime) || isJoined && time.Now().Before(refreshTime) {
			return nil
		}
		if refreshTime = time.Now().Add(relayRefreshInterval); isJoined && status.View.Phase == control.Live {
			relay.logger.Info("relay status", "status", status)
			return nil
		}
		err := relay.joinCurrentMeeting(ctx)
		retryTime = time.Now().Add(minRejoinDelay/2 + rand.N(minRejoinDelay))
		if errors.Is(err, errRelayRefused) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			relay.logger.Warn("relay cannot join, and tries again", "error", err)
		}
		return nil
	})
}

// leaveDistantRegion stops a machine that supplies nobody if a probe selected its region, and now selects another. The office's
// region can have been down at that time.
func (relay *officeRelay) leaveDistantRegion(ctx context.Context) {
	if relay.current == nil || time.Now().Before(relay.nextProbeTime) {
		return
	}
	participant, status := relay.current.Participant, relay.current.GetStatus()
	if participant.Claims.Region != "" || participant.Agent.Region != "" || status.State != attendee.Joined || status.AreServersSilent || status.ConsumerCount > 0 {
		return
	}
	defer func() { relay.nextProbeTime = time.Now().Add(regionProbeInterval) }()
	// A relay on its fallback region is joined too. The outage of its own region makes no other one nearer.
	if !participant.canProbeOwnRegion(ctx) {
		return
	}
	if name, err := participant.findRegionName(ctx); err == nil && name != participant.getRegionName() {
		relay.logger.Info("relay supplies nobody, and another region is nearer", "region", participant.getRegionName(), "nearer_region", name)
		relay.stopMachine()
	}
}

// joinCurrentMeeting replaces the machine unless it is that of the servers' meeting and settings.
func (relay *officeRelay) joinCurrentMeeting(ctx context.Context) error {
	published, err := relay.source.fetchPreferredDeployment(ctx, func(answer *config.Deployment) bool {
		return answer.Meeting != relay.refusedMeeting && auth.IsSignedByAny(suite.Standard{}, answer.GetTokenKeys(), relay.token)
	})
	if err != nil {
		return err
	}
	admission, err := relay.requestAdmission(ctx, published)
	if err != nil {
		return err
	}
	relay.storeServers(published)
	next := Participant{
		Agent: relay.agent, Deployment: published, Token: auth.SelectMeeting(relay.token, published.Meeting),
		HTTPClient: relay.source.client, source: relay.source, lanRate: relay.lanRate,
	}
	if admission.Token != "" {
		next.Deployment, next.Token, next.source = admission.DeriveDeployment(published), admission.Token, nil
	}
	if current := relay.current; current != nil && current.GetStatus().State != attendee.Refused &&
		current.Participant.Deployment.Meeting == next.Deployment.Meeting && reflect.DeepEqual(current.Participant.Deployment.Settings, published.Settings) {
		return nil
	}
	participant, err := newParticipant(ctx, next)
	if err != nil {
		return err
	}
	relay.stopMachine()
	relay.nextProbeTime = time.Now().Add(regionProbeInterval)
	relay.current, err = StartAttendee(participant, relay.logger)
	return err
}

// storeServers stores the URLs of fetched, unless it is outdated: a retired server that still runs publishes its old deployment for ever.
func (relay *officeRelay) storeServers(fetched *config.Deployment) {
	if fetched.ListsAnyServer(relay.retiredServers) {
		return
	}
	relay.retiredServers = fetched.RetiredServers
	if err := relay.servers.storeURLs(fetched.GetServerURLs()); err != nil {
		relay.logger.Warn("relay cannot store its list of servers, so a restart needs the link's server", "error", err)
	}
}

// requestAdmission checks the token with any server. The result has a token only during a rehearsal.
func (relay *officeRelay) requestAdmission(ctx context.Context, published *config.Deployment) (console.Admission, error) {
	defer relay.source.client.CloseIdleConnections()
	serverURLs := shuffleCopy(published.GetServerURLs())
	// A refusal ends the relay, and a whole region can have missed a new key, so it takes a majority.
	admission, err := console.RequestAdmission(ctx, relay.source.client, serverURLs, len(serverURLs)/2+1, relay.token, console.AgentIdentity{Subject: auth.Relay.String()})
	if errors.Is(err, console.ErrAdmissionRefused) {
		return admission, fmt.Errorf("%w: %w", errRelayRefused, err)
	}
	return admission, err
}

func (relay *officeRelay) stopMachine() {
	if relay.current != nil {
		relay.current.Stop()
		relay.current = nil
	}
}
