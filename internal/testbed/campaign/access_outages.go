package campaign

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator"
)

// regionPollInterval is under the time after which a participant takes its region for lost.
const regionPollInterval = 100 * time.Millisecond

// blocksAccess reports whether a fault of this kind interrupts the traffic between its host and every participant or server of its region.
func (kind Kind) blocksAccess() bool {
	return slices.Contains([]Kind{Pause, Isolate, BlockOutgoing, BlockIncoming, BlockToServers, BlockFromServers, ChangeAddress, StopReading, Congest}, kind)
}

// listAccessOutages returns the periods in which such a fault affects a participant.
func (trial *Trial) listAccessOutages() (outages []checker.AccessOutage) {
	for _, fault := range trial.Faults {
		if role, index := trial.Plan.LocateHost(fault.Host); role != link.Server && fault.Kind.blocksAccess() {
			outage := checker.AccessOutage{Period: checker.Period{Start: fault.Start, End: fault.End}, Role: checker.RoleAttendee, Index: index}
			if role == link.Speaker {
				outage.Role = checker.RoleSpeaker
			}
			outages = append(outages, outage)
		}
	}
	return outages
}

// listRegionPolls returns the steps that note when a region with a fallback region has no usable server during the faults.
func (trial *Trial) listRegionPolls() (polls []simulator.Fault) {
	for region, config := range trial.Meeting.Regions {
		for at := trial.Meeting.Uptime; config.FallbackRegion != "" && at < trial.Meeting.Uptime+faultTime; at += regionPollInterval {
			polls = append(polls, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
				if period := (checker.Period{Start: at, End: at + regionPollInterval}); trial.isRegionLost(simulation, region, period) {
					simulation.AddAccessOutage(checker.AccessOutage{Period: period, Role: checker.RoleServer, Index: region})
				}
			}})
		}
	}
	return polls
}

// isRegionLost reports whether some servers of region are stopped or blocked in period, and the others are not ready because of a fault. A server admits
// nobody while it is cut off from all others, or cannot catch up.
func (trial *Trial) isRegionLost(simulation *simulator.Simulation, region int, period checker.Period) (hasFaultyServer bool) {
	for host, server := range trial.Plan.Servers {
		isActive := func(fault Fault) bool {
			return fault.Host == host && (fault.Kind.blocksAccess() || fault.Kind.stopsProgram()) && fault.Start < period.End && period.Start < fault.End
		}
		switch {
		case int(server.Region) != region:
		case trial.hasFault(isActive):
			hasFaultyServer = true
		case simulation.GetNode(host).IsReady() || !trial.canBeUnready(host, period):
			return false
		}
	}
	return hasFaultyServer
}

// canBeUnready reports whether a fault has stopped or blocked the server at host, or cut any of its links to other servers, before the end of period.
func (trial *Trial) canBeUnready(host int, period checker.Period) bool {
	return trial.hasFault(func(fault Fault) bool {
		if role, _ := trial.Plan.LocateHost(fault.Host); role != link.Server || fault.Start >= period.End {
			return false
		}
		return slices.Contains([]Kind{Partition, OneWayPartition, CutBackbone}, fault.Kind) ||
			(fault.Kind == CutLink || fault.Kind == BlockPeer) && (fault.Host == host || fault.Peer == host) ||
			fault.Host == host && (fault.Kind.blocksAccess() || fault.Kind.stopsProgram() || fault.Kind == CutFromServers)
	})
}
