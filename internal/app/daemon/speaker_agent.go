package daemon

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/studio"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

// refusalDisplayDelay exceeds the interval of a page's events.
const refusalDisplayDelay = time.Second

// SpeakerAgent is a speaker whose source is the speaker page or an encoder.
type SpeakerAgent struct {
	*Speaker
	// URL is the origin of the page and of the WHIP endpoint.
	URL string
	// Ingest is the WHIP endpoint.
	Ingest *gateway.Ingest
	// Studio is nil without SpeakerOptions.StudioAddresses.
	Studio     *studio.Server
	site       *agentSite
	pages      *web.SpeakerSite
	remoteWHIP *httpService
	// stopReporting ends reportWarnings.
	stopReporting func()
}

// StartSpeakerAgent starts a speaker and serves its page on participant.Agent.ListenHTTP. It sets
// options.RequestKeyFrame, options.RestartRepetition and options.Player. The caller calls Stop.
func StartSpeakerAgent(ctx context.Context, participant *Participant, options SpeakerOptions, logger *slog.Logger) (*SpeakerAgent, error) {
	mediaConfig := gateway.Config{ListenAddress: options.GetMediaAddress(), HasLoopbackTCP: true}
	site, err := openAgentSite(ctx, participant.Agent.ListenHTTP, mediaConfig, logger)
	if err != nil {
		return nil, err
	}
	agent, monitor := &SpeakerAgent{URL: site.getURL(), site: site}, &gateway.Fanout{}
	pages := web.NewSpeakerSite(web.SpeakerSiteConfig{
		Deployment: participant.Deployment, Speaker: participant.Claims.Speaker, Gateway: site.gateway, Monitor: monitor, ReadClock: native.ReadClock,
		GetTokenKeys:  func() []ed25519.PublicKey { return agent.watch.current.Load().GetTokenKeys() },
		GetServerTime: participant.getExpiryTime, HostURL: options.hostURL,
		// The status tells the page why frames are dropped.
		PublishFrame:   func(frame media.Frame) { _ = agent.PublishFrame(frame) },
		GetStatus:      func() speaker.Status { return agent.GetStatus() },
		HasEarlierLoss: func() bool { return agent.hasEarlierLoss },
		SetSourceConnected: func(isConnected bool) {
			agent.Host.Call(func(now clock.Instant) { agent.Machine.SetEncoderConnected(now, isConnected) })
		},
	})
	agent.Ingest, agent.pages = pages.Ingest, pages
	options.Player, options.isIdle = monitor, true
	for index := range media.MaxThumbnailCount {
		options.thumbnailPlayers = append(options.thumbnailPlayers, channelPlayer{monitor, media.GetThumbnailChannel(index)})
	}
	options.RequestKeyFrame = func(_ clock.Instant, kind media.Kind) { pages.Ingest.RequestKeyFrame(kind) }
	options.RestartRepetition = pages.Ingest.RestartRepetition
	if agent.Speaker, err = StartSpeaker(participant, options, logger); err != nil {
		site.closeSite()
		return nil, err
	}
	agent.stopReporting = startTask(ctx, agent.reportWarnings)
	site.startServing(pages)
	err = agent.serveRemoteWHIP(ctx, options, pages.RemoteHandler, logger)
	if err == nil && options.StudioAddresses != (studio.Addresses{}) {
		agent.Studio, err = studio.StartServer(ctx, studio.Config{
			Addresses: options.StudioAddresses, StreamKey: studio.DeriveStreamKey(participant.Token),
			MainBitsPerSecond: participant.Deployment.Settings.Speaker.Bitrate, Ingest: pages.Ingest, Logger: logger,
			SetUnconvertedTime: func(connectTime clock.Instant) {
				agent.Host.Call(func(clock.Instant) { agent.Machine.SetUnconvertedTime(connectTime) })
			},
		})
	}
	if err != nil {
		agent.Stop()
		return nil, err
	}
	return agent, nil
}

// channelPlayer moves every frame to one channel of its Player.
type channelPlayer struct {
	media.Player
	channel media.ChannelSet
}

func (player channelPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	moved := *frame
	moved.Channels = player.channel
	player.Player.PlayFrame(now, &moved)
}

// WaitForEnd returns nil when ctx ends, or an error once the speaker is refused and an open page has had time to show that.
func (agent *SpeakerAgent) WaitForEnd(ctx context.Context) error {
	err := agent.Speaker.WaitForEnd(ctx)
	if err != nil && agent.pages.IsInUse() {
		timeutil.SleepUnlessDone(ctx, refusalDisplayDelay)
	}
	return err
}

// reportWarnings passes the encoder's problems to the speaker, which tells the producers.
func (agent *SpeakerAgent) reportWarnings(ctx context.Context) {
	_ = pollUntilError(ctx, func() error { // It returns no error.
		warnings := agent.pages.GetSourceWarnings()
		agent.Host.Post(func(clock.Instant) { agent.Machine.SetEncoderWarnings(warnings) })
		return nil
	})
}

// GetMediaAddress returns the address of the media of ListenWHIP. It is invalid if that is.
func (options SpeakerOptions) GetMediaAddress() netip.AddrPort {
	return getNextPort(options.ListenWHIP)
}

func (agent *SpeakerAgent) serveRemoteWHIP(ctx context.Context, options SpeakerOptions, handler http.Handler, logger *slog.Logger) error {
	if !options.ListenWHIP.IsValid() {
		return nil
	}
	certificates, err := loadCertificates(options.WHIPCertificate, logger)
	if err != nil {
		return err
	}
	tlsConfig, _ := newServerTLSConfig(certificates)
	if agent.remoteWHIP, err = listenHTTP(ctx, options.ListenWHIP.String(), handler, tlsConfig, logger); err != nil {
		return err
	}
	agent.remoteWHIP.startServing(func(err error) { logger.Error("WHIP is unavailable to other machines", "error", err) })
	return nil
}

// Stop ends the publisher's session, and then stops the speaker.
func (agent *SpeakerAgent) Stop() {
	if agent.Studio != nil {
		agent.Studio.Stop()
	}
	if agent.remoteWHIP != nil {
		agent.remoteWHIP.closeService()
	}
	agent.pages.AnnounceStop()
	agent.site.closeSite()
	if !waitUntil(saveTimeout, func() bool { return agent.Ingest.GetStatus().IsDrained }) && !agent.Ingest.FlushHeldFrames() {
		agent.logger.Warn("the encoder was ahead of the clock, so its last frames are not published", "timeout", saveTimeout)
	}
	agent.stopReporting()
	received := agent.Ingest.GetStatus().Statistics
	agent.logger.Info("publishing ended", "lost_packet_count", received.LostPacketCount, "malformed_packet_count", received.MalformedPacketCount, "excess_frame_count", received.ExcessFrameCount)
	agent.Speaker.Stop()
}
