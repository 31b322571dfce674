package checker

import "example.com/meshrelay/internal/protocol/media"

// tile is one video position of a screen, with its own decoder.
type tile struct {
	stream media.StreamID
	// nextIndex is the index of the delta frame of stream that can be decoded next, or 0 before the first key frame.
	nextIndex uint32
}

// showFrame reports whether the tile shows frame. canSwitch permits a key frame to replace the tile's stream.
func (position *tile) showFrame(frame *verifiedFrame, canSwitch bool) bool {
	isContinuation := position.nextIndex != 0 && position.stream == frame.stream && frame.Frame.Index == position.nextIndex
	if !isContinuation && (!canSwitch || !frame.Frame.IsKey) {
		return false
	}
	position.stream, position.nextIndex = frame.stream, frame.Frame.Index+1
	return true
}

// screen models the attendee's page: a frame is visible only on a tile that its channels select and that can decode it.
type screen struct {
	picture    tile
	thumbnails [media.MaxThumbnailCount]tile
	// prefersFallback is the relay's choice of the channel to which picture switches at the next key frame.
	prefersFallback bool
}

// showFrame reports whether a screen with thumbnailCount thumbnails shows the video frame, and whether that changes
// the picture between main video and thumbnail quality. Main video is visible only as the picture.
func (display *screen) showFrame(frame *verifiedFrame, channels media.ChannelSet, thumbnailCount int) (isShown, isQualityChange bool) {
	if channels&media.PictureChannels != 0 {
		preferred, previous := media.MainChannel, display.picture
		if display.prefersFallback {
			preferred = media.ReducedChannels
		}
		isShown = display.picture.showFrame(frame, channels&preferred != 0)
		isQualityChange = isShown && previous.nextIndex != 0 && previous.stream.Kind != frame.stream.Kind
	}
	for index := range min(thumbnailCount, len(display.thumbnails)) {
		if channels&media.GetThumbnailChannel(index) != 0 && display.thumbnails[index].showFrame(frame, true) {
			isShown = isShown || frame.stream.Kind == media.ThumbnailVideo
		}
	}
	return isShown, isQualityChange
}
