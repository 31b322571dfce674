package store

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
)

// Gap is an interval of region time, after Start up to End, that no held manifest covers.
type Gap struct {
	Start, End clock.Instant
}

// Coverage tracks which region times the held manifests cover, whichever server signed them.
type Coverage struct {
	// NewestEnd is the latest End of any manifest.
	NewestEnd clock.Instant
	// Gaps are before NewestEnd, in ascending order.
	Gaps []Gap
}

// GetContiguousEnd returns the region time up to which nothing recent is missing.
func (coverage *Coverage) GetContiguousEnd() clock.Instant {
	if len(coverage.Gaps) > 0 {
		return coverage.Gaps[0].Start
	}
	return coverage.NewestEnd
}

// addInterval covers the times after start up to end, and reports whether any was not covered before.
func (coverage *Coverage) addInterval(start, end clock.Instant) (isNew bool) {
	if end > coverage.NewestEnd {
		if start > coverage.NewestEnd {
			coverage.Gaps = append(coverage.Gaps, Gap{Start: coverage.NewestEnd, End: start})
		}
		coverage.NewestEnd, isNew = end, true
	}
	for index := len(coverage.Gaps) - 1; index >= 0; index-- {
		gap := coverage.Gaps[index]
		if start >= gap.End || end <= gap.Start {
			continue
		}
		remainders := make([]Gap, 0, 2)
		if gap.Start < start {
			remainders = append(remainders, Gap{Start: gap.Start, End: start})
		}
		if end < gap.End {
			remainders = append(remainders, Gap{Start: end, End: gap.End})
		}
		coverage.Gaps, isNew = slices.Replace(coverage.Gaps, index, index+1, remainders...), true
	}
	return isNew
}

// addGap makes the times after NewestEnd up to end missing, and reports whether there are any.
func (coverage *Coverage) addGap(end clock.Instant) (isNew bool) {
	if isNew = end > coverage.NewestEnd; isNew {
		previousEnd := coverage.NewestEnd
		coverage.NewestEnd = end
		coverage.reopenAfter(previousEnd)
	}
	return isNew
}

// reopenAfter makes the times after limit, up to NewestEnd, one gap.
func (coverage *Coverage) reopenAfter(limit clock.Instant) {
	if first := slices.IndexFunc(coverage.Gaps, func(gap Gap) bool { return gap.End >= limit }); first >= 0 {
		limit, coverage.Gaps = min(limit, coverage.Gaps[first].Start), coverage.Gaps[:first]
	}
	if limit < coverage.NewestEnd {
		coverage.Gaps = append(coverage.Gaps, Gap{Start: limit, End: coverage.NewestEnd})
	}
}

// DropBefore discards the times before limit.
func (coverage *Coverage) DropBefore(limit clock.Instant) {
	coverage.NewestEnd = max(coverage.NewestEnd, limit)
	for len(coverage.Gaps) > 0 && coverage.Gaps[0].End <= limit {
		coverage.Gaps = slices.Delete(coverage.Gaps, 0, 1)
	}
	if len(coverage.Gaps) > 0 {
		coverage.Gaps[0].Start = max(coverage.Gaps[0].Start, limit)
	}
}
