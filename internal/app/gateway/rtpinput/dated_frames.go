package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// Dating is what a caller knows of a frame that it has dated before a transcoder delayed it. Later arrivals can lower the
// times, so they are functions, which must not block.
type Dating struct {
	// MediaTime is the frame's timestamp on a clock that the tracks share. It is positive.
	MediaTime time.Duration
	// GetPlayoutTime replaces the frame's arrival as the upper bound of its CaptureTime.
	GetPlayoutTime func() clock.Instant
	// GetSourceSpan returns the earliest and the latest possible capture time.
	GetSourceSpan func() (earliest, latest clock.Instant)
	// GetInitialQueue returns the state of the encoder's arrivals.
	GetInitialQueue func() InitialQueue
	// LiveDelay is the least time from the playout time to the live time, for all tracks from now on.
	LiveDelay time.Duration
	// PictureDelay is the same for the video alone, if IsVideoSparse. A demuxer holds each picture until the next one.
	PictureDelay  time.Duration
	IsVideoSparse bool
	// HasVideoBacklog is true while pictures wait for the transcoder, so that the last one does not show the present.
	HasVideoBacklog bool
	// Each is 0, or from when on a picture that the transcoder still holds can have replaced the last one of that layer.
	ThumbnailReplacedTime, MainReplacedTime clock.Instant
	// PendingSourceTime is that of media.Frame, for all frames that are published from now on.
	PendingSourceTime clock.Instant
	minPlayoutTime    clock.Instant
}

func (dating *Dating) getLatestCaptureTime() clock.Instant {
	return max(dating.GetPlayoutTime(), dating.minPlayoutTime)
}

// HandleDatedFrame is HandleFrame for a publisher with IsTranscoded. It retains dating.
func (receiver *Receiver) HandleDatedFrame(now clock.Instant, ssrc, timestamp uint32, payload []byte, dating *Dating) error {
	dating.minPlayoutTime, receiver.hasVideoBacklog = receiver.minPlayoutTime, dating.HasVideoBacklog
	receiver.pacer.setMinLiveDelay(dating.LiveDelay)
	receiver.pacer.pictureDelay, receiver.pacer.pendingSourceTime = dating.PictureDelay, dating.PendingSourceTime
	receiver.pacer.isSlideStart = dating.IsVideoSparse && now.Sub(receiver.sessionStartTime) < slideStartDuration
	if capture := receiver.findClock(ssrc); capture != nil {
		capture.senderTime, capture.senderTimestamp = clock.Instant(dating.MediaTime), timestamp
	}
	defer receiver.thumbnail.group.noteMissingPicture(dating.ThumbnailReplacedTime)
	defer receiver.main.group.noteMissingPicture(dating.MainReplacedTime)
	return receiver.addWholeFrame(now, ssrc, timestamp, payload, dating)
}

// assignTranscodedLayer takes the first layer as the main video and the other as the thumbnail. Their sizes can be equal, and
// either can have the first frame.
func (receiver *Receiver) assignTranscodedLayer(layer *videoLayer) {
	output := &receiver.thumbnail
	if layer == receiver.layers[0] {
		output = &receiver.main
	}
	if output.source != layer {
		output.selectSource(layer)
		output.isKeyFramesOnly = false
	}
}
