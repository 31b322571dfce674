package regionclock

import (
	"time"
)

// maxUnusedAge bounds the age in the rank of a timeline that nobody uses.
const maxUnusedAge = 5 * time.Second

// NoteUnused tells that this server has admitted nobody yet. A timeline that it has founded alone then loses against those
// that siblings have founded since, whose replacement would cost their attendees audio.
func (keeper *Keeper) NoteUnused() {
	rank := keeper.env.GetWallTime().UnixMilli()
	hasHeardSibling := len(keeper.offsets) > 0
	if keeper.current.Region.ID != 0 && !hasHeardSibling && rank-keeper.current.rank > maxUnusedAge.Milliseconds() {
		keeper.current.rank = rank
	}
}
