package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// rehearsalPollInterval costs each of 18 servers 37 requests a second for 40,000 idle agents.
const rehearsalPollInterval = time.Minute

// rehearsalRefusalQuorum bounds the requests of each poll with an invalid token. A wrong refusal costs only that poll.
const rehearsalRefusalQuorum = 2

var errRehearsalOver = errors.New("the rehearsal is over")

// startRehearsalPolling joins rehearsals while the agent is idle, until stop is called.
func (agent *AttendeeAgent) startRehearsalPolling(ctx context.Context) (stop func()) {
	if agent.agent.RehearsalToken == "" || agent.options.Link != "" {
		return func() {}
	}
	hostName, _ := os.Hostname() // The name only labels the laptop in the report.
	identity := console.AgentIdentity{Name: control.TruncateText(hostName, auth.MaxNameBytes)}
	identity.Subject = identity.Name + "-" + strings.ToLower(rand.Text()[:6]) // Host names repeat.
	interval := cmp.Or(agent.options.RehearsalPollInterval, rehearsalPollInterval)
	return startTask(ctx, func(ctx context.Context) {
		for delay := time.Duration(0); timeutil.SleepUnlessDone(ctx, delay); delay = interval*7/8 + mathrand.N(interval/4) {
			if agent.GetAttendee() != nil {
				continue
			}
			if err := agent.attendRehearsal(ctx, identity); err != nil {
				agent.logger.Debug("check for a rehearsal failed", "error", err)
			}
		}
	})
}

func (agent *AttendeeAgent) requestAdmission(ctx context.Context, identity console.AgentIdentity) (admission console.Admission, err error) {
	defer agent.source.client.CloseIdleConnections()
	token := strings.TrimSpace(agent.agent.RehearsalToken)
	if link, err := config.ParseLink(token); err == nil {
		token = link.Token
	}
	// A server that is down, starts or takes no part in the rehearsal fails the request, and so excludes nobody.
	requestFrom := func(serverURLs []string) (console.Admission, error) {
		admission, err := console.RequestAdmission(ctx, agent.source.client, shuffleCopy(serverURLs), rehearsalRefusalQuorum, token, identity)
		if errors.Is(err, console.ErrAdmissionRefused) {
			agent.logger.Debug("the rehearsal token was refused", "error", err)
			return admission, nil
		}
		return admission, err
	}
	if len(agent.agent.Servers) > 0 {
		if admission, err = requestFrom(agent.agent.Servers); err == nil {
			return admission, nil
		}
	}
	current, fetchErr := agent.GetDeployment(ctx)
	if fetchErr != nil {
		return admission, fetchErr
	}
	others := slices.DeleteFunc(current.GetServerURLs(), func(serverURL string) bool { return slices.Contains(agent.agent.Servers, serverURL) })
	if len(others) == 0 {
		return admission, err
	}
	return requestFrom(others)
}

// attendRehearsal returns at once if no rehearsal runs, and otherwise when it ends for this agent.
func (agent *AttendeeAgent) attendRehearsal(ctx context.Context, identity console.AgentIdentity) error {
	admission, err := agent.requestAdmission(ctx, identity)
	if err != nil || admission.Token == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(admission.RemainingSeconds*float64(time.Second)))
	defer cancel()
	base, err := agent.GetDeployment(ctx)
	if err != nil {
		return err
	}
	participant, err := newParticipant(ctx, Participant{
		Agent: agent.agent, Deployment: admission.DeriveDeployment(base), Token: admission.Token, HTTPClient: agent.source.client, WrapNetwork: agent.options.WrapNetwork,
	})
	if err != nil {
		return err
	}
	machine, err := agent.joinRehearsal(participant)
	if machine == nil {
		return err
	}
	_ = pollUntilError(ctx, func() error { // The only error is errRehearsalOver.
		agent.joinMutex.Lock()
		defer agent.joinMutex.Unlock()
		if agent.rehearsal == nil || machine.GetStatus().State == attendee.Refused {
			return errRehearsalOver
		}
		return nil
	})
	agent.joinMutex.Lock()
	defer agent.joinMutex.Unlock()
	agent.leaveRehearsal()
	return nil
}

// joinRehearsal starts a machine without a player. It returns nil if the agent has joined a meeting.
func (agent *AttendeeAgent) joinRehearsal(participant *Participant) (_ *Attendee, err error) {
	agent.joinMutex.Lock()
	defer agent.joinMutex.Unlock()
	if agent.GetAttendee() != nil {
		return nil, nil
	}
	participant.Agent.UploadLimit = agent.GetState().UploadLimit
	agent.rehearsal, err = StartAttendee(participant, agent.logger.With("is_rehearsal", true))
	return agent.rehearsal, err
}

// leaveRehearsal needs joinMutex.
func (agent *AttendeeAgent) leaveRehearsal() {
	if agent.rehearsal != nil {
		agent.rehearsal.Stop()
		agent.rehearsal = nil
	}
}
