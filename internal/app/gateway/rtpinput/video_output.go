package rtpinput

import (
	"cmp"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// stillRepeatTimeout and movingRepeatTimeout are how long a publisher has to answer a key frame request
	// before the frames are repeated, while it sends no video and while it does.
	stillRepeatTimeout  = 250 * time.Millisecond
	movingRepeatTimeout = time.Second
	// minRepeatCostBytes is debited at least for a repeated frame, which takes a packet on every link.
	minRepeatCostBytes = 500
	// maxDebtSeconds is the longest that main video above the rate postpones repetitions after it has stopped.
	maxDebtSeconds = 4
	// maxRestartCount bounds the restarts of one repetition, so that it ends although a server keeps asking.
	maxRestartCount = 2
)

// keepAlivePayload is a filler NAL unit. No decoder receives it; see media.RepeatPart.
var keepAlivePayload = []byte{0, 0, 0, 1, 0x0c, 0x80}

// videoOutput is the main video or the thumbnail. It follows one layer, and repeats its frames for joiners
// if the publisher sends no key frame on request.
//
// Every frame of the main video is published: the speaker records it and applies the meeting's live limit.
// The thumbnail is limited here, since a layer of any size may have to serve as it.
type videoOutput struct {
	pacer  *pacer
	kind   media.Kind
	source *videoLayer
	// isKeyFramesOnly makes a thumbnail from a layer that is too large for its full frame rate.
	isKeyFramesOnly bool
	// tokens holds one second of bitsPerSecond. It limits repetitions and the thumbnail.
	tokens        ratelimit.Bucket
	bitsPerSecond int
	// requestTime is when the oldest unanswered key frame request was made, or 0.
	requestTime clock.Instant
	publishTime clock.Instant
	group       pictureGroup
}

// pictureGroup is the source's frames since its last key frame.
type pictureGroup struct {
	// frames holds the first of the frameCount frames, as far as they fit one repetition.
	frames     []media.Frame
	frameCount int
	sizeBytes  int
	// publishedCount frames have been published, and repeatedCount of them in the running repetition.
	publishedCount, repeatedCount int
	// replacedTime is 0, or from when on a picture that has not arrived can have replaced the last frame.
	replacedTime clock.Instant
	// confirmedTime is 0, or the earlier time up to which the publisher's packets have shown that no picture follows.
	confirmedTime clock.Instant
	// restartCount is the restarts since the last complete repetition.
	restartCount int
}

func (group *pictureGroup) addFrame(frame media.Frame) {
	group.frameCount++
	group.replacedTime, group.confirmedTime = 0, 0
	group.sizeBytes += len(frame.Payload)
	if frame.IsKey || (group.frameCount <= media.MaxRepeatFrameCount && group.sizeBytes <= media.MaxRepeatBytes) {
		group.frames = append(group.frames, frame)
	}
}

// copyFrame returns the frame at index for publication at captureTime. Its SourceTime is when the picture
// at oldestIndex was replaced, so that a slide that was shown only backstage stays off air.
func (group *pictureGroup) copyFrame(index, oldestIndex int, captureTime clock.Instant) media.Frame {
	frame := group.frames[index]
	frame.CaptureTime, frame.SourceTime = captureTime, cmp.Or(min(group.replacedTime, group.confirmedTime), group.replacedTime, group.confirmedTime)
	if oldestIndex+1 < group.frameCount {
		frame.SourceTime = group.frames[min(oldestIndex+1, len(group.frames)-1)].SourceTime // Its CaptureTime lacks the delay of the pacer.
	}
	return frame
}

// noteMissingPicture records that a picture after the last one can have been captured from sourceTime on.
func (group *pictureGroup) noteMissingPicture(sourceTime clock.Instant) {
	group.replacedTime = cmp.Or(group.replacedTime, sourceTime)
}

func (receiver *Receiver) noteMissingPicture(sourceTime clock.Instant) {
	receiver.main.group.noteMissingPicture(sourceTime)
	receiver.thumbnail.group.noteMissingPicture(sourceTime)
}

// getConfirmedTime returns pictureGroup.confirmedTime. A picture that arrives in part or cannot be decoded has replaced the last
// one too. A publisher whose audio is late can have yet to send one.
func (receiver *Receiver) getConfirmedTime(output *videoOutput) clock.Instant {
	layer, frames := output.source, output.group.frames
	switch audio := receiver.audio; {
	case len(frames) == 0:
		return 0
	case !layer.isDecodable || layer.unit.isOpen || len(layer.buffer.packets) > 0:
		return frames[len(frames)-1].GetSourceTime()
	case audio == nil:
		return 0
	case len(audio.held) > 0:
		return audio.held[0].getLatestCaptureTime().Add(-audio.getLateness(&audio.held[0]))
	}
	return receiver.audio.lateSourceTime
}

// isAudioBehindOnAirStart reports whether a repetition would be off air only because the audio is late, as by a long SRT latency.
// It would use up the request, so it waits.
func (receiver *Receiver) isAudioBehindOnAirStart(now clock.Instant) bool {
	if receiver.audio == nil || receiver.audio.lateSourceTime == 0 {
		return false
	}
	onAirStart := receiver.pacer.readOnAirStart(now)
	return onAirStart != clock.Never && receiver.audio.lateSourceTime < onAirStart
}

func newVideoOutput(pacer *pacer, kind media.Kind, bitsPerSecond int) videoOutput {
	return videoOutput{pacer: pacer, kind: kind, bitsPerSecond: bitsPerSecond, tokens: ratelimit.New(0, bitsPerSecond, bitsPerSecond/8, 0)}
}

func (output *videoOutput) selectSource(layer *videoLayer) {
	output.source, output.group, output.requestTime = layer, pictureGroup{}, 0
}

func (output *videoOutput) requestKeyFrame(now clock.Instant) {
	if output.requestTime == 0 && output.source != nil && !output.pacer.hasKeyFrame(output.kind) {
		output.requestTime = now
	}
}

// RestartRepetition returns a running repetition of kind to its key frame, for a server that cannot use the remaining frames.
func (receiver *Receiver) RestartRepetition(kind media.Kind) {
	for _, output := range [...]*videoOutput{&receiver.main, &receiver.thumbnail} {
		if group := &output.group; output.kind == kind && group.repeatedCount > 0 && group.restartCount < maxRestartCount {
			group.repeatedCount = 0
			group.restartCount++
		}
	}
}

// needsKeyFrame reports whether layer should be asked for a key frame. If the source is suspended,
// every layer is asked, so that another can replace it.
func (output *videoOutput) needsKeyFrame(now clock.Instant, layer *videoLayer) bool {
	if output.requestTime == 0 || output.isKeyFramesOnly || (output.kind != media.MainVideo && output.tokens.GetBalance(now) < 0) {
		return false
	}
	return layer == output.source || !output.source.isLive(layer.lastFrameTime)
}

// handleFrame processes the next frame of the source, and reports whether the thumbnail's limit dropped it.
func (output *videoOutput) handleFrame(now clock.Instant, frame media.Frame) (isLimited bool) {
	group := &output.group
	if frame.IsKey {
		*group = pictureGroup{}
	}
	group.addFrame(frame)
	if group.publishedCount == group.frameCount-1 && output.admitFrame(now, frame.IsKey) {
		output.publishOriginal(now, frame)
	} else if !output.isKeyFramesOnly {
		output.requestKeyFrame(now)
		return true
	}
	// A thumbnail that is behind its source awaits the next key frame, since the last one would play late.
	if output.tokens.GetBalance(now) < 0 || group.publishedCount < group.frameCount {
		return false
	}
	// No joiner gets a repetition within a backlog. After a command it would be off air, and so make the on-air frames after it undecodable.
	isBacklog := now.Sub(frame.CaptureTime)-output.pacer.getTotalDelay() >= maxLiveLateness
	if !isBacklog && output.isRepeatDue(now, movingRepeatTimeout) && output.fitsTokens(now) {
		// The publisher's next frame would abandon a paced repetition.
		for output.requestTime != 0 {
			output.repeatNextFrame(now, frame.CaptureTime)
		}
	}
	return false
}

func (output *videoOutput) admitFrame(now clock.Instant, isKey bool) bool {
	switch balance := output.tokens.GetBalance(now); {
	case output.kind == media.MainVideo:
		return true
	case isKey:
		return balance >= 0
	default:
		// Delta frames may overdraw by a second, because dropping one loses all up to the next key frame.
		return !output.isKeyFramesOnly && balance > -output.bitsPerSecond/8
	}
}

func (output *videoOutput) isRepeatDue(now clock.Instant, timeout time.Duration) bool {
	group := &output.group
	isHeld := group.publishedCount > 0 && group.publishedCount <= len(group.frames)
	return isHeld && output.requestTime != 0 && now.Sub(output.requestTime) >= timeout
}

// fitsTokens reports whether a whole repetition may be published at once. Its last frame may overdraw.
func (output *videoOutput) fitsTokens(now clock.Instant) bool {
	balance := output.tokens.GetBalance(now)
	for _, frame := range output.group.frames[:output.group.publishedCount-1] {
		balance -= max(len(frame.Payload), minRepeatCostBytes)
	}
	return balance >= 0
}

// handleStillPicture runs regularly while the publisher sends no video. It brings a thumbnail up to the
// current picture, and answers key frame requests with a paced repetition. That starts only once a packet has followed the
// request, since a silent publisher can have changed its picture before the command that the request follows.
func (output *videoOutput) handleStillPicture(now, lastPacketTime clock.Instant) {
	switch group := &output.group; {
	case output.tokens.GetBalance(now) < 0:
	case group.repeatedCount == 0 && group.publishedCount < len(group.frames):
		output.publishOriginal(now, group.copyFrame(group.publishedCount, group.publishedCount, output.pacer.getPresentTime(now)))
	case output.isRepeatDue(now, stillRepeatTimeout) && lastPacketTime >= output.requestTime:
		output.repeatNextFrame(now, output.pacer.getPresentTime(now))
	}
}

// keepAlive publishes a frame that no decoder receives if the stream has paused for media.KeepAliveInterval.
func (output *videoOutput) keepAlive(now clock.Instant) {
	switch group := &output.group; {
	case now.Sub(output.publishTime) < media.KeepAliveInterval || group.publishedCount == 0:
	case group.repeatedCount > 0:
		output.repeatNextFrame(now, output.pacer.getPresentTime(now))
	default:
		output.publishFrame(now, media.Frame{Codec: media.H264, Repeat: media.RepeatPart, CaptureTime: output.pacer.getPresentTime(now), Payload: keepAlivePayload}, 0)
	}
}

func (output *videoOutput) repeatNextFrame(now, captureTime clock.Instant) {
	group := &output.group
	frame := group.copyFrame(group.repeatedCount, 0, captureTime)
	frame.Repeat = media.RepeatPart
	group.repeatedCount++
	if group.repeatedCount == group.publishedCount {
		frame.Repeat, group.repeatedCount, group.restartCount, output.requestTime = media.RepeatEnd, 0, 0, 0
	}
	output.publishFrame(now, frame, max(len(frame.Payload), minRepeatCostBytes))
}

func (output *videoOutput) publishOriginal(now clock.Instant, frame media.Frame) {
	output.group.publishedCount++
	output.group.repeatedCount = 0
	if frame.IsKey {
		output.requestTime = 0
	}
	costBytes := len(frame.Payload)
	if output.kind == media.MainVideo {
		costBytes = min(costBytes, max(output.tokens.GetBalance(now)+maxDebtSeconds*output.bitsPerSecond/8, 0))
	}
	output.publishFrame(now, frame, costBytes)
}

func (output *videoOutput) publishFrame(now clock.Instant, frame media.Frame, costBytes int) {
	frame.Kind, output.publishTime = output.kind, now
	output.tokens.AddBytes(now, -costBytes)
	output.pacer.addFrame(now, frame)
}
