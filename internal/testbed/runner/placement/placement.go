// Package placement assigns the hosts of a plan to workers. Every worker computes the same assignment.
package placement

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/testbed/plan"
)

// Placement is the assignment of every host.
type Placement struct {
	// Workers and Slots are indexed by host. A slot is the host's index among those of its worker.
	Workers, Slots []int
	// Hosts lists each worker's hosts in order of slot.
	Hosts [][]int
}

// maxRegionWorkerCount is the most workers that all exchange packets with each other. Each further one means more and smaller
// writes, and fewer repeated payloads on a connection.
const maxRegionWorkerCount = 32

// unit is a set of hosts that share a worker.
type unit struct {
	// partition is the index of the unit's region, or after splitLargeRegions that of its part of the region.
	partition, weight int
	hosts             []int
}

// New is NewWeighted for workerCount equal workers.
func New(run *plan.Plan, workerCount, serverWorkerCount int) (*Placement, error) {
	return NewWeighted(run, slices.Repeat([]float64{1}, max(workerCount, 0)), serverWorkerCount)
}

// NewWeighted assigns the hosts of run to workers, and divides the attendees by their weights, which are above 0.
// The first serverWorkerCount of them get the servers and nothing else; if it is 0, the servers are spread over all workers. A site is never split.
func NewWeighted(run *plan.Plan, weights []float64, serverWorkerCount int) (*Placement, error) {
	return NewByGroups(run, weights, serverWorkerCount, nil)
}

// NewByGroups is NewWeighted, but divides a region of more than maxRegionWorkerCount workers as its servers will, so that the attendees of
// a cell are on few workers. getAddress returns the address of a host that servers see. If it is nil, no region is divided.
func NewByGroups(run *plan.Plan, weights []float64, serverWorkerCount int, getAddress func(host int) netip.Addr) (*Placement, error) {
	workerCount := len(weights)
	if serverWorkerCount < 0 || serverWorkerCount >= workerCount {
		return nil, fmt.Errorf("server worker count is %d, expected 0 to %d, which leaves one of the %d workers for attendees", serverWorkerCount, workerCount-1, workerCount)
	}
	placement := &Placement{Workers: make([]int, run.GetHostCount()), Slots: make([]int, run.GetHostCount()), Hosts: make([][]int, workerCount)}
	for host := range run.Servers {
		placement.assignHost(host, host*cmp.Or(serverWorkerCount, workerCount)/len(run.Servers))
	}
	// A speaker exchanges packets only with servers. Its log is a large share of a part, so each gets another worker.
	for index := range run.Speakers {
		placement.assignHost(run.GetSpeakerHost(index), serverWorkerCount+index%(workerCount-serverWorkerCount))
	}
	units, partitionCount := listUnits(run), len(run.Scenario.Regions)
	if getAddress != nil {
		partitionCount = splitLargeRegions(run, units, workerCount-serverWorkerCount, getAddress)
	}
	capacities := divideWorkers(units, partitionCount, weights[serverWorkerCount:])
	for _, unit := range units {
		remaining := capacities[unit.partition]
		worker := slices.Index(remaining, slices.Max(remaining))
		remaining[worker] -= float64(unit.weight)
		for _, host := range unit.hosts {
			placement.assignHost(host, serverWorkerCount+worker)
		}
	}
	return placement, nil
}

func (placement *Placement) assignHost(host, worker int) {
	placement.Workers[host], placement.Slots[host] = worker, len(placement.Hosts[worker])
	placement.Hosts[worker] = append(placement.Hosts[worker], host)
}

// listUnits returns the sites and the other attendees, heaviest first.
func listUnits(run *plan.Plan) (units []unit) {
	for _, site := range run.Sites {
		hosts := make([]int, len(site.Attendees))
		for index, attendee := range site.Attendees {
			hosts[index] = run.GetAttendeeHost(attendee)
		}
		units = append(units, unit{site.Region, len(hosts), hosts})
	}
	for index, attendee := range run.Attendees {
		if attendee.Site == plan.NoSite {
			units = append(units, unit{attendee.Region, 1, []int{run.GetAttendeeHost(index)}})
		}
	}
	slices.SortStableFunc(units, func(left, right unit) int { return cmp.Compare(right.weight, left.weight) })
	return units
}

// splitLargeRegions gives a region of more than maxRegionWorkerCount workers a partition for each of its servers. Every larger number of
// groups is a multiple of that, so no group spans two partitions, except for the parts of a very large site.
func splitLargeRegions(run *plan.Plan, units []unit, workerCount int, getAddress func(host int) netip.Addr) (partitionCount int) {
	regions := run.Scenario.Regions
	attendeeCounts, firstPartitions, tables := make([]int, len(regions)), make([]int, len(regions)), make([]assignment.Table, len(regions))
	for _, unit := range units {
		attendeeCounts[unit.partition] += unit.weight
	}
	for index := range regions {
		groupCount := 1
		if attendeeCounts[index]*workerCount > maxRegionWorkerCount*len(run.Attendees) {
			groupCount = regions[index].ServerCount
		}
		tables[index].Groups = make([]assignment.Placement, groupCount)
		firstPartitions[index], partitionCount = partitionCount, partitionCount+groupCount
	}
	for index, unit := range units {
		applicant := assignment.Applicant{Site: assignment.HashSite("", getAddress(unit.hosts[0]))}
		units[index].partition = firstPartitions[unit.partition] + int(tables[unit.partition].Assign(applicant, 0).Group)
	}
	return partitionCount
}

// divideWorkers returns the load that each partition may put on each worker. A partition gets consecutive
// workers, so that a worker exchanges packets with few others, and shares those at its boundaries.
func divideWorkers(units []unit, partitionCount int, weights []float64) [][]float64 {
	boundaries := make([]float64, partitionCount+1)
	for _, unit := range units {
		for partition := unit.partition; partition < partitionCount; partition++ {
			boundaries[partition+1] += float64(unit.weight)
		}
	}
	weightSums := []float64{0}
	for worker, weight := range weights {
		weightSums = append(weightSums, weightSums[worker]+weight)
	}
	loadPerWeight, capacities := boundaries[partitionCount]/weightSums[len(weights)], make([][]float64, partitionCount)
	for partition := range capacities {
		for worker := range weights {
			overlap := min(boundaries[partition+1], weightSums[worker+1]*loadPerWeight) - max(boundaries[partition], weightSums[worker]*loadPerWeight)
			capacities[partition] = append(capacities[partition], overlap)
		}
	}
	return capacities
}
