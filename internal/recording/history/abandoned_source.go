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

// FindAbandonedEpoch returns the latest epoch of speaker that was on air at its last report, and after which another program has reported
// without its spool. It is 0 without one.
func (extent *Extent) FindAbandonedEpoch(speaker media.SpeakerID) media.Epoch {
	if extent.abandonedEpochs == nil {
		extent.abandonedEpochs = map[media.SpeakerID]media.Epoch{}
	}
	if _, isKnown := extent.abandonedEpochs[speaker]; !isKnown {
		extent.abandonedEpochs[speaker] = extent.computeAbandonedEpoch(speaker)
	}
	return extent.abandonedEpochs[speaker]
}

func (extent *Extent) computeAbandonedEpoch(speaker media.SpeakerID) (epoch media.Epoch) {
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
		return 0
	}
	isClosed := extent.findClosedSources(noRestoredSpeakers{})
	for _, part := range unfinished {
		if !isClosed[GetSource(part.Stream)] {
			epoch = max(epoch, part.Stream.Epoch)
		}
	}
	return epoch
}
