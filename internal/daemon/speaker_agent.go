package daemon

import (
	"context"
	"log/slog"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/gateway"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/transport"
	"example.com/meshrelay/internal/web"
)

// SpeakerAgent is a speaker whose source is the speaker page or a WHIP encoder.
type SpeakerAgent struct {
	*Speaker
	// URL is the origin of the page and of the WHIP endpoint.
	URL string
	// Ingest is the WHIP endpoint.
	Ingest *gateway.Ingest
	site   *agentSite
}

// StartSpeakerAgent starts a speaker and serves its page on participant.Agent.ListenHTTP. It sets
// options.RequestKeyFrame and options.Player. The caller calls Stop.
func StartSpeakerAgent(ctx context.Context, participant *Participant, options SpeakerOptions, logger *slog.Logger) (*SpeakerAgent, error) {
	site, err := openAgentSite(ctx, participant.Agent.ListenHTTP, logger)
	if err != nil {
		return nil, err
	}
	agent, monitor := &SpeakerAgent{URL: site.getURL(), site: site}, &gateway.Fanout{}
	pages := web.NewSpeakerSite(web.SpeakerSiteConfig{
		Deployment: participant.Deployment, Speaker: participant.Claims.Speaker, Gateway: site.gateway, Monitor: monitor, ReadClock: transport.ReadClock,
		// The status tells the page why frames are dropped.
		PublishFrame: func(frame media.Frame) { _ = agent.PublishFrame(frame) },
		GetStatus:    func() speaker.Status { return agent.GetStatus() },
	})
	agent.Ingest = pages.Ingest
	options.Player = monitor
	options.RequestKeyFrame = func(_ clock.Instant, kind media.Kind) { pages.Ingest.RequestKeyFrame(kind) }
	if agent.Speaker, err = StartSpeaker(participant, options, logger); err != nil {
		site.closeSite()
		return nil, err
	}
	site.startServing(pages)
	return agent, nil
}

// Stop ends the publisher's session, and then stops the speaker.
func (agent *SpeakerAgent) Stop() {
	agent.site.closeSite()
	agent.Speaker.Stop()
}
