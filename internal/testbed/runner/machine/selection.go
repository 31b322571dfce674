package machine

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// stallCost is how much more a share of steal time lowers a machine's rank than its capacity. A machine is rarely short of
// capacity, and its stalls make a run invalid. journal/measurements/pages-per-vcpu.md has the figures.
const stallCost = 4

// Selection is the input of SelectHosts.
type Selection struct {
	ServerWorkerCount int
	// ServerCoreCount, unless it is 0, reserves the machines with that many cores for servers, and gives servers no others.
	ServerCoreCount int
	// AttendeeWorkerCount, unless it is 0, is the most machines that get attendees.
	AttendeeWorkerCount int
	// MaxStealShare is the steal time above which a machine gets no attendees.
	MaxStealShare float64
}

// getCoreCapacity grows with the root of Speed, since the probe waits for memory more than a worker does.
func (probe *Probe) getCoreCapacity() float64 { return math.Sqrt(probe.Speed) * (1 - probe.StealShare) }

func (probe *Probe) getRank() float64 {
	return math.Sqrt(probe.Speed) * (1 - stallCost*(probe.StealShare+probe.LateShare))
}

// SelectHosts returns the best machines for the servers, and then those for the attendees with their weights, each best first.
func SelectHosts(probes []Probe, selection Selection) ([]Host, error) {
	probes = slices.Clone(probes)
	slices.SortStableFunc(probes, func(left, right Probe) int { return cmp.Compare(right.getRank(), left.getRank()) })
	var servers, others []Host
	isSeen := map[string]bool{}
	for _, probe := range probes {
		if isSeen[probe.Address] || probe.Address == "" || !(probe.CoreCount > 0 && probe.getCoreCapacity() > 0) {
			return nil, fmt.Errorf("probe is %+v, expected one result of `bench probe` for each address", probe)
		}
		isSeen[probe.Address] = true
		isReserved, host := probe.CoreCount == selection.ServerCoreCount, Host{probe.Address, float64(probe.CoreCount) * probe.getCoreCapacity()}
		switch {
		case len(servers) < selection.ServerWorkerCount && (isReserved || selection.ServerCoreCount == 0):
			servers = append(servers, host)
		case !isReserved && probe.StealShare <= selection.MaxStealShare && len(others) < cmp.Or(selection.AttendeeWorkerCount, len(probes)):
			others = append(others, host)
		}
	}
	if len(servers) < selection.ServerWorkerCount || len(others) == 0 {
		return nil, fmt.Errorf("%d of %d machines qualify for servers and %d for attendees, expected %d and at least 1", len(servers), len(probes), len(others), selection.ServerWorkerCount)
	}
	return append(servers, others...), nil
}
