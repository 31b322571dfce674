package export

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/recording/history"
)

// checkAbsentSpeakers reports the speakers whose offline media a backup can lack.
func (selection *Selection) checkAbsentSpeakers(rule *history.Rule, sources []*indexedSource) {
	lastTimestamps := map[history.Source]uint32{}
	for _, source := range sources {
		for _, stream := range source.streams {
			if count := len(stream.frames); count > 0 {
				lastTimestamps[source.id] = max(lastTimestamps[source.id], stream.frames[count-1].Timestamp)
			}
		}
	}
	for _, subject := range rule.FindAbsentSpeakers(lastTimestamps) {
		selection.addProblem("speaker %q was on air without media or a connection, and can have resent offline media after the "+
			"directories were copied; export from the running servers", subject)
	}
}

// checkRelayedFrames reports on-air media of source that only the history knows of. It precedes keepOnAirFrames.
func (selection *Selection) checkRelayedFrames(collector *history.Collector, source *indexedSource, applied *history.SourceRule) {
	var timestamps []uint32
	for _, stream := range source.streams {
		for _, frame := range stream.frames {
			timestamps = append(timestamps, frame.Timestamp)
		}
	}
	slices.Sort(timestamps)
	if duration := collector.FindMissingDuration(applied, timestamps); duration > 0 {
		selection.addProblem("a server relayed speaker %d in epoch %016x for up to %v on air of which no source has a frame; "+
			"expected newer data directories of that speaker's region, or the speaker's resend", source.id.Speaker, uint64(source.id.Epoch), duration.Round(time.Millisecond))
	}
}
