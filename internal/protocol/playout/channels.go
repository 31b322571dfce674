package playout

import (
	"math/bits"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

const pictureChannels = media.MainChannel | media.FallbackChannel

// channelSource is the stream that a channel last showed.
type channelSource struct {
	stream      media.StreamID
	captureTime clock.Instant
}

// channelSelector decides on which channels a frame is shown. A channel changes its stream only at a
// key frame and never goes back, and the picture changes quality only when the new one plays.
type channelSelector struct {
	// selected is the level's channels and, during a change, the previous picture channel.
	selected  media.ChannelSet
	level     stripe.Level
	isReduced bool
	sources   [8]channelSource
}

func (selector *channelSelector) getPictureChannel() media.ChannelSet {
	if selector.isReduced {
		return media.FallbackChannel
	}
	return media.MainChannel
}

// getShown returns the channels that the viewer sees.
func (selector *channelSelector) getShown() media.ChannelSet {
	return media.ThumbnailChannels | selector.getPictureChannel()
}

func (selector *channelSelector) isChangingPicture() bool {
	return selector.selected&pictureChannels == pictureChannels
}

func (selector *channelSelector) setLevel(now clock.Instant, level stripe.Level, player media.Player) {
	previous := selector.selected
	selector.level, selector.selected = level, level.GetChannels()
	if level == stripe.AudioLevel {
		selector.setReduced(now, true, player)
	} else {
		selector.selected |= previous & selector.getPictureChannel()
	}
	for added := uint8(selector.selected &^ previous); added != 0; added &= added - 1 {
		selector.sources[bits.TrailingZeros8(added)] = channelSource{}
	}
}

func (selector *channelSelector) setReduced(now clock.Instant, isReduced bool, player media.Player) {
	selector.selected = selector.level.GetChannels()
	if selector.isReduced != isReduced {
		selector.isReduced = isReduced
		player.SetReducedQuality(now, isReduced)
	}
}

// isShowingUntil reports whether one of channels is selected and shows stream, and has not passed captureTime.
func (selector *channelSelector) isShowingUntil(channels media.ChannelSet, stream media.StreamID, captureTime clock.Instant) bool {
	for rest := uint8(channels & selector.selected); rest != 0; rest &= rest - 1 {
		if source := selector.sources[bits.TrailingZeros8(rest)]; source.stream == stream && source.captureTime <= captureTime {
			return true
		}
	}
	return false
}

// admitFrame returns those of channels on which the decodable frame is shown.
func (selector *channelSelector) admitFrame(now clock.Instant, frame *media.PlayedFrame, channels media.ChannelSet, player media.Player) media.ChannelSet {
	var admitted media.ChannelSet
	for rest := uint8(channels & selector.selected); rest != 0; rest &= rest - 1 {
		index := bits.TrailingZeros8(rest)
		source := &selector.sources[index]
		if source.stream == frame.Stream || frame.Header.IsKey && frame.CaptureTime >= source.captureTime {
			*source = channelSource{stream: frame.Stream, captureTime: frame.CaptureTime}
			admitted |= 1 << index
		}
	}
	if picture := admitted & selector.level.GetChannels() & pictureChannels; picture != 0 {
		selector.setReduced(now, picture == media.FallbackChannel, player)
	}
	return admitted & selector.selected // A thumbnail on both picture channels is shown on the one that remains.
}
