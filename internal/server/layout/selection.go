package layout

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// GetActiveSpeaker returns the speaker that the main channel shows or awaits, or 0.
func (layout *Layout) GetActiveSpeaker() media.SpeakerID { return layout.selection[mainIndex] }

// IsActiveHeld reports whether the active speaker keeps the main channel whoever talks.
func (layout *Layout) IsActiveHeld() bool {
	active := layout.GetActiveSpeaker()
	return active != 0 && (active == layout.control.PinnedSpeaker || layout.findSpeaker(active).presentation.isRunning)
}

// HasThumbnail reports whether a thumbnail channel shows or awaits id.
func (layout *Layout) HasThumbnail(id media.SpeakerID) bool {
	return slices.Contains(layout.selection[firstThumbnailIndex:], id)
}

// GetThumbnailSpeakers returns the speaker that each thumbnail channel shows or awaits, or 0.
func (layout *Layout) GetThumbnailSpeakers() []media.SpeakerID {
	return slices.Clone(layout.selection[firstThumbnailIndex:])
}

// HandleTick replaces the speakers that have left, with as few changes as possible.
func (layout *Layout) HandleTick(now clock.Instant) {
	active := layout.selectActive(now, layout.GetActiveSpeaker())
	layout.selection[mainIndex], layout.selection[fallbackIndex] = active, active
	if layout.selection[middleIndex] = 0; layout.config.HasMiddleLayer {
		layout.selection[middleIndex] = active
	}
	layout.selectThumbnails(now, active)
	for index, id := range layout.selection {
		var target media.StreamID
		speaker := layout.findSpeaker(id)
		if kind := getChannelKind(now, index, speaker); speaker.canShow(now, kind) {
			target = speaker.getStream(kind)
		}
		layout.channels[index].setTarget(target)
	}
}

func (layout *Layout) selectThumbnails(now clock.Instant, active media.SpeakerID) {
	isPresenting := layout.findSpeaker(active).isPresenting(now)
	thumbnails := layout.selection[firstThumbnailIndex:]
	for index, id := range thumbnails {
		if id == active && !isPresenting || !layout.findSpeaker(id).canShow(now, media.ThumbnailVideo) {
			thumbnails[index] = 0
		}
	}
	for index, id := range thumbnails {
		if id == 0 {
			thumbnails[index] = layout.findCandidate(now, media.ThumbnailVideo, layout.selection)
		}
	}
	if isPresenting {
		layout.insertThumbnail(now, active)
	}
	if layout.claim.Speaker != active && layout.IsActiveHeld() {
		layout.insertThumbnail(now, layout.claim.Speaker)
	}
}

// insertThumbnail gives id an empty thumbnail channel, or that of the speaker who held the turn longest ago, except the active speaker's.
func (layout *Layout) insertThumbnail(now clock.Instant, id media.SpeakerID) {
	if layout.HasThumbnail(id) || !layout.findSpeaker(id).canShow(now, media.ThumbnailVideo) {
		return
	}
	thumbnails, oldestIndex := layout.selection[firstThumbnailIndex:], -1
	for index, shown := range thumbnails {
		if shown == 0 {
			oldestIndex = index
			break
		}
		if shown != layout.GetActiveSpeaker() && (oldestIndex < 0 || layout.findSpeaker(shown).claimCounter < layout.findSpeaker(thumbnails[oldestIndex]).claimCounter) {
			oldestIndex = index
		}
	}
	if oldestIndex >= 0 {
		thumbnails[oldestIndex] = id
	}
}

// getChannelKind returns the stream of speaker, who may be nil, that belongs on the channel at index.
func getChannelKind(now clock.Instant, index int, speaker *speakerState) media.Kind {
	if index == mainIndex && (!speaker.canShow(now, media.ThumbnailVideo) || speaker.canShowLive(now, media.MainVideo)) {
		return media.MainVideo
	}
	if (index == mainIndex || index == middleIndex) && speaker.canShowLive(now, media.MiddleVideo) {
		return media.MiddleVideo
	}
	if index < firstThumbnailIndex && speaker.isPresenting(now) && speaker.canShow(now, media.ScreenThumbnail) {
		return media.ScreenThumbnail
	}
	return media.ThumbnailVideo
}

// selectActive prefers the pinned speaker, then a presenter, then the holder of the turn, then current.
func (layout *Layout) selectActive(now clock.Instant, current media.SpeakerID) media.SpeakerID {
	for _, id := range [...]media.SpeakerID{layout.control.PinnedSpeaker, layout.findPresenter(now, current), layout.claim.Speaker, current} {
		if layout.findSpeaker(id).canShow(now, media.MainVideo) {
			return id
		}
	}
	return layout.findCandidate(now, media.MainVideo, nil)
}

// findCandidate returns the speaker with a stream of kind who held the turn last, or 0.
func (layout *Layout) findCandidate(now clock.Instant, kind media.Kind, excluded []media.SpeakerID) media.SpeakerID {
	var best *speakerState
	for _, speaker := range layout.speakers {
		if speaker.canShow(now, kind) && !slices.Contains(excluded, speaker.ID) && (best == nil || speaker.claimCounter > best.claimCounter) {
			best = speaker
		}
	}
	if best == nil {
		return 0
	}
	return best.ID
}
