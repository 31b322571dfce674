package speaker

import (
	"bytes"
	"slices"

	"example.com/meshrelay/internal/protocol/media"
)

// duplicateFinder pairs the chunks of a key frame that is both main video and thumbnail. The zero value is ready for use.
type duplicateFinder struct {
	// unpaired has the chunks of the latest key frame of either kind, unless they have been paired.
	unpaired []*outgoingChunk
	// isSingleLayer is true from a pair until the thumbnail has a delta frame.
	isSingleLayer bool
}

// addFrame takes the chunks of a frame of kind that has entered the live queue.
func (finder *duplicateFinder) addFrame(kind media.Kind, isKey bool, chunks []*outgoingChunk) {
	hasSamePayload := func(left, right *outgoingChunk) bool {
		return left.Stream.Kind != right.Stream.Kind && left.Stream.Epoch == right.Stream.Epoch && bytes.Equal(left.GetPayload(), right.GetPayload())
	}
	switch {
	case kind != media.MainVideo && kind != media.ThumbnailVideo:
	case !isKey:
		finder.isSingleLayer = finder.isSingleLayer && kind == media.MainVideo
	case slices.EqualFunc(chunks, finder.unpaired, hasSamePayload):
		for index, chunk := range chunks {
			chunk.duplicate, finder.unpaired[index].duplicate = finder.unpaired[index], chunk
		}
		finder.unpaired, finder.isSingleLayer = nil, true
	default:
		finder.unpaired = slices.Clone(chunks)
	}
}
