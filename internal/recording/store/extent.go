package store

import (
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
)

// extentState describes the chunks that this start has written or read. The scrub reads every segment once.
type extentState struct {
	extent history.Extent
	notes  ranges.Set
	// unmarked has the media that can have been on air.
	unmarked ranges.Set
}

func (state *extentState) addChunks(chunks []media.Chunk) {
	for _, chunk := range chunks {
		if !history.IsHistoryStream(chunk.Stream) {
			if header, _, _ := media.ParseBody(chunk.Body); header.Mark == media.OnAir {
				state.unmarked.AddCounter(chunk.Stream, chunk.Counter)
			}
		} else if !state.notes.HasCounter(chunk.Stream, chunk.Counter) {
			state.notes.AddCounter(chunk.Stream, chunk.Counter)
			state.extent.AddNote(chunk)
		}
	}
}

// excludeChunksAfterEnd returns chunks without those that follow the programme. A restored copy of a running server can
// list them in its ledger although no segment has them, so their absence is no fault.
func (state *extentState) excludeChunksAfterEnd(chunks ranges.Set) ranges.Set {
	if len(chunks) == 0 {
		return nil
	}
	return chunks.GetDifference(state.extent.GetChunksAfterEnd())
}
