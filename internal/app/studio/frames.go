package studio

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	audioTicksPerSecond = 48_000
	// minReportedDelay is the least delay of the encoder or of a transcoder that the log names, at most once in reportInterval.
	minReportedDelay, reportInterval = 2 * time.Second, time.Minute
	// minVideoBacklog exceeds what a decoder holds back to reorder pictures.
	minVideoBacklog = maxReorderDelay
	// minSparseInterval is the distance of two pictures from which one that a demuxer holds until the next would be too late to play.
	minSparseInterval = 250 * time.Millisecond
	// maxHeldAudio exceeds what a transcoder holds back until further audio arrives.
	maxHeldAudio = media.MaxErrorBound
	// timestampResolution bounds the rounding of a timestamp in a transcoder.
	timestampResolution = 2 * time.Millisecond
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
	// noteConversion is called after each frame.
	noteConversion func()

	mutex              sync.Mutex
	hasAudio, hasVideo bool
	// These are the media times of the last thumbnail, the last picture of the main video, and the last audio frame.
	thumbnailTime, mainPictureTime, audioTime time.Duration
	// stillTime is the media time of the last key frame that repeats a paused video's last picture, or 0.
	stillTime time.Duration
	// outdatedEnd is 0, or the media time up to which no picture counts as current.
	outdatedEnd time.Duration
	// pictureDelay is the last picture's lateness if it was sparse. It then plays when it leaves the transcoder, and does not delay the audio.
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
	if output.noteConversion(); output.publisher.IsClosed() {
		output.endStream()
	}
}

// publishStillKeyFrame publishes frame, which repeats an earlier one, directly after that one's media time.
func (output *framePublisher) publishStillKeyFrame(frame outputFrame) {
	frame.mediaTime += timestampResolution / 2
	output.mutex.Lock()
	output.stillTime = frame.mediaTime
	output.mutex.Unlock()
	output.publishFrame(frame)
}

// noteReorderedPause precedes the release of the pictures up to lastTime. If the decoder has held some, a live encoder holds later ones.
func (output *framePublisher) noteReorderedPause(lastTime time.Duration) {
	output.mutex.Lock()
	defer output.mutex.Unlock()
	if lastTime-output.mainPictureTime >= timestampResolution {
		output.outdatedEnd = lastTime + timestampResolution
	}
}

func (output *framePublisher) passFrame(now clock.Instant, receiver *rtpinput.Receiver, frame outputFrame) error {
	kind, tickCount := videoTrack, convertToTicks(frame.mediaTime)
	switch frame.pid {
	case audioPID:
		kind, tickCount = audioTrack, tickCount*audioTicksPerSecond/convertToTicks(time.Second)
		output.audioTime = frame.mediaTime
	case mainPID:
		output.mainPictureTime = frame.mediaTime
	default:
		output.thumbnailTime = frame.mediaTime
	}
	if err := output.addTrack(receiver, frame.pid); err != nil {
		return err
	}
	output.logDelay(now, kind, frame.mediaTime)
	isVideoSparse, lateness := output.timeline.getLastInterval(videoTrack) >= minSparseInterval, now.Sub(output.timeline.getPlayoutTime(frame.mediaTime))
	switch {
	case kind == audioTrack:
		output.delays[kind].addLateness(now, lateness, output.timeline.getMuxerJitter())
	case frame.mediaTime == output.stillTime: // Its lateness is the pause.
	case isVideoSparse:
		output.pictureDelay = max(lateness, 0)
	default:
		output.pictureDelay = 0
		output.delays[kind].addLateness(now, lateness, output.timeline.getMuxerJitter())
	}
	hasVideoBacklog := !isVideoSparse && output.timeline.getLastTime(videoTrack)-max(output.mainPictureTime, output.thumbnailTime) > minVideoBacklog
	return receiver.HandleDatedFrame(now, uint32(frame.pid), uint32(tickCount), frame.payload, &rtpinput.Dating{
		MediaTime:             frame.mediaTime,
		GetPlayoutTime:        func() clock.Instant { return output.timeline.getPlayoutTime(frame.mediaTime) },
		PictureDelay:          output.pictureDelay,
		ThumbnailReplacedTime: output.getReplacedTime(output.getThumbnailEnd()),
		MainReplacedTime:      output.getReplacedTime(output.mainPictureTime),
		IsVideoSparse:         isVideoSparse,
		GetInitialQueue:       output.timeline.getInitialQueue,
		LiveDelay:             output.getSteadyDelay(),
		GetSourceSpan:         func() (earliest, latest clock.Instant) { return output.timeline.getSourceSpan(frame.mediaTime) },
		HasVideoBacklog:       hasVideoBacklog,
		PendingSourceTime:     output.getPendingSourceTime(),
	})
}

// getThumbnailEnd returns the time of the last picture for which the last thumbnail stands, since that layer drops some. The
// layers leave the transcoder in any order.
func (output *framePublisher) getThumbnailEnd() time.Duration {
	if output.mainPictureTime-output.thumbnailTime >= maxHeldVideo {
		return output.thumbnailTime
	}
	return max(output.mainPictureTime, output.thumbnailTime)
}

// getReplacedTime returns 0 unless a later picture than the one at pictureTime has arrived, or can be lost or in the encoder.
func (output *framePublisher) getReplacedTime(pictureTime time.Duration) clock.Instant {
	if pictureTime > output.outdatedEnd && output.timeline.getNewestPictureTime()-pictureTime < timestampResolution {
		pictureTime = output.timeline.getLossTime()
	}
	if pictureTime == 0 {
		return 0
	}
	earliest, _ := output.timeline.getSourceSpan(pictureTime)
	return earliest
}

// getPendingSourceTime returns the earliest source time of the media that a transcoder will still output, or 0. Over maxHeldVideo
// counts also if a decoder holds it until the next picture, since the recording lacks it as long.
func (output *framePublisher) getPendingSourceTime() clock.Instant {
	mediaTime := output.timeline.findPendingPicture(output.mainPictureTime + timestampResolution)
	if output.timeline.getNewestPictureTime()-output.mainPictureTime < maxHeldVideo {
		mediaTime = 0
	}
	if output.timeline.getLastTime(audioTrack)-output.audioTime > maxHeldAudio && (mediaTime == 0 || output.audioTime < mediaTime) {
		mediaTime = max(output.audioTime, 1)
	}
	if mediaTime == 0 {
		return 0
	}
	earliest, _ := output.timeline.getSourceSpan(mediaTime)
	return earliest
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
