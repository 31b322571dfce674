package checker

import "time"

// Durations is a histogram with a resolution of 1 ms, for a driver's own figures. Its field is exported for encoding only.
type Durations struct{ Counts histogram }

// AddSample counts a negative sample as 0.
func (durations *Durations) AddSample(sample time.Duration) { durations.Counts.addSample(sample) }

// Merge adds the samples of other.
func (durations *Durations) Merge(other Durations) {
	durations.Counts = addSlices(durations.Counts, other.Counts)
}

// GetPercentile returns the sample at share of the sorted samples, in ms.
func (durations *Durations) GetPercentile(share float64) Figure {
	return durations.Counts.getPercentile(share)
}

// CountAbove returns the number of samples, and of those above threshold, which is under 1 s.
func (durations *Durations) CountAbove(threshold time.Duration) (sampleCount, aboveCount int64) {
	for milliseconds, count := range durations.Counts {
		if sampleCount += count; int64(milliseconds) > threshold.Milliseconds() {
			aboveCount += count
		}
	}
	return sampleCount, aboveCount
}
