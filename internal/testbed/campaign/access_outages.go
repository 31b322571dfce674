package campaign

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
)

// blocksAccess reports whether a fault of this kind interrupts the traffic between its host and every participant or server of its region.
func (kind Kind) blocksAccess() bool {
	return slices.Contains([]Kind{Pause, Isolate, BlockOutgoing, BlockIncoming, BlockToServers, BlockFromServers, ChangeAddress, StopReading, Congest}, kind)
}

// listAccessOutages returns the periods in which such a fault affects a participant, or the last working server of a region.
func (trial *Trial) listAccessOutages() (outages []checker.AccessOutage) {
	run := trial.Plan
	for _, fault := range trial.Faults {
		if !fault.Kind.blocksAccess() && !fault.Kind.stopsProgram() {
			continue
		}
		outage := checker.AccessOutage{Period: checker.Period{Start: fault.Start, End: fault.End}}
		isBlocked := fault.Kind.blocksAccess()
		switch role, index := run.LocateHost(fault.Host); role {
		case link.Server:
			outage.Role, outage.Index = checker.RoleServer, int(run.Servers[index].Region)
			isBlocked = trial.areAllServersFaulty(outage.Index, fault.Start)
		case link.Speaker:
			outage.Role, outage.Index = checker.RoleSpeaker, index
		default:
			outage.Role, outage.Index = checker.RoleAttendee, index
		}
		if isBlocked {
			outages = append(outages, outage)
		}
	}
	return outages
}

// areAllServersFaulty reports whether each server of region is stopped or blocked at the time at.
func (trial *Trial) areAllServersFaulty(region int, at time.Duration) bool {
	for host, server := range trial.Plan.Servers {
		isActive := func(fault Fault) bool {
			return fault.Host == host && (fault.Kind.blocksAccess() || fault.Kind.stopsProgram()) && fault.Start <= at && at < fault.End
		}
		if int(server.Region) == region && !slices.ContainsFunc(trial.Faults, isActive) {
			return false
		}
	}
	return true
}
