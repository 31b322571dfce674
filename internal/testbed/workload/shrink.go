package workload

import (
	"context"
	"slices"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// listSimplifications returns the workloads that differ by one step, those that save most time first.
func (workload *Workload) listSimplifications() (candidates []*Workload) {
	addCandidate := func(isPossible bool, simplify func(candidate *Workload)) {
		if isPossible {
			candidate := *workload
			candidate.Classes, candidate.Events = slices.Clone(workload.Classes), slices.Clone(workload.Events)
			simplify(&candidate)
			candidates = append(candidates, &candidate)
		}
	}
	for _, divisor := range []int{8, 2} {
		addCandidate(workload.AttendeeCount >= divisor*minAttendeeCount, func(candidate *Workload) { candidate.AttendeeCount /= divisor })
	}
	for index := range workload.Events {
		addCandidate(true, func(candidate *Workload) { candidate.Events = slices.Delete(candidate.Events, index, index+1) })
	}
	for index, class := range workload.Classes {
		addCandidate(len(workload.Classes) > 1, func(candidate *Workload) { candidate.Classes = slices.Delete(candidate.Classes, index, index+1) })
		addCandidate(class.Site.Size > 0, func(candidate *Workload) { candidate.Classes[index].Site = scenario.Site{} })
		addCandidate(class.Stall != link.Stall{}, func(candidate *Workload) { candidate.Classes[index].Stall = link.Stall{} })
		addCandidate(class.UDPRate > 0, func(candidate *Workload) { candidate.Classes[index].UDPRate = 0 })
	}
	addCandidate(workload.Media != referenceMedia, func(candidate *Workload) { candidate.Media = referenceMedia })
	addCandidate(len(workload.ProcessStalls) > 0, func(candidate *Workload) { candidate.ProcessStalls = nil })
	addCandidate(workload.PagePercent > 0, func(candidate *Workload) { candidate.PagePercent = 0 })
	addCandidate(workload.HasFallbackRegion, func(candidate *Workload) { candidate.HasFallbackRegion = false })
	addCandidate(workload.ChurnPercent > 0, func(candidate *Workload) { candidate.ChurnPercent = 0 })
	addCandidate(workload.PlannedAttendeeCount > workload.AttendeeCount, func(candidate *Workload) {
		candidate.PlannedAttendeeCount = candidate.AttendeeCount
	})
	return candidates
}

// Shrink returns a workload that still has a problem of kind, and none of whose simplifications has.
func (workload *Workload) Shrink(ctx context.Context, options simulator.Options, kind string) (*Workload, error) {
	for _, candidate := range workload.listSimplifications() {
		problems, err := candidate.Simulate(ctx, options)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(problems, func(problem Problem) bool { return problem.Kind == kind }) {
			return candidate.Shrink(ctx, options, kind)
		}
	}
	return workload, nil
}
