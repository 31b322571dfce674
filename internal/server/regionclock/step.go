package regionclock

import (
	"slices"
	"time"
)

const (
	// MinWitnessCount subjects must have measured a step, so that one false measurement cannot move it.
	MinWitnessCount = 3
	// maxWitnessCount bounds the measurements that are kept for one timeline.
	maxWitnessCount = 64
	// maxStep keeps the sums of a step and its error bound from overflowing.
	maxStep = 1 << 61
)

// Step is the region time of one timeline minus that of a previous one. It is wrong by at most ErrorBound.
type Step struct{ Duration, ErrorBound time.Duration }

type witness struct {
	subject    string
	previousID uint16
	step       Step
}

// StepEstimator combines the steps that attendees have measured from earlier timelines to one new timeline. Only they can:
// a server's monotonic clock starts anew after a power loss, and its wall clock may be wrong by seconds.
type StepEstimator struct{ witnesses []witness }

// AddWitness records the first measurement of subject. It returns the step from the timeline previousID once MinWitnessCount
// subjects have measured that. Its bounds are the medians of theirs, so they hold if those of a majority do.
func (estimator *StepEstimator) AddWitness(subject string, previousID uint16, measured Step) (step Step, isKnown bool) {
	isRepeated := slices.ContainsFunc(estimator.witnesses, func(other witness) bool { return other.subject == subject })
	if !isRepeated && len(estimator.witnesses) < maxWitnessCount && measured.Duration.Abs() < maxStep {
		estimator.witnesses = append(estimator.witnesses, witness{subject: subject, previousID: previousID, step: measured})
	}
	var lowerBounds, upperBounds []time.Duration
	for _, other := range estimator.witnesses {
		if other.previousID == previousID {
			lowerBounds = append(lowerBounds, other.step.Duration-other.step.ErrorBound)
			upperBounds = append(upperBounds, other.step.Duration+other.step.ErrorBound)
		}
	}
	if len(lowerBounds) < MinWitnessCount {
		return Step{}, false
	}
	slices.Sort(lowerBounds)
	slices.Sort(upperBounds)
	lower, upper := lowerBounds[(len(lowerBounds)-1)/2], upperBounds[len(upperBounds)/2]
	return Step{Duration: lower + (upper-lower)/2, ErrorBound: (upper - lower + 1) / 2}, true
}
