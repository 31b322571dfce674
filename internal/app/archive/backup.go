package archive

import (
	"fmt"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/ranges"
)

// excludeUncopiedChunks stops expecting the chunks from after the programme that an intact source lists and lacks: a copy
// of a running server can have a later ledger than segment, and can be restored. It follows the reads, and returns the number of those chunks.
func (archive *Archive) excludeUncopiedChunks() (chunkCount uint64) {
	var excluded ranges.Set
	absent := archive.extent.GetChunksAfterEnd().GetDifference(archive.visited).GetDifference(archive.deleted)
	for _, state := range archive.sources {
		if (state.listing.isPossibleBackup || state.listing.IsReconciled) && state.damage == nil && state.readError == nil {
			excluded.AddSet(state.expected.GetIntersection(absent))
			state.expected = state.expected.GetDifference(absent)
		}
	}
	return excluded.GetCounterCount()
}

// describeUnfinishedSpeakers returns a problem for each epoch whose speaker can have saved on-air chunks after the directories
// were copied. The servers take none from a speaker whom a producer has removed.
func (archive *Archive) describeUnfinishedSpeakers() (problems []string) {
	var entries []control.Entry
	for _, state := range archive.sources {
		entries = append(entries, state.listing.Control.getEntries()...)
	}
	snapshot := control.NewLog(entries...).GetSnapshot(archive.meeting, false, nil)
	for _, source := range archive.extent.FindUnfinishedSources(archive.visited.GetUnion(archive.deleted)) {
		if !snapshot.IsRevoked(snapshot.GetSpeakerAt(source.Speaker, source.Epoch).Subject) {
			problems = append(problems, fmt.Sprintf("speaker %d in epoch %016x was on air or had unsent media when the directories last "+
				"recorded it, and can have resent media since", source.Speaker, uint64(source.Epoch)))
		}
	}
	return problems
}
