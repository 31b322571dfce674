package archive

import (
	"math"
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// selectVersion1Epochs returns the whole streams of each epoch in chunks that a server of version 1 admitted, and of whose time no history remains.
// A tombstone of that version lists no chunks and covers all of them, but a speaker can resend some after the upgrade. entries is the control log.
func selectVersion1Epochs(entries []control.Entry, chunks ranges.Set) (streams ranges.Set) {
	firstGeneration := uint32(math.MaxUint32) // The generation of a history stream is the Unix time of its server's start.
	for _, part := range chunks {
		if isHistory(part) {
			firstGeneration = min(firstGeneration, part.Stream.Epoch.GetGeneration())
		}
	}
	for _, part := range chunks {
		stream := part.Stream
		hasBinding := func(isSelected func(entry control.Entry) bool) bool {
			return slices.ContainsFunc(entries, func(entry control.Entry) bool {
				return entry.Kind == control.NameSpeaker && entry.Speaker == stream.Speaker && !entry.Epoch.IsOffline() && isSelected(entry)
			})
		}
		if isHistory(part) || stream.Epoch.IsOffline() || stream.Epoch.GetGeneration() >= firstGeneration ||
			!hasBinding(func(entry control.Entry) bool { return entry.IsVersion1 }) ||
			!hasBinding(func(entry control.Entry) bool { return !entry.IsVersion1 }) ||
			hasBinding(func(entry control.Entry) bool { return !entry.IsVersion1 && entry.Epoch <= stream.Epoch }) {
			continue
		}
		for stream.Kind = range media.Kind(media.RecordedKindCount) {
			streams.AddRange(ranges.Range{Stream: stream, End: math.MaxUint32})
		}
	}
	return streams
}
