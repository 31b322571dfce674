package scenario

import (
	"fmt"
	"math"
	"slices"
)

// MultiplyRoundingUp returns count times factor, rounded up. It ignores the binary rounding error of
// a decimal factor, so 100 times 0.07 is 7.
func MultiplyRoundingUp(count int, factor float64) int {
	return int(math.Ceil(float64(count) * factor * (1 - 1e-12)))
}

// ApplyScale returns a copy in which every count of attendees is multiplied by scale and rounded up.
func (scenario *Scenario) ApplyScale(scale float64) (*Scenario, error) {
	if !(scale > 0 && scale <= maxScale) {
		return nil, fmt.Errorf("scale is %v, expected above 0 and at most %d", scale, maxScale)
	}
	scaled := *scenario
	scaled.Scale *= scale
	scaled.Regions, scaled.Events = slices.Clone(scenario.Regions), slices.Clone(scenario.Events)
	for index := range scaled.Regions {
		region := &scaled.Regions[index]
		region.AttendeeCount = MultiplyRoundingUp(region.AttendeeCount, scale)
	}
	for index := range scaled.Events {
		event := &scaled.Events[index]
		event.Select.Count = MultiplyRoundingUp(event.Select.Count, scale)
		if event.Action == ActionJoin {
			event.Count = MultiplyRoundingUp(event.Count, scale)
		}
	}
	if count := scaled.estimateAttendeeCount(); count > maxAttendeeCount {
		return nil, fmt.Errorf("scale %v gives %.0f attendees including joins and churn, expected at most %d", scale, count, maxAttendeeCount)
	}
	return &scaled, nil
}

// estimateAttendeeCount returns an upper estimate of the attendees that are ever present.
func (scenario *Scenario) estimateAttendeeCount() float64 {
	count := 0
	for _, region := range scenario.Regions {
		count += region.AttendeeCount
	}
	for _, event := range scenario.Events {
		if event.Action == ActionJoin {
			count += event.Count
		}
	}
	return float64(count) * (1 + scenario.Churn.PerMinute/2*(scenario.Warmup+scenario.Duration).Minutes())
}
