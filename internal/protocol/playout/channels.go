package playout

import (
	"cmp"
	"math/bits"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// channelSource is the stream that a channel last showed.
type channelSource struct {
	stream      media.StreamID
	captureTime clock.Instant
}

// channelSelector decides on which channels a frame is shown. A channel changes its stream only at a
// key frame and never goes back, and the picture changes quality only when the new one plays.
type channelSelector struct {
	// selected is the level's channels and, during a change, the previous picture channel.
	selected media.ChannelSet
	level    stripe.Level
	// reduced is the one of media.ReducedChannels that is shown, or 0.
	reduced media.ChannelSet
	sources [media.ChannelCount]channelSource
}

func (selector *channelSelector) getPictureChannel() media.ChannelSet {
	return cmp.Or(selector.reduced, media.MainChannel)
}

// getShown returns the channels that the viewer sees.
func (selector *channelSelector) getShown() media.ChannelSet {
	return media.ThumbnailChannels | selector.getPictureChannel()
}

func (selector *channelSelector) isChangingPicture() bool {
	return bits.OnesCount16(uint16(selector.selected&media.PictureChannels)) > 1
}

func (selector *channelSelector) setLevel(now clock.Instant, level stripe.Level, player media.Player) {
	previous := selector.selected
	selector.level, selector.selected = level, level.GetChannels()
	if level == stripe.AudioLevel {
		selector.setPictureChannel(now, media.FallbackChannel, player)
	} else {
		selector.selected |= previous & selector.getPictureChannel()
	}
	for added := uint16(selector.selected &^ previous); added != 0; added &= added - 1 {
		selector.sources[bits.TrailingZeros16(added)] = channelSource{}
	}
}

func (selector *channelSelector) setPictureChannel(now clock.Instant, picture media.ChannelSet, player media.Player) {
	selector.selected = selector.level.GetChannels()
	wasReduced := selector.reduced != 0
	if selector.reduced = picture & media.ReducedChannels; wasReduced != (selector.reduced != 0) {
		player.SetReducedQuality(now, !wasReduced)
	}
}

// isShowingUntil reports whether one of channels is selected and shows stream, and has not passed captureTime.
func (selector *channelSelector) isShowingUntil(channels media.ChannelSet, stream media.StreamID, captureTime clock.Instant) bool {
	for rest := uint16(channels & selector.selected); rest != 0; rest &= rest - 1 {
		if source := selector.sources[bits.TrailingZeros16(rest)]; source.stream == stream && source.captureTime <= captureTime {
			return true
		}
	}
	return false
}

// admitFrame returns those of channels on which the decodable frame is shown.
func (selector *channelSelector) admitFrame(now clock.Instant, frame *media.PlayedFrame, channels media.ChannelSet, player media.Player) media.ChannelSet {
	var admitted media.ChannelSet
	for rest := uint16(channels & selector.selected); rest != 0; rest &= rest - 1 {
		index := bits.TrailingZeros16(rest)
		source := &selector.sources[index]
		if source.stream == frame.Stream || frame.Header.IsKey && frame.CaptureTime >= source.captureTime {
			*source = channelSource{stream: frame.Stream, captureTime: frame.CaptureTime}
			admitted |= 1 << index
		}
	}
	if picture := admitted & selector.level.GetChannels() & media.PictureChannels; picture != 0 {
		selector.setPictureChannel(now, picture, player)
	}
	return admitted & selector.selected // A thumbnail on both picture channels is shown on the one that remains.
}
