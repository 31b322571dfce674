package tracker

import "example.com/meshrelay/internal/protocol/media/stripe"

// IsExpendable reports whether the stripe at index is main video that earns the budget less through member than it costs.
func (tracker *Tracker) IsExpendable(member *Member, index int) bool {
	own := &member.nodes[index]
	return own.tree.class == stripe.FullLevel && own.weight < EarningWeight && !tracker.isEarningSeed(own)
}

// NoteUnpaidChunk takes a planned chunk on stripes that expired because the budget could not pay for it. A member that loses
// main video has no picture at all, so its stripe is placed again at the next tick, or the member falls to thumbnails.
func (tracker *Tracker) NoteUnpaidChunk(member *Member, stripes stripe.Mask) {
	for index := range (stripes & member.GetServerStripes()).IterateIndices() {
		if tracker.IsExpendable(member, index) {
			tracker.orphanNode(&member.nodes[index])
		}
	}
}

// IsAwaitingSubtree reports whether member joined within overloadDuration, so that its descendants may still follow it here.
func (tracker *Tracker) IsAwaitingSubtree(member *Member) bool {
	return tracker.now.Sub(member.joinTime) < overloadDuration
}
