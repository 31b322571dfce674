package history

import (
	"slices"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

type noRestoredSpeakers struct{}

func (noRestoredSpeakers) HasSpeaker(media.SpeakerID) bool { return false }
func (noRestoredSpeakers) HasSubject(string) bool          { return false }

// HasAbandonedSource reports whether a program of speaker was on air at its last report, and a later one has reported without its spool.
func (extent *Extent) HasAbandonedSource(speaker media.SpeakerID) bool {
	if extent.abandonedSpeakers == nil {
		extent.abandonedSpeakers = map[media.SpeakerID]bool{}
	}
	if _, isKnown := extent.abandonedSpeakers[speaker]; !isKnown {
		extent.abandonedSpeakers[speaker] = extent.findAbandonedSource(speaker)
	}
	return extent.abandonedSpeakers[speaker]
}

func (extent *Extent) findAbandonedSource(speaker media.SpeakerID) bool {
	paused := extent.reported[recording.AirPaused].GetUnion(extent.reported[recording.AirEnded])
	var latestEpoch media.Epoch
	for _, part := range slices.Concat(paused, extent.reported[recording.AirOpen]) {
		if part.Stream.Speaker == speaker {
			latestEpoch = max(latestEpoch, part.Stream.Epoch)
		}
	}
	isExcluded := func(part ranges.Range) bool {
		return part.Stream.Speaker != speaker || part.Stream.Epoch == latestEpoch
	}
	var unfinished ranges.Set
	for _, open := range extent.openReports {
		if slices.ContainsFunc(open, isExcluded) {
			continue
		}
		if unpaused := open.GetDifference(paused); len(unpaused) > 0 && extent.isLastReport(open, paused) {
			unfinished.AddSet(unpaused)
		}
	}
	if len(unfinished) == 0 {
		return false
	}
	isClosed := extent.findClosedSources(noRestoredSpeakers{})
	return slices.ContainsFunc(unfinished, func(part ranges.Range) bool { return !isClosed[GetSource(part.Stream)] })
}
