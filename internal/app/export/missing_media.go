package export

import (
	"math"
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

// newDeletionFilter returns a function that gives the timestamp from which what a server start aired of source is later than its
// deleted chunks. That is math.MaxUint32 if it is unknown, or source has no deleted chunks.
func newDeletionFilter(recording *archive.Archive, rule *history.Rule, source history.Source) func(start media.Epoch) uint32 {
	return func(start media.Epoch) uint32 {
		switch {
		case !recording.HasDeletedChunks(source.Speaker, source.Epoch) || recording.IsPartlyDeleted():
		case recording.HasDeletedHistory(): // A region that missed the deletion keeps starts that ran beside the deleted ones.
			if recording.FollowsDeletedHistory(start) && !rule.HasMatchWithoutNotes(start) {
				return 0
			}
		case rule.HasStartedLive(): // A deletion that keeps the history precedes go_live.
			return rule.GetGoLiveTimestamp(source)
		default:
			return 0
		}
		return math.MaxUint32
	}
}

// checkRelayedFrames reports on-air media of source that only the history knows of. It precedes keepOnAirFrames.
func (selection *Selection) checkRelayedFrames(
	collector *history.Collector, source *indexedSource, applied *history.SourceRule, getDeletionBound func(start media.Epoch) uint32,
) {
	var timestamps []uint32
	for _, stream := range source.streams {
		for _, frame := range stream.frames {
			timestamps = append(timestamps, frame.Timestamp)
		}
	}
	slices.Sort(timestamps)
	if duration := collector.FindMissingDuration(applied, timestamps, getDeletionBound); duration > 0 {
		selection.addProblem("a server relayed speaker %d in epoch %016x for up to %v on air of which no source has a frame; "+
			"expected newer data directories of that speaker's region, or the speaker's resend", source.id.Speaker, uint64(source.id.Epoch), duration.Round(time.Millisecond))
	}
}
