package export

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
)

// checkAbsentSpeakers reports the speakers whose offline media a backup can lack.
func (selection *Selection) checkAbsentSpeakers(rule *history.Rule, sources []*indexedSource, hasDeletedHistory bool) {
	lastTimestamps := map[history.Source]uint32{}
	for _, source := range sources {
		for _, stream := range source.streams {
			if count := len(stream.frames); count > 0 {
				lastTimestamps[source.id] = max(lastTimestamps[source.id], stream.frames[count-1].Timestamp)
			}
		}
	}
	for _, subject := range rule.FindAbsentSpeakers(lastTimestamps, hasDeletedHistory) {
		selection.addProblem("speaker %q was on air without media or a connection, and can have resent offline media after the "+
			"directories were copied; export from the running servers", subject)
	}
}

// newDeletionFilter returns a function that reports whether source has deleted chunks, and what a server start aired of it is later.
func newDeletionFilter(recording *archive.Archive, rule *history.Rule, source history.Source) func(start media.Epoch) bool {
	return func(start media.Epoch) bool {
		switch {
		case !recording.HasDeletedChunks(source.Speaker, source.Epoch) || recording.IsPartlyDeleted():
			return false
		case recording.HasDeletedHistory(): // A region that missed the deletion keeps starts that ran beside the deleted ones.
			return recording.FollowsDeletedHistory(start) && !rule.HasMatchWithoutNotes(start)
		default: // A deletion that keeps the history precedes go_live.
			return !rule.HasStartedLive()
		}
	}
}

// checkRelayedFrames reports on-air media of source that only the history knows of. It precedes keepOnAirFrames.
func (selection *Selection) checkRelayedFrames(
	collector *history.Collector, source *indexedSource, applied *history.SourceRule, followsDeletion func(start media.Epoch) bool,
) {
	var timestamps []uint32
	for _, stream := range source.streams {
		for _, frame := range stream.frames {
			timestamps = append(timestamps, frame.Timestamp)
		}
	}
	slices.Sort(timestamps)
	if duration := collector.FindMissingDuration(applied, timestamps, followsDeletion); duration > 0 {
		selection.addProblem("a server relayed speaker %d in epoch %016x for up to %v on air of which no source has a frame; "+
			"expected newer data directories of that speaker's region, or the speaker's resend", source.id.Speaker, uint64(source.id.Epoch), duration.Round(time.Millisecond))
	}
}
