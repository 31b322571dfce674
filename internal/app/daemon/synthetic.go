package daemon

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
)

// RunSyntheticSpeaker publishes pseudo-random frames at the deployment's bit rates until ctx ends.
func RunSyntheticSpeaker(ctx context.Context, participant *Participant, dataDirectory string, logger *slog.Logger) error {
	return runSyntheticSpeaker(ctx, participant, dataDirectory, nil, logger)
}

// runSyntheticSpeaker takes isTalking for synthetic.EncoderConfig.
func runSyntheticSpeaker(ctx context.Context, participant *Participant, dataDirectory string, isTalking func(time.Duration) bool, logger *slog.Logger) (err error) {
	profile := synthetic.GetDefaultProfile()
	profile.Main.Bitrate = int64(participant.Deployment.Settings.Speaker.Bitrate)
	profile.MiddleBitrate = int64(participant.Deployment.Settings.Speaker.GetMiddleBitrate())
	encoder := synthetic.NewEncoder(synthetic.EncoderConfig{Profile: profile, Speaker: participant.Claims.Speaker, IsTalking: isTalking}, 0)
	agent, err := StartSpeaker(participant, SpeakerOptions{
		DataDirectory:   dataDirectory,
		RequestKeyFrame: func(_ clock.Instant, kind media.Kind) { encoder.RequestKeyFrame(kind) },
	}, logger)
	if err != nil {
		return err
	}
	defer func() {
		agent.Stop()
		err = cmp.Or(err, agent.GetLossError())
	}()
	var source sync.WaitGroup
	defer source.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source.Go(func() { agent.PublishSyntheticFrames(ctx, encoder, agent.Machine.PublishFrame) })
	return agent.WaitForEnd(ctx)
}

// PublishSyntheticFrames runs encoder until ctx ends, and passes its frames to publish. Both run in the
// machine's context, which also delivers the key frame requests.
func (agent *Speaker) PublishSyntheticFrames(ctx context.Context, encoder *synthetic.Encoder, publish func(now clock.Instant, frame media.Frame) error) {
	origin, timer := native.ReadClock(), time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		agent.Host.Call(func(now clock.Instant) {
			// The frames are valid, so an error reports a dropped frame, which the status counts.
			_ = encoder.PublishDueFrames(now.Sub(origin), now, publish)
			timer.Reset(encoder.GetNextDueTime() - now.Sub(origin))
		})
	}
}
