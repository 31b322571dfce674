package studio

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
)

const (
	audioTicksPerSecond = 48_000
	// minReportedDelay is the least delay of the encoder or of a transcoder that the log names, at most once in reportInterval.
	minReportedDelay, reportInterval = 2 * time.Second, time.Minute
	// minVideoBacklog exceeds what a decoder holds back to reorder pictures.
	minVideoBacklog = maxReorderDelay
	// minSparseInterval is the distance of two pictures from which one that a demuxer holds until the next would be too late to play.
	minSparseInterval = 250 * time.Millisecond
)

// framePublisher passes the transcoders' frames to the gateway, with the times at which their content entered the agent. The
// previous publisher continues until the first frame.
type framePublisher struct {
	publisher *gateway.LocalPublisher
	timeline  *timeline
	logger    *slog.Logger
	readClock func() clock.Instant
	// endStream is called once the session has ended.
	endStream func()

	mutex              sync.Mutex
	hasAudio, hasVideo bool
	// pictureTime is the media time of the last picture.
	pictureTime time.Duration
	// pictureDelay is its lateness if it was sparse. It then plays when it leaves the transcoder, and does not delay the audio.
	pictureDelay   time.Duration
	nextReportTime clock.Instant
	// delays is accessed only in calls of the receiver, which the gateway serializes.
	delays [trackCount]steadyDelay
}

func (output *framePublisher) publishFrame(frame outputFrame) {
	for output.timeline.getStartHold(output.readClock()) > 0 {
		time.Sleep(rtpinput.TimeoutInterval)
	}
	output.mutex.Lock()
	defer output.mutex.Unlock()
	output.publisher.CallReceiver(func(now clock.Instant, receiver *rtpinput.Receiver) error {
		return output.passFrame(now, receiver, frame)
	})
	if output.publisher.IsClosed() {
		output.endStream()
	}
}

func (output *framePublisher) passFrame(now clock.Instant, receiver *rtpinput.Receiver, frame outputFrame) error {
	kind, tickCount := videoTrack, convertToTicks(frame.mediaTime)
	if frame.pid == audioPID {
		kind, tickCount = audioTrack, tickCount*audioTicksPerSecond/convertToTicks(time.Second)
	} else {
		output.pictureTime = frame.mediaTime
	}
	if err := output.addTrack(receiver, frame.pid); err != nil {
		return err
	}
	output.logDelay(now, kind, frame.mediaTime)
	isVideoSparse, lateness := output.timeline.getLastInterval(videoTrack) >= minSparseInterval, now.Sub(output.timeline.getPlayoutTime(frame.mediaTime))
	if kind == videoTrack {
		output.pictureDelay = 0
	}
	if kind == videoTrack && isVideoSparse {
		output.pictureDelay = max(lateness, 0)
	} else {
		output.delays[kind].addLateness(now, lateness, output.timeline.getMuxerJitter())
	}
	hasVideoBacklog := !isVideoSparse && output.timeline.getLastTime(videoTrack)-output.pictureTime > minVideoBacklog
	return receiver.HandleDatedFrame(now, uint32(frame.pid), uint32(tickCount), frame.payload, &rtpinput.Dating{
		MediaTime:        frame.mediaTime,
		GetPlayoutTime:   func() clock.Instant { return output.timeline.getPlayoutTime(frame.mediaTime) },
		PictureDelay:     output.pictureDelay,
		ReplacedTime:     output.getReplacedTime(),
		IsVideoSparse:    isVideoSparse,
		GetInitialQueue:  output.timeline.getInitialQueue,
		LiveDelay:        output.getSteadyDelay(),
		GetSourceSpan:    func() (earliest, latest clock.Instant) { return output.timeline.getSourceSpan(frame.mediaTime) },
		HasVideoBacklog:  hasVideoBacklog,
		PendingVideoTime: output.getPendingVideoTime(hasVideoBacklog),
	})
}

// getReplacedTime returns 0 unless a later picture than the last converted one has arrived.
func (output *framePublisher) getReplacedTime() clock.Instant {
	const timestampResolution = 2 * time.Millisecond
	if output.pictureTime == 0 || output.timeline.getNewestPictureTime()-output.pictureTime < timestampResolution {
		return 0
	}
	earliest, _ := output.timeline.getSourceSpan(output.pictureTime)
	return earliest
}

// getPendingVideoTime returns 0 unless the transcoder has pictures that it will output without further input. After a pause of the
// video, the few that a demuxer or a decoder holds do not count.
func (output *framePublisher) getPendingVideoTime(hasVideoBacklog bool) clock.Instant {
	videoTime := output.timeline.getLastTime(videoTrack)
	isArriving := videoTime != 0 && output.timeline.getLastTime(audioTrack)-videoTime <= minVideoBacklog
	switch {
	case isArriving && output.pictureTime == 0:
		return 1 // The earliest time.
	case isArriving || hasVideoBacklog:
		return output.getReplacedTime()
	}
	return 0
}

func (output *framePublisher) getSteadyDelay() time.Duration {
	return max(output.delays[audioTrack].delay, output.delays[videoTrack].delay)
}

func (output *framePublisher) addTrack(receiver *rtpinput.Receiver, pid uint16) error {
	if pid == audioPID && !output.hasAudio {
		output.hasAudio = true
		receiver.AddAudioTrack(audioPID, 0)
	} else if pid != audioPID && !output.hasVideo {
		output.hasVideo = true
		return errors.Join(receiver.AddVideoTrack(mainPID), receiver.AddVideoTrack(thumbnailPID))
	}
	return nil
}

func (output *framePublisher) logDelay(now clock.Instant, kind trackKind, mediaTime time.Duration) {
	earliest, latest := output.timeline.getSourceSpan(mediaTime)
	switch span, backlog := latest.Sub(earliest), output.timeline.getLastTime(kind)-mediaTime; {
	case now < output.nextReportTime || max(span, backlog-output.timeline.getLastInterval(kind)) < minReportedDelay:
		return
	case span >= minReportedDelay:
		output.logger.Warn("the encoder is behind the clock, so that much of its media is withheld beside each command: if this lasts, reduce its bit rate and reconnect it",
			"delay", span.Round(time.Second/10))
	default:
		output.logger.Warn("the conversion is behind the encoder, so only the recording gets its frames: if this lasts, reduce the encoder's resolution or close other programs",
			"delay", backlog.Round(time.Second/10))
	}
	output.nextReportTime = now.Add(reportInterval)
}
