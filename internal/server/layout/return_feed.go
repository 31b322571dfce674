package layout

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// steadyPenalty, in dB, lets speech displace steady noise of a similar level from a ReturnFeed.
const steadyPenalty = 3 * displacementMargin

// ReturnFeed is the set of audio streams and thumbnails that one speaker receives. Unlike the programme, it includes backstage
// speakers and excludes the listener. The zero value is ready for use.
type ReturnFeed struct {
	// audibleUntil is until when each stream counts as forwarded.
	audibleUntil map[media.SpeakerID]clock.Instant
	// thumbnails has the speaker at each index.
	thumbnails []media.SpeakerID
}

func (layout *Layout) getReturnPriority(speaker *speakerState) int {
	if speaker.voice.isSteady() {
		return -speaker.voice.meter.GetPeakLevel() - steadyPenalty
	}
	return layout.getAudioPriority(speaker)
}

// AdmitReturnAudio reports whether feed carries the audio chunk of id that AddChunk has just received. It admits the
// maxQuietStreamCount streams of the highest priority, and voice up to maxVoiceStreamCount. If isCongested is true,
// voice has the lower limit, and a steady stream is admitted only if it is the active speaker's or no other has its priority.
func (layout *Layout) AdmitReturnAudio(now clock.Instant, feed *ReturnFeed, id media.SpeakerID, isCongested bool) bool {
	speaker, freeCount := layout.getSpeaker(id), maxQuietStreamCount
	if now < speaker.voice.hangoverEnd && !isCongested {
		freeCount = maxVoiceStreamCount
	} else if isCongested && speaker.voice.isSteady() && id != layout.GetActiveSpeaker() {
		freeCount = 1
	}
	priority := layout.getReturnPriority(speaker)
	if now >= feed.audibleUntil[id] {
		priority -= displacementMargin
	}
	delete(feed.audibleUntil, id)
	for _, other := range layout.speakers {
		if now < feed.audibleUntil[other.ID] && layout.getReturnPriority(other) >= priority {
			freeCount--
		}
	}
	if freeCount <= 0 {
		return false
	}
	if feed.audibleUntil == nil {
		feed.audibleUntil = map[media.SpeakerID]clock.Instant{}
	}
	feed.audibleUntil[id] = now.Add(audibleTimeout)
	return true
}

// AdmitReturnThumbnail returns the index, below maxCount, at which feed carries the thumbnail of id. A speaker keeps it while present.
func (layout *Layout) AdmitReturnThumbnail(now clock.Instant, feed *ReturnFeed, id media.SpeakerID, maxCount int) (index int, isAdmitted bool) {
	if index = slices.Index(feed.thumbnails, id); index < 0 {
		index = slices.IndexFunc(feed.thumbnails, func(shown media.SpeakerID) bool {
			return !layout.getSpeaker(shown).hasStream(now, media.ThumbnailVideo)
		})
	}
	if index < 0 && len(feed.thumbnails) < maxCount {
		index, feed.thumbnails = len(feed.thumbnails), append(feed.thumbnails, id)
	}
	if index < 0 || index >= maxCount {
		return 0, false
	}
	feed.thumbnails[index] = id
	return index, true
}
