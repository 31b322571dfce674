package recording

import "slices"

// MaxRevisionDuration bounds Revision.Duration to three encoded bytes, about 200 s.
const MaxRevisionDuration = 1<<21 - 1

// Revision states that an arrival at the timestamp End lowered an encoder's least delay by Duration. Each of that encoder's frames with a
// source timestamp from First up to End can have been captured that much earlier.
type Revision struct{ First, End, Duration uint32 }

// Revisions has the oldest first, and ends with its unused elements, which are zero.
type Revisions [6]Revision

func mergeRevisions(earlier, later Revision) Revision {
	return Revision{First: min(earlier.First, later.First), End: max(earlier.End, later.End), Duration: min(earlier.Duration+later.Duration, MaxRevisionDuration)}
}

// AddRevision makes room by merging the two neighbors with the least sum. That lowers no result of SumDurations.
func (revisions *Revisions) AddRevision(added Revision) {
	if index := slices.Index(revisions[:], Revision{}); index >= 0 {
		revisions[index] = added
		return
	}
	all := slices.Concat(revisions[:], []Revision{added})
	bestIndex := 0
	for index := range revisions {
		if all[index].Duration+all[index+1].Duration < all[bestIndex].Duration+all[bestIndex+1].Duration {
			bestIndex = index
		}
	}
	copy(revisions[:], slices.Replace(all, bestIndex, bestIndex+2, mergeRevisions(all[bestIndex], all[bestIndex+1])))
}

// SumDurations returns by how much the frame with sourceTimestamp can have been captured earlier.
func (revisions *Revisions) SumDurations(sourceTimestamp uint32) (duration uint32) {
	for _, revision := range revisions {
		// The encoding of a source age rounds it up.
		if sourceTimestamp+1 >= revision.First && sourceTimestamp < revision.End {
			duration += revision.Duration
		}
	}
	return duration
}
