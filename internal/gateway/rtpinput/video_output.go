package rtpinput

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/media"
)

const (
	// rateTolerance is the multiple of the requested rate at which frames are dropped, and
	// burstDuration is the depth of that token bucket.
	rateTolerance = 1.5
	burstDuration = time.Second
	// maxRepeatBytes bounds the pictures kept for repetition: 2 s at the rate limit.
	maxRepeatBytes = 450_000
	// repeatTimeout is how long a still publisher has to answer a key frame request.
	repeatTimeout = 250 * time.Millisecond
	// keyFrameWarningTimeout and excessWarningDuration control GetWarning.
	keyFrameWarningTimeout = 3 * time.Second
	excessWarningDuration  = 5 * time.Second
)

// videoOutput is the main video or the thumbnail. It follows one layer and limits its rate.
type videoOutput struct {
	receiver      *Receiver
	kind          media.Kind
	bitsPerSecond float64
	source        *videoLayer
	// isKeyFramesOnly makes a thumbnail from a layer that is too large for its full frame rate.
	isKeyFramesOnly bool
	isDecodable     bool
	// requestTime is when the oldest unanswered key frame request was made, or 0.
	requestTime clock.Instant
	// tokenBytes may be negative, so a key frame of any size passes and later frames pay for it.
	tokenBytes     float64
	refillTime     clock.Instant
	lastExcessTime clock.Instant
	// pictures holds the frames since the last key frame while they fit maxRepeatBytes.
	pictures     []media.Frame
	pictureBytes int
}

func newVideoOutput(receiver *Receiver, kind media.Kind, bitsPerSecond float64) videoOutput {
	return videoOutput{receiver: receiver, kind: kind, bitsPerSecond: bitsPerSecond}
}

func (output *videoOutput) selectSource(layer *videoLayer) {
	output.source, output.isDecodable, output.pictures, output.requestTime = layer, false, nil, 0
}

func (output *videoOutput) requestKeyFrame(now clock.Instant) {
	if output.requestTime == 0 && output.source != nil {
		output.requestTime = now
	}
}

// needsKeyFrame reports whether layer should be asked for a key frame. If the source is suspended,
// every layer is asked, so that another can replace it.
func (output *videoOutput) needsKeyFrame(now clock.Instant, layer *videoLayer) bool {
	if output.requestTime == 0 || output.isKeyFramesOnly || !output.hasTokens(now) {
		return false
	}
	return layer == output.source || layer.lastFrameTime.Sub(output.source.lastFrameTime) >= layerTimeout
}

func (output *videoOutput) hasTokens(now clock.Instant) bool {
	bytesPerSecond := output.bitsPerSecond * rateTolerance / 8
	output.tokenBytes = min(output.tokenBytes+now.Sub(output.refillTime).Seconds()*bytesPerSecond, burstDuration.Seconds()*bytesPerSecond)
	output.refillTime = now
	return output.tokenBytes >= 0
}

func (output *videoOutput) handleFrame(now clock.Instant, layer *videoLayer, frame media.Frame) {
	if layer != output.source || (output.isKeyFramesOnly && !frame.IsKey) {
		return
	}
	if !frame.IsKey && !output.isDecodable {
		output.receiver.statistics.ExcessFrameCount++
		return
	}
	// Delta frames may overdraw by a burst, because dropping one loses all up to the next key frame.
	hasTokens := output.hasTokens(now) || (!frame.IsKey && -output.tokenBytes < burstDuration.Seconds()*output.bitsPerSecond*rateTolerance/8)
	if output.isDecodable = hasTokens; !hasTokens {
		if !output.isKeyFramesOnly {
			output.receiver.statistics.ExcessFrameCount++
			output.lastExcessTime = now
			output.requestKeyFrame(now)
		}
		return
	}
	frame.Kind = output.kind
	if frame.IsKey {
		output.pictures, output.pictureBytes, output.requestTime = nil, 0, 0
	}
	output.pictures = append(output.pictures, frame)
	if output.pictureBytes += len(frame.Payload); output.pictureBytes > maxRepeatBytes && !frame.IsKey {
		output.pictures = nil
	}
	output.tokenBytes -= float64(len(frame.Payload))
	output.receiver.publishFrame(frame)
}

// repeatPictures answers a key frame request for a publisher that sends nothing while its picture is
// still. It publishes the frames since the last key frame again, which gives a joiner the current
// picture and leaves every decoder in the state that the publisher's next frame expects.
func (output *videoOutput) repeatPictures(now clock.Instant) {
	isDue := output.requestTime != 0 && now.Sub(output.requestTime) >= repeatTimeout
	if !isDue || len(output.pictures) == 0 || !output.hasTokens(now) {
		return
	}
	for index, frame := range output.pictures {
		frame.CaptureTime = now.Add(-time.Duration(len(output.pictures)-index) * time.Millisecond)
		output.receiver.publishFrame(frame)
	}
	output.tokenBytes -= float64(output.pictureBytes)
	output.requestTime = 0
}

func (output *videoOutput) getWarning(now clock.Instant) string {
	switch {
	case output.lastExcessTime != 0 && now.Sub(output.lastExcessTime) < excessWarningDuration:
		return fmt.Sprintf("%v video exceeds %.0f kbit/s, so frames are dropped: set its bit rate to %.0f kbit/s",
			output.kind, output.bitsPerSecond*rateTolerance/1000, output.bitsPerSecond/1000)
	case output.requestTime != 0 && !output.isKeyFramesOnly && now.Sub(output.requestTime) > keyFrameWarningTimeout:
		return fmt.Sprintf("%v video has had no key frame for more than %v, so joiners wait for a picture: set the key frame interval to 2 s (ffmpeg at 30 fps: -g 60)",
			output.kind, keyFrameWarningTimeout)
	}
	return ""
}
