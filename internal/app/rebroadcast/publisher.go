package rebroadcast

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
)

const (
	// startMargin is the time in which the transcoder yields its first key frame and the speaker gets an epoch.
	startMargin = 700 * time.Millisecond
	// maxFrameLag is the lateness from which a frame is dropped, with those that depend on it. The rest of the playout delay is the mesh's.
	maxFrameLag = 200 * time.Millisecond
	// maxTranscoderLag is the lateness at which this server is too slow, or was paused. A new publisher seeks instead of catching up.
	maxTranscoderLag = 3 * time.Second
	// trackQueueLength is how many frames of each track are converted ahead, which is over 2 s.
	trackQueueLength = 128
)

// publisher publishes a replay from the present position on.
type publisher struct {
	// origin is the result of getOrigin.
	origin time.Time
	cancel context.CancelFunc
	task   sync.WaitGroup
	// err is set before isDone.
	err    error
	isDone atomic.Bool
}

func startPublisher(ctx context.Context, config *Config, meeting control.MeetingState, files replay.Files, origin time.Time) *publisher {
	ctx, cancel := context.WithCancel(ctx)
	started := &publisher{origin: origin, cancel: cancel}
	started.task.Go(func() {
		defer started.isDone.Store(true)
		if err := publishReplay(ctx, config, meeting, files, origin); ctx.Err() == nil {
			started.err = err
		}
	})
	return started
}

func (running *publisher) stopAndWait() {
	running.cancel()
	running.task.Wait()
}

// publishReplay returns when ctx ends or publishing fails. The speaker stays after the last frame, so that no other server repeats the end.
func publishReplay(ctx context.Context, config *Config, meeting control.MeetingState, files replay.Files, origin time.Time) error {
	ffmpegPath, err := FindTranscoder(ctx)
	if err != nil {
		return err
	}
	captions, err := readCaptions(files.Captions)
	if err != nil {
		return err
	}
	position := max(time.Since(origin)+startMargin, 0).Truncate(time.Millisecond)
	schedule := playback{ffmpegPath: ffmpegPath, position: position, startTime: native.ReadClock().Add(time.Until(origin) + position), isOver: position >= files.Duration}
	config.Logger.Info("this server publishes the rebroadcast", "source", meeting.Rebroadcast.Source, "position", position)
	defer config.RemoveSpools()
	tasks, ctx := errgroup.WithContext(ctx)
	for _, source := range listSources(files) {
		source.claims.Meeting, source.claims.Name = meeting.Name, control.TruncateText(meeting.Title, auth.MaxNameBytes)
		source.claims.Region, source.claims.Expiry = config.Deployment.Regions[config.ID.Region].Name, auth.NoExpiry
		tasks.Go(func() error { return schedule.publishSource(ctx, config, source) })
	}
	tasks.Go(func() error {
		publishCaptions(ctx, config, captions, origin)
		return nil
	})
	return tasks.Wait()
}

// playback is what the sources of a publisher share.
type playback struct {
	ffmpegPath string
	// The frames at position are captured at startTime. isOver is true if the replay has none.
	position  time.Duration
	startTime clock.Instant
	isOver    bool
}

// publishSource runs the speaker of source until ctx ends or it fails. The refusal of a language, which a producer can remove, is no failure.
func (schedule playback) publishSource(ctx context.Context, config *Config, source source) error {
	agent, err := config.StartSpeaker(source.claims)
	if err != nil {
		return err
	}
	defer agent.Stop()
	tasks, ctx := errgroup.WithContext(ctx)
	var queues [media.KindCount]chan convertedFrame
	for kind := range queues {
		queues[kind] = make(chan convertedFrame, trackQueueLength)
		tasks.Go(func() error { return publishTrack(ctx, queues[kind], schedule.startTime, agent) })
	}
	tasks.Go(func() error {
		if err := agent.WaitForEnd(ctx); !source.isLanguage() || errors.Is(err, speaker.ErrSuperseded) {
			return err
		}
		return nil
	})
	if !schedule.isOver {
		tasks.Go(func() error {
			return convertFile(ctx, schedule.ffmpegPath, source, schedule.position, config.Settings, func(frame convertedFrame) error {
				select {
				case queues[frame.Kind] <- frame:
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		})
	}
	return tasks.Wait()
}

// publishTrack passes each frame of queue to agent at startTime plus its offset, until ctx ends.
func publishTrack(ctx context.Context, queue <-chan convertedFrame, startTime clock.Instant, agent Speaker) error {
	for isDecodable := false; ; {
		var frame convertedFrame
		select {
		case frame = <-queue:
		case <-ctx.Done():
			return nil
		}
		frame.CaptureTime = startTime.Add(frame.offset)
		if !timeutil.SleepUnlessDone(ctx, frame.CaptureTime.Sub(native.ReadClock())) {
			return nil
		}
		lag := native.ReadClock().Sub(frame.CaptureTime)
		if lag > maxTranscoderLag {
			return fmt.Errorf("%v is %v behind the clock, expected at most %v: the server was paused or lacks processor time", frame.Kind, lag.Round(time.Millisecond), maxTranscoderLag)
		}
		if isDecodable = (isDecodable || frame.IsKey) && lag <= maxFrameLag; isDecodable {
			_ = agent.PublishFrame(frame.Frame) // WaitForEnd reports a refusal, and the speaker's status counts a limited frame.
		}
	}
}
