// Package placement assigns the hosts of a plan to workers. Every worker computes the same assignment.
package placement

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/testbed/plan"
)

// speakerWeight is a speaker's load in attendees.
const speakerWeight = 3

// Placement is the assignment of every host.
type Placement struct {
	// Workers and Slots are indexed by host. A slot is the host's index among those of its worker.
	Workers, Slots []int
	// Hosts lists each worker's hosts in order of slot.
	Hosts [][]int
}

// unit is a set of hosts that share a worker.
type unit struct {
	region, weight int
	hosts          []int
}

// New assigns the hosts of run to workerCount workers. The first serverWorkerCount of them get the
// servers and nothing else; if it is 0, the servers are spread over all workers. A site is never split.
func New(run *plan.Plan, workerCount, serverWorkerCount int) (*Placement, error) {
	if serverWorkerCount < 0 || serverWorkerCount >= workerCount {
		return nil, fmt.Errorf("server worker count is %d, expected 0 to %d, which leaves one of the %d workers for attendees", serverWorkerCount, workerCount-1, workerCount)
	}
	placement := &Placement{Workers: make([]int, run.GetHostCount()), Slots: make([]int, run.GetHostCount()), Hosts: make([][]int, workerCount)}
	for host := range run.Servers {
		placement.assignHost(host, host*cmp.Or(serverWorkerCount, workerCount)/len(run.Servers))
	}
	units := listUnits(run)
	ranges := divideWorkers(units, len(run.Scenario.Regions), workerCount-serverWorkerCount)
	loads := make([]int, workerCount-serverWorkerCount)
	for _, unit := range units {
		first, end := ranges[unit.region][0], ranges[unit.region][1]
		worker := first + slices.Index(loads[first:end], slices.Min(loads[first:end]))
		loads[worker] += unit.weight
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

// listUnits returns the speakers, sites and other attendees, heaviest first.
func listUnits(run *plan.Plan) (units []unit) {
	for index, speaker := range run.Speakers {
		units = append(units, unit{speaker.Region, speakerWeight, []int{run.GetSpeakerHost(index)}})
	}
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

// divideWorkers gives each region a range of workers in proportion to its load, so that a worker
// exchanges packets with few others. Adjacent regions share the worker at their boundary.
func divideWorkers(units []unit, regionCount, workerCount int) [][2]int {
	cumulative := make([]int, regionCount+1)
	for _, unit := range units {
		for region := unit.region; region < regionCount; region++ {
			cumulative[region+1] += unit.weight
		}
	}
	total, ranges := cumulative[regionCount], make([][2]int, regionCount)
	for region := range ranges {
		ranges[region] = [2]int{cumulative[region] * workerCount / total, (cumulative[region+1]*workerCount + total - 1) / total}
	}
	return ranges
}
