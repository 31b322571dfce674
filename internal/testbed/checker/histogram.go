package checker

import (
	"math"
	"math/bits"
	"time"
)

// exactBits sets the resolution of a histogram: 1 ms below 2^exactBits ms, and 0.2% above.
const exactBits = 10

// histogram counts durations, rounded up to whole milliseconds.
type histogram []int64

func (counts *histogram) addSample(sample time.Duration) {
	milliseconds := uint64((max(sample, 0) + time.Millisecond - 1) / time.Millisecond)
	shift := max(bits.Len64(milliseconds)-exactBits, 0)
	index := shift<<(exactBits-1) + int(milliseconds>>shift)
	*counts = extendSlice(*counts, index+1)
	(*counts)[index]++
}

// getPercentile returns the upper bound in ms of the bucket that holds the sample at share of the
// sorted samples.
func (counts histogram) getPercentile(share float64) Figure {
	var total int64
	for _, count := range counts {
		total += count
	}
	remaining := getRank(total, share)
	for index, count := range counts {
		if remaining -= count; remaining <= 0 && total > 0 {
			shift := max(index>>(exactBits-1)-1, 0)
			return Figure((index-shift<<(exactBits-1)+1)<<shift - 1)
		}
	}
	return getMissingFigure()
}

// getRank returns the nearest rank, from 1, of the percentile at share among sampleCount samples.
func getRank(sampleCount int64, share float64) int64 {
	return max(1, int64(math.Ceil(float64(sampleCount)*share-1e-9)))
}

// extendSlice appends zero values until values has at least length elements.
func extendSlice[S ~[]T, T any](values S, length int) S {
	if len(values) >= length {
		return values
	}
	return append(values, make(S, length-len(values))...)
}

// addSlices adds other to sums, element by element.
func addSlices[S ~[]int64](sums, other S) S {
	sums = extendSlice(sums, len(other))
	for index, value := range other {
		sums[index] += value
	}
	return sums
}
