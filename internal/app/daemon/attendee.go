package daemon

import (
	"context"
	"log/slog"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/driver/pionchannel"
	"example.com/meshrelay/internal/protocol/media"
)

// leaveTimeout exceeds the time in which a leaving attendee hands over its neighbors.
const leaveTimeout = 2 * time.Second

// Attendee is a running attendee machine. Its methods are safe for concurrent use outside the machine's context.
type Attendee struct {
	Participant  *Participant
	host         *native.Host
	channels     *pionchannel.Driver
	machine      *attendee.Attendee
	player       countingPlayer
	logger       *slog.Logger
	stopWatching func()
	watch        *deploymentWatch
}

// AttendeeStatus is the machine's status and what it has handed to the players.
type AttendeeStatus struct {
	attendee.Status
	// PlayedFrameCounts and SkippedChunkCounts are indexed by media.Kind.
	PlayedFrameCounts, SkippedChunkCounts [media.KindCount]int64
	// StalledAudioCount is the number of skipped audio chunks that had arrived in time, and expired while this process did not run.
	StalledAudioCount int64
}

// LogValue implements slog.LogValuer.
func (status AttendeeStatus) LogValue() slog.Value {
	return slog.GroupValue(
		slog.String("state", status.State.String()), slog.Bool("uses_fallback", status.IsStream), slog.Int("hop_count", status.HopCount),
		slog.Int("consumer_count", status.ConsumerCount),
		slog.Int64("peer_bytes", status.BytesFromPeers), slog.Int64("server_bytes", status.BytesFromServers), slog.Int64("uploaded_bytes", status.UploadedBytes),
		slog.Int64("audio_frames", status.PlayedFrameCounts[media.Audio]), slog.Int64("skipped_audio_chunks", status.SkippedChunkCounts[media.Audio]),
		slog.Int64("stalled_audio_chunks", status.StalledAudioCount),
		slog.Int64("main_frames", status.PlayedFrameCounts[media.MainVideo]), slog.Int64("thumbnail_frames", status.PlayedFrameCounts[media.ThumbnailVideo]),
	)
}

// StartAttendee starts to join, and hands the playout to each of players. The caller calls Stop.
func StartAttendee(participant *Participant, logger *slog.Logger, players ...media.Player) (*Attendee, error) {
	watch, isRegionLost := newDeploymentWatch(participant), participant.wasRegionLostAtStart(context.Background())
	host, err := participant.openHost("", watch.current.Load, logger)
	if err != nil {
		return nil, err
	}
	agent := &Attendee{Participant: participant, host: host, watch: watch, player: countingPlayer{players: players}, logger: logger}
	env := host.GetEnvironment()
	if participant.WrapNetwork != nil {
		env.Network = participant.WrapNetwork(env)
	}
	agent.channels = pionchannel.New(host, participant.Agent.ListenUDP.Addr())
	agent.machine = attendee.New(native.ReadClock(), env, attendee.Config{
		Deployment: &participant.Deployment.Deployment, Region: participant.Region, Token: participant.Token,
		Settings: participant.Deployment.Settings, Player: &agent.player, UploadLimit: int64(participant.Agent.UploadLimit),
		DataChannels: agent.channels, LANRate: participant.lanRate, IsRegionLost: isRegionLost, CheckServer: agent.checkServer,
	})
	agent.channels.Events = agent.machine
	host.Start(agent.machine)
	watch.interval, watch.isDue, watch.apply = statusInterval, agent.machine.TakeDeploymentRequest, agent.machine.SetDeployment
	watch.checkRegion = agent.checkRegionLoss
	agent.stopWatching = watch.startWatching(host, logger)
	logger.Info("attendee started", "meeting", participant.Deployment.Meeting, "region", participant.getRegionName())
	return agent, nil
}

func (agent *Attendee) checkRegionLoss(ctx context.Context) {
	status := agent.GetStatus()
	if status.State == attendee.Connecting && (status.IsStream && agent.Participant.isRegionHosted(ctx) || agent.Participant.isRegionLost(ctx)) {
		agent.host.Call(agent.machine.HandleRegionLoss)
	}
}

// GetStatus returns the current state, or the zero value after Stop.
func (agent *Attendee) GetStatus() (status AttendeeStatus) {
	agent.host.Call(func(now clock.Instant) {
		status = AttendeeStatus{Status: agent.machine.GetStatus(now), PlayedFrameCounts: agent.player.frameCounts, SkippedChunkCounts: agent.player.skipCounts}
		status.StalledAudioCount = agent.player.stalledAudioCount
	})
	return status
}

// SetUploadLimit changes the ceiling on the upload to other attendees.
func (agent *Attendee) SetUploadLimit(limit config.UploadLimit) {
	agent.host.Call(func(now clock.Instant) { agent.machine.SetUploadLimit(now, int64(limit)) })
}

// Stop sends a Goodbye, supplies the downstream neighbors until they have moved, and closes the socket.
func (agent *Attendee) Stop() {
	agent.stopWatching()
	if !agent.host.Call(agent.machine.Leave) {
		return
	}
	waitUntil(leaveTimeout, func() bool {
		hasLeft := true
		agent.host.Call(func(clock.Instant) { hasLeft = agent.machine.HasLeft() })
		return hasLeft
	})
	agent.logger.Info("attendee stopped", "status", agent.GetStatus())
	agent.host.Close()
	agent.channels.Close()
}
