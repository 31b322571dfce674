package speaker

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

const (
	// keyFrameInterval is the longest wait of a joining attendee for a picture. It is just above 2 s, so
	// that an encoder with that interval gets no request.
	keyFrameInterval = 2100 * time.Millisecond
	// keyFrameRequestInterval is the least time between two requests to an encoder.
	keyFrameRequestInterval = 500 * time.Millisecond
	// keyFrameCrossingMargin is added to the round trip within which a server's request has crossed a
	// key frame.
	keyFrameCrossingMargin = 10 * time.Millisecond
	// offAirRequestDelay lets the feedback arrive that puts the speaker on air, which a server's request can overtake.
	// A key frame before it is wasted, and encoders make the next one only after hundreds of milliseconds.
	offAirRequestDelay = 2 * pingInterval
	// idleStreamTimeout is how long a video stream without frames, such as a still screen, stays selectable.
	idleStreamTimeout = 15 * time.Second
)

// stream is the state of one kind of the current epoch.
type stream struct {
	nextCounter uint32
	limit       ratelimit.Bucket
	// frameTime and keyFrameTime are when the encoder last delivered a frame and a key frame.
	frameTime, keyFrameTime clock.Instant
	// congestionTime is when chunks last waited too long for the uplink.
	congestionTime clock.Instant
	// minKeyFrameTime is the earliest capture time of a key frame that satisfies needsKeyFrame.
	minKeyFrameTime clock.Instant
	// captureTime is that of the latest frame. silence is the time since its delivery, without pauses of this program.
	captureTime clock.Instant
	silence     time.Duration
	// isFromEncoder is true if that frame was dated by its arrival, so that older ones can still be on their way.
	isFromEncoder bool
	// convertedTime is the latest captureTime before which no media was left in a transcoder of the gateway.
	convertedTime clock.Instant
	// isLimited is true from a frame above the rate limit until a key frame passes.
	isLimited bool
	// isInterrupted is true from a frame that was numbered and not sent live until the next key frame.
	isInterrupted   bool
	needsKeyFrame   bool
	nextRequestTime clock.Instant
	// backlogTime is when the encoder last delivered a frame that was too old to be sent live.
	backlogTime clock.Instant
	// stallEnd is the end of the last stall that recordStall has recorded.
	stallEnd clock.Instant
	shedding shedState
	// delayedFrames wait for their live times, oldest first.
	delayedFrames []numberedFrame
}

// admitFrame notes the delivery of frame, and sets isLimited. The frames of a backlog, as after a stall of this
// process, go only to the recording, and count neither against the rate limit nor as a slow uplink.
func (stream *stream) admitFrame(now clock.Instant, frame *media.Frame) (isBacklog bool) {
	isKey := frame.IsKey || frame.Kind == media.Audio
	if stream.frameTime == 0 {
		stream.needsKeyFrame = true
	}
	stream.frameTime, stream.captureTime, stream.silence = now, getUndelayedTime(frame), 0
	stream.isFromEncoder = frame.LatestSourceTime != 0
	stream.convertedTime = max(stream.convertedTime, min(stream.captureTime, cmp.Or(frame.PendingSourceTime, clock.Never)))
	age := now.Sub(frame.GetLiveTime())
	if age >= maxQueueAge {
		stream.backlogTime = now
	}
	if frame.IsRecordingOnly || (age > maxLiveAge && stream.backlogTime != 0 && now.Sub(stream.backlogTime) < maxLiveAge) {
		return true
	}
	stream.isLimited = (stream.isLimited && !isKey) || !stream.limit.ConsumeBytes(now, len(frame.Payload))
	if isKey && !stream.isLimited {
		stream.keyFrameTime, stream.needsKeyFrame = now, frame.CaptureTime < stream.minKeyFrameTime
	}
	return false
}

func (stream *stream) isActive(now clock.Instant) bool {
	return stream.frameTime != 0 && now.Sub(stream.frameTime) < idleStreamTimeout
}

// kindsByPriority is the order in which the uplink serves the streams.
var (
	kindsByPriority = [...]media.Kind{media.Audio, media.ThumbnailVideo, media.ScreenThumbnail, media.MiddleVideo, media.MainVideo}
	videoKinds      = kindsByPriority[1:]
)

func (speaker *Speaker) getActiveKinds(now clock.Instant) (kinds speakerwire.KindSet) {
	for _, kind := range videoKinds {
		if speaker.streams[kind].isActive(now) {
			kinds |= 1 << kind
		}
	}
	return kinds
}

// handleKeyFrameRequest processes a server's request.
func (speaker *Speaker) handleKeyFrameRequest(now clock.Instant, kind media.Kind) {
	if stream := &speaker.streams[kind]; now.Sub(stream.keyFrameTime) > speaker.getRoundTrip()+keyFrameCrossingMargin {
		if !stream.needsKeyFrame && speaker.stage.state.GetMark(kind) != media.OnAir {
			stream.nextRequestTime = max(stream.nextRequestTime, now.Add(offAirRequestDelay))
		}
		stream.needsKeyFrame = true
		speaker.requestKeyFrames(now)
		if speaker.config.RestartRepetition != nil {
			speaker.config.RestartRepetition(kind)
		}
	}
}

// requestKeyFrames asks the encoder, and repeats a request until a key frame comes.
func (speaker *Speaker) requestKeyFrames(now clock.Instant) {
	if speaker.config.RequestKeyFrame == nil || speaker.isSuperseded {
		return
	}
	for _, kind := range videoKinds {
		stream := &speaker.streams[kind]
		isNeeded := stream.needsKeyFrame || (stream.isInterrupted && !stream.isLimited && speaker.forwarder != nil) ||
			(stream.isLimited && stream.limit.GetBalance(now) > 0) || now.Sub(stream.keyFrameTime) >= keyFrameInterval
		if isNeeded && stream.isActive(now) && now >= stream.nextRequestTime {
			stream.nextRequestTime = now.Add(keyFrameRequestInterval)
			speaker.status.KeyFrameRequestCounts[kind]++
			speaker.config.RequestKeyFrame(now, kind)
		}
	}
}
