package playout

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/store"
)

func (playout *Playout) advanceVideo(now clock.Instant, track *store.Track, position *cursor) {
	for {
		counter, entry := track.FindAnnounced(position.next)
		if entry == nil {
			return
		}
		if !playout.isDue(now, track, entry) {
			if counter == position.next {
				position.wakeTime = now.Add(min(playout.audioDelay-videoLead-playout.getAge(now, entry), maxSleep))
			}
			return
		}
		if entry.Channels&playout.channels.selected == 0 {
			position.next, position.isDecodable = counter+1, false
			continue
		}
		if playout.assembleFrame(track, counter) {
			isKey := playout.frame.Header.IsKey
			if playout.getAge(now, entry) < maxSwitchAge && isKey && playout.hasEarlierFrame(track, entry) || !isKey && playout.hasPendingSwitch(track, entry) {
				return
			}
			canDecode := isKey || position.isDecodable && counter == position.next
			if canDecode || !position.isDecodable {
				playout.finishVideoFrame(now, track, position, entry, canDecode)
				continue
			}
		}
		// The frame at the cursor is incomplete, or one before it has not been announced.
		resumeCounter, hasKeyFrame := playout.findDueKeyFrame(now, track, counter+1)
		switch {
		case hasKeyFrame:
		case playout.getAge(now, entry) > VideoLimit+playout.store.GetTrackGrace(track):
			resumeCounter = counter + 1
		default:
			return
		}
		playout.counts.addVideo(track.Stream.Kind, int(resumeCounter-counter), 0)
		position.next, position.isDecodable = resumeCounter, false
	}
}

// hasEarlierFrame reports whether another stream has yet to play a frame before entry on one of its channels.
// That frame could not be shown after the channel has changed its stream.
func (playout *Playout) hasEarlierFrame(track *store.Track, entry *store.Entry) bool {
	for index := range playout.store.Tracks {
		other := &playout.store.Tracks[index]
		cursorIndex := slices.Index(playout.cursorKeys, getCursorKey(other.Stream))
		if other == track || cursorIndex < 0 || !playout.cursors[cursorIndex].isDecodable || playout.cursors[cursorIndex].epoch != other.Stream.Epoch {
			continue
		}
		if _, next := other.FindAnnounced(playout.cursors[cursorIndex].next); next != nil && next.Channels&entry.Channels != 0 && next.CaptureTime < entry.CaptureTime {
			return true
		}
	}
	return false
}

// hasPendingSwitch reports whether another stream has yet to play a frame between the last one of a channel and entry.
// That frame starts the channel's next stream, and could not be shown after entry.
func (playout *Playout) hasPendingSwitch(track *store.Track, entry *store.Entry) bool {
	for index := range playout.store.Tracks {
		other := &playout.store.Tracks[index]
		if other == track || other.Stream.Kind == media.Audio {
			continue
		}
		first := other.First
		if cursorIndex := slices.Index(playout.cursorKeys, getCursorKey(other.Stream)); cursorIndex >= 0 {
			if position := &playout.cursors[cursorIndex]; position.epoch > other.Stream.Epoch {
				continue
			} else if position.epoch == other.Stream.Epoch {
				first = position.next
			}
		}
		_, next := other.FindAnnounced(first)
		if next != nil && next.CaptureTime < entry.CaptureTime && playout.channels.isShowingUntil(next.Channels&entry.Channels, track.Stream, playout.region.ToLocalTime(next.CaptureTime)) {
			return true
		}
	}
	return false
}

// finishVideoFrame plays or skips the complete frame in playout.frame, whose first chunk is entry.
func (playout *Playout) finishVideoFrame(now clock.Instant, track *store.Track, position *cursor, entry *store.Entry, canDecode bool) {
	frame := &playout.frame
	chunkCount := len(frame.Payloads)
	var channels media.ChannelSet
	if canDecode && playout.getAge(now, entry)+entry.GetPostponement() <= VideoLimit+playout.store.GetTrackGrace(track) {
		channels = playout.channels.admitFrame(now, frame, entry.Channels, playout.player)
	}
	position.isDecodable = channels != 0
	if position.hasPlayed || position.isDecodable {
		playout.counts.addVideo(frame.Stream.Kind, chunkCount, 0)
	}
	if !position.isDecodable {
		position.next = frame.FirstCounter + uint32(chunkCount)
		return
	}
	payloadBytes := playout.playFrame(now, position, channels)
	if playout.getAge(playout.refreshTime(now), entry) <= OnTimeLimit {
		playout.counts.addVideo(frame.Stream.Kind, 0, chunkCount)
		if channels&playout.channels.getShown() != 0 {
			playout.counts.DeliveredBytes += payloadBytes
		}
		if channels&playout.channels.getPictureChannel() != 0 {
			playout.countReception(entry)
		}
	} else if playout.counts.VideoLateCount += chunkCount; frame.Stream.Kind == media.MainVideo {
		playout.counts.MainLateCount += chunkCount
	}
}

// findDueKeyFrame returns the first complete key frame from counter on that is already due.
func (playout *Playout) findDueKeyFrame(now clock.Instant, track *store.Track, counter uint32) (first uint32, isFound bool) {
	for ; ; counter = first + 1 {
		var entry *store.Entry
		if first, entry = track.FindAnnounced(counter); entry == nil || !playout.isDue(now, track, entry) {
			return 0, false
		}
		if entry.Body == nil {
			continue
		}
		if header, _, err := media.ParseBody(entry.Body); err == nil && header.IsKey && header.Index == 0 && playout.assembleFrame(track, first) {
			return first, true
		}
	}
}
