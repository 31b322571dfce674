package cell

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/store"
)

// keyFrameTimes holds the capture time of the newest key frame of each channel.
type keyFrameTimes [media.ChannelCount]clock.Instant

func (times *keyFrameTimes) noteKeyFrame(entry *store.Entry) { noteCaptureTime(times[:], entry) }

// noteCaptureTime raises the elements of times for the channels of entry to its capture time.
func noteCaptureTime(times []clock.Instant, entry *store.Entry) {
	for channel := range times {
		if entry.Channels>>channel&1 != 0 {
			times[channel] = max(times[channel], entry.CaptureTime)
		}
	}
}

// isDecodable reports whether a receiver that lacks all video captured before gapEnd can decode the frame of entry.
func (times *keyFrameTimes) isDecodable(entry *store.Entry, gapEnd clock.Instant) bool {
	for channel, keyTime := range times {
		if entry.Channels>>channel&1 != 0 && min(keyTime, entry.CaptureTime) >= gapEnd {
			return true
		}
	}
	return false
}

// classChannels holds the channels that the stripes of each class carry.
var classChannels = [stripe.LevelCount]media.ChannelSet{
	stripe.PictureLevel: media.FallbackChannel, stripe.ThumbnailLevel: media.ThumbnailChannels,
	stripe.MiddleLevel: media.MiddleChannel, stripe.FullLevel: media.MainChannel,
}

// noteVideoGap records that the client has played no video that was captured before the region time gapEnd.
func (attendee *client) noteVideoGap(gapEnd clock.Instant) {
	for class := range attendee.videoGapEnds {
		attendee.videoGapEnds[class] = gapEnd
	}
}

// canDecode reports whether attendee has been sent all that entry, which is on the stripe at index, depends on.
func (shared *cellState) canDecode(attendee *client, index int, entry *store.Entry) bool {
	return shared.keyFrames.isDecodable(entry, attendee.videoGapEnds[shared.store.Layout.GetClass(index)])
}

// lacksKeyFrame reports whether the stripe at index carries video that attendee cannot decode before the next key frame.
// A channel without frames since the gap, such as the thumbnail of an absent speaker, needs none.
func (shared *cellState) lacksKeyFrame(attendee *client, index int) bool {
	class := shared.store.Layout.GetClass(index)
	for channel, keyTime := range shared.keyFrames {
		if gapEnd := attendee.videoGapEnds[class]; classChannels[class]>>channel&1 != 0 && keyTime < gapEnd && shared.newestFrames[channel] >= gapEnd {
			return true
		}
	}
	return false
}
