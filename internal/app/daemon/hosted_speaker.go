package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/speaker"
)

// defaultSpeakerIdleTimeout lets a speaker reload the page or restart an encoder.
const defaultSpeakerIdleTimeout = time.Minute

var errSpeakerIdle = errors.New("the speaker is idle")

// hostedSpeaker is the speaker agent that an attendee agent runs for a speaker's link, so that a speaker
// with a managed laptop needs no command. It stops once it is unused and has nothing left to save.
type hostedSpeaker struct {
	idleTimeout time.Duration
	logger      *slog.Logger

	mutex    sync.Mutex
	isClosed bool
	// claims are those of agent.
	claims auth.Claims
	agent  *SpeakerAgent
	// isRunning turns false before agent begins to stop.
	isRunning atomic.Bool
	// stopAgent returns once agent has stopped. It is nil before the first start.
	stopAgent func()
}

// getNextPort keeps port 0, which selects a free one.
func getNextPort(address netip.AddrPort) netip.AddrPort {
	if address.Port() == 0 {
		return address
	}
	return netip.AddrPortFrom(address.Addr(), address.Port()+1)
}

func hasEnded(status speaker.Status) bool {
	return status.State == speaker.Refused || status.State == speaker.Superseded
}

// startAgent returns the URL of participant's speaker agent, which replaces that of another speaker, meeting or region.
func (hosted *hostedSpeaker) startAgent(ctx context.Context, participant *Participant, options SpeakerOptions) (string, error) {
	hosted.mutex.Lock()
	defer hosted.mutex.Unlock()
	if hosted.isClosed {
		return "", errAgentStopping
	}
	if hosted.stopAgent != nil {
		running, next := hosted.claims, participant.Claims
		isSame := running.Subject == next.Subject && running.Speaker == next.Speaker && running.Meeting == next.Meeting && running.Region == next.Region
		if hosted.isRunning.Load() && isSame && !hasEnded(hosted.agent.GetStatus()) {
			return hosted.agent.URL, nil
		}
		if err := hosted.checkReplacement(participant); err != nil {
			return "", err
		}
		hosted.stopAgent()
	}
	participant.Agent.ListenHTTP, participant.Agent.ListenUDP = getNextPort(participant.Agent.ListenHTTP), getNextPort(participant.Agent.ListenUDP)
	agent, err := StartSpeakerAgent(ctx, participant, options, hosted.logger)
	if err != nil {
		return "", err
	}
	hosted.claims, hosted.agent = participant.Claims, agent
	hosted.isRunning.Store(true)
	hosted.stopAgent = startTask(ctx, func(ctx context.Context) {
		hosted.waitUntilIdle(ctx, agent)
		hosted.isRunning.Store(false)
		agent.Stop()
	})
	return agent.URL, nil
}

// checkReplacement returns an error while another person than next uses the agent, or the agent is saving that person's media.
func (hosted *hostedSpeaker) checkReplacement(next *Participant) error {
	switch status := hosted.agent.GetStatus(); {
	case !hosted.isRunning.Load() || hosted.claims.Subject == next.Claims.Subject || status.State == speaker.Refused:
	case hosted.agent.pages.IsInUse():
		return errors.New("another speaker's page or encoder is open on this computer; close it")
	case status.Recording.UnsavedBytes > 0 && status.Recording.CanSave():
		return errors.New("this computer is still saving the previous speaker's recording")
	}
	return nil
}

func (hosted *hostedSpeaker) waitUntilIdle(ctx context.Context, agent *SpeakerAgent) {
	lastUseTime := time.Now()
	_ = pollUntilError(ctx, func() error { // The only error is errSpeakerIdle.
		if status := agent.GetStatus(); agent.pages.IsInUse() || status.Recording.UnsavedBytes > 0 && !hasEnded(status) {
			lastUseTime = time.Now()
		} else if time.Since(lastUseTime) >= hosted.idleTimeout {
			return errSpeakerIdle
		}
		return nil
	})
}

func (hosted *hostedSpeaker) closeAgent() {
	hosted.mutex.Lock()
	defer hosted.mutex.Unlock()
	if hosted.isClosed = true; hosted.stopAgent != nil {
		hosted.stopAgent()
	}
}
