package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/studio"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

// saveTimeout bounds how long a stopping speaker waits for its last acknowledgments.
const saveTimeout = 3 * time.Second

// minStopDuration lets a stopping speaker tell each server in several pings that it has no source.
const minStopDuration = 150 * time.Millisecond

// SpeakerOptions connects a speaker to its source. The callbacks run in the machine's context; see speaker.Config.
type SpeakerOptions struct {
	// DataDirectory is the root of the spools. Empty selects a directory in the user's profile.
	DataDirectory     string
	RequestKeyFrame   func(now clock.Instant, kind media.Kind)
	RestartRepetition func(kind media.Kind)
	Observer          speaker.Observer
	Player            media.Player
	// ListenWHIP, if valid, is where StartSpeakerAgent also serves WHIP to other machines, with WHIPCertificate
	// if that names files. Media uses the next port, as the one ICE candidate: ffmpeg tries only the first.
	ListenWHIP      netip.AddrPort
	WHIPCertificate config.TLS
	// StudioAddresses are where StartSpeakerAgent accepts RTMP and SRT.
	StudioAddresses studio.Addresses
	// isIdle is true for a speaker whose source connects later, and can take the link back from another program.
	isIdle           bool
	thumbnailPlayers []media.Player
	// hostURL is the origin of the attendee agent that runs this speaker, or empty.
	hostURL string
}

// Speaker is a running speaker machine. Its methods are safe for concurrent use outside the machine's context.
type Speaker struct {
	Host *native.Host
	// Machine may be called only through Host.Post or Host.Call.
	Machine        *speaker.Speaker
	spoolDirectory string
	canTakeOver    bool
	logger         *slog.Logger
	watch          *deploymentWatch
	stopWatching   func()
	lossMarker     lossMarker
	lossError      error
	// stopMarking ends maintainLossMarker.
	stopMarking func()
	// hasEarlierLoss is true if an earlier start has left lossMarker, which then stays.
	hasEarlierLoss bool
}

// StartSpeaker opens the spool and starts to connect. The caller calls Stop.
func StartSpeaker(participant *Participant, options SpeakerOptions, logger *slog.Logger) (*Speaker, error) {
	if role := participant.Claims.Role; !role.CanPublish() {
		return nil, fmt.Errorf("token's role is %v, expected %v", role, auth.Speaker)
	}
	spoolDirectory, err := getSpoolDirectory(participant, options.DataDirectory)
	if err != nil {
		return nil, err
	}
	adoptEarlierSpools(participant, spoolDirectory, logger)
	watch := newDeploymentWatch(participant)
	host, err := participant.openHost(spoolDirectory, watch.current.Load, logger)
	if err != nil {
		return nil, err
	}
	lossMarker := newLossMarker(spoolDirectory, options.DataDirectory)
	hasEarlierLoss := lossMarker.hasFile()
	machine := speaker.New(native.ReadClock(), host.GetEnvironment(), speaker.Config{
		Deployment: &participant.Deployment.Deployment, Region: participant.Region, Token: participant.Token, Settings: participant.Deployment.Settings,
		RequestKeyFrame: options.RequestKeyFrame, RestartRepetition: options.RestartRepetition, Observer: options.Observer, Player: options.Player, IsIdle: options.isIdle,
		ThumbnailPlayers: options.thumbnailPlayers, HasEarlierLoss: hasEarlierLoss,
	})
	host.Start(machine)
	logger.Info("speaker started", "meeting", participant.Deployment.Meeting, "region", participant.getRegionName(), "speaker", participant.Claims.Speaker, "spool_directory", spoolDirectory)
	agent := &Speaker{Host: host, Machine: machine, spoolDirectory: spoolDirectory, canTakeOver: options.isIdle, logger: logger}
	agent.watch, agent.lossMarker, agent.hasEarlierLoss = watch, lossMarker, hasEarlierLoss
	if hasEarlierLoss {
		logger.Warn("an earlier start lost unsaved media that the spool could not store, so the recording can lack it", "spool_directory", spoolDirectory)
	}
	agent.stopMarking = startTask(context.Background(), agent.maintainLossMarker)
	watch.followSpeaker(machine)
	agent.stopWatching = watch.startWatching(host, logger)
	return agent, nil
}

func getSpoolDirectory(participant *Participant, root string) (string, error) {
	name := participant.Deployment.GetSpoolName(participant.Claims.Speaker)
	if root == "" {
		return selectDefaultSpoolDirectory(name)
	}
	directory := filepath.Join(root, name)
	if err := durable.CreateDirectory(directory, 0o700); err != nil && !native.IsDiskFull(err) {
		return "", fmt.Errorf("open data directory %s: %w", directory, err)
	}
	return directory, nil
}

// PublishFrame calls the machine's PublishFrame. frame.CaptureTime is on the clock of native.ReadClock.
func (agent *Speaker) PublishFrame(frame media.Frame) error {
	err := speaker.ErrNotConnected
	agent.Host.Call(func(now clock.Instant) { err = agent.Machine.PublishFrame(now, frame) })
	return err
}

// GetStatus returns the machine's state, or the zero value after Stop.
func (agent *Speaker) GetStatus() (status speaker.Status) {
	agent.Host.Call(func(now clock.Instant) { status = agent.Machine.GetStatus(now) })
	return status
}

// WaitForEnd returns nil when ctx ends, or an error when the speaker is refused, or superseded for good.
func (agent *Speaker) WaitForEnd(ctx context.Context) error {
	previous := speaker.Connecting
	return pollUntilError(ctx, func() error {
		status := agent.GetStatus()
		switch {
		case status.State == speaker.Refused:
			return errors.New("the servers refused the speaker: " + status.RefusalReason)
		case status.State == speaker.Superseded && !agent.canTakeOver:
			return speaker.ErrSuperseded
		case status.State != previous:
			agent.logger.Info("speaker state changed", "state", status.State, "server_count", status.ConnectedServerCount)
			previous = status.State
		}
		return nil
	})
}

// airStateTimeout bounds the wait of Stop for a server to learn that the speaker has no further on-air media.
const airStateTimeout = time.Second

// Stop waits up to saveTimeout until all chunks are saved, and then stops the machine. The source must have stopped.
func (agent *Speaker) Stop() {
	agent.Host.Call(func(now clock.Instant) { agent.Machine.SetSourceConnected(now, false) })
	pingsSent := time.After(minStopDuration)
	waitUntil(saveTimeout, func() bool { return agent.GetStatus().Recording.UnsavedBytes == 0 })
	waitUntil(airStateTimeout, func() bool { return !agent.GetStatus().Recording.IsAirStatePending })
	<-pingsSent
	agent.stopMarking()
	status := agent.GetStatus()
	switch recording := status.Recording; {
	case recording.MaxUnwrittenBytes > 0:
		agent.logger.Error("part of the recording is not saved, and is lost because it was not written to the spool; a start with the same link sends only what the spool has",
			"unsaved_bytes", recording.UnsavedBytes, "max_lost_bytes", recording.MaxUnwrittenBytes, "disk_error", recording.DiskError)
	case recording.UnsavedBytes > 0:
		agent.logger.Warn("part of the recording is not saved; start the speaker again with the same link to send it, or with a new one if that has expired",
			"unsaved_bytes", recording.UnsavedBytes, "spool_directory", agent.spoolDirectory)
	}
	if status.Recording.MaxUnwrittenBytes > 0 || status.Recording.HasOverflowed {
		agent.lossError = errMediaLost
	}
	if err := agent.setLossMarker(status.Recording.HasUnwrittenOnAirMedia || status.Recording.HasOverflowed); err != nil {
		agent.logger.Warn("the next start cannot report the loss", "error", err)
	}
	agent.logger.Info("speaker stopped", "saved_chunk_count", status.Recording.SavedChunkCount, "retransmitted_chunk_count", status.RetransmittedChunkCount,
		"limited_frame_count", status.LimitedFrameCount, "key_frame_request_count", status.KeyFrameRequestCounts[media.MainVideo],
		"malformed_message_count", status.MalformedMessageCount+status.Recording.MalformedMessageCount)
	agent.stopWatching()
	agent.Host.Close()
}
