package protocol

import (
	"slices"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

// SplitPoll divides poll, which is of one speaker, by epochs into polls whose reports fit a datagram. The last one has Chunks and
// the newest epochs. Each report has the oldest epoch of OnAir.Chunks, which shows that they are of one program.
func SplitPoll(poll Poll) []Poll {
	var buffer [recording.MaxMessageBytes]byte
	if _, isWhole := poll.appendFields(buffer[:0]); isWhole {
		return []Poll{poll}
	}
	var epochs []media.Epoch
	for _, part := range slices.Concat(poll.OnAir.Chunks, poll.OnAir.EarlierChunks, poll.Saved) {
		epochs = append(epochs, part.Stream.Epoch)
	}
	slices.Sort(epochs)
	epochs = slices.Compact(epochs)
	empty := Poll{SendTime: poll.SendTime, OnAir: recording.OnAirReport{State: poll.OnAir.State}}
	if len(poll.OnAir.Chunks) > 0 {
		empty.OnAir.Chunks = selectEpoch(poll.OnAir.Chunks, poll.OnAir.Chunks[0].Stream.Epoch)
	}
	addEpoch := func(part Poll, epoch media.Epoch) Poll {
		part.OnAir.Chunks = part.OnAir.Chunks.GetUnion(selectEpoch(poll.OnAir.Chunks, epoch))
		part.OnAir.EarlierChunks = part.OnAir.EarlierChunks.GetUnion(selectEpoch(poll.OnAir.EarlierChunks, epoch))
		part.Saved = part.Saved.GetUnion(selectEpoch(poll.Saved, epoch))
		return part
	}
	parts := []Poll{empty}
	parts[0].Chunks = poll.Chunks
	for index, epoch := range slices.Backward(epochs) {
		extended := addEpoch(parts[0], epoch)
		if _, isWhole := extended.appendFields(buffer[:0]); isWhole || index == len(epochs)-1 {
			parts[0] = extended
		} else {
			parts = slices.Insert(parts, 0, addEpoch(empty, epoch))
		}
	}
	return parts
}

func selectEpoch(set ranges.Set, epoch media.Epoch) (selected ranges.Set) {
	for _, part := range set {
		if part.Stream.Epoch == epoch {
			selected = append(selected, part)
		}
	}
	return selected
}
