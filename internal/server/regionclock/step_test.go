package regionclock_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/server/regionclock"
)

func TestStepNeedsThreeSubjectsAndOutlastsAFalseOne(t *testing.T) {
	type measurement struct {
		subject          string
		previousID       uint16
		step, errorBound time.Duration
	}
	for name, testCase := range map[string]struct {
		measurements []measurement
		expected     regionclock.Step
	}{
		"honest":            {[]measurement{{"a", 1, 100, 20}, {"b", 1, 110, 20}, {"c", 1, 90, 40}}, regionclock.Step{Duration: 105, ErrorBound: 25}},
		"one false":         {[]measurement{{"a", 1, time.Hour, 0}, {"b", 1, 110, 20}, {"c", 1, 90, 30}}, regionclock.Step{Duration: 110, ErrorBound: 20}},
		"repeated subject":  {measurements: []measurement{{"a", 1, 100, 20}, {"a", 1, 100, 20}, {"b", 1, 100, 20}}},
		"another timeline":  {measurements: []measurement{{"a", 2, 100, 20}, {"b", 1, 100, 20}, {"c", 1, 100, 20}}},
		"step out of range": {measurements: []measurement{{"a", 1, 1 << 62, 20}, {"b", 1, 100, 20}, {"c", 1, 100, 20}}},
	} {
		var estimator regionclock.StepEstimator
		var actual regionclock.Step
		for _, added := range testCase.measurements {
			actual, _ = estimator.AddWitness(added.subject, added.previousID, regionclock.Step{Duration: added.step, ErrorBound: added.errorBound})
		}
		if actual != testCase.expected {
			t.Errorf("%s: the step is %+v, expected %+v", name, actual, testCase.expected)
		}
	}
}
