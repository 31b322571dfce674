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

// reconnectionTime spans the timeout of a pending dial between two servers, the next handshake and the exchange of their control logs.
const reconnectionTime = 2 * time.Second

// blocksAccess reports whether a fault of this kind interrupts the traffic between its host and every participant or server of its region.
func (kind Kind) blocksAccess() bool {
	return slices.Contains([]Kind{Pause, Stall, Isolate, BlockOutgoing, BlockIncoming, BlockToServers, BlockFromServers, ChangeAddress, StopReading, Congest}, kind)
}

// listAccessOutages returns the periods in which such a fault affects a participant.
func (trial *Trial) listAccessOutages() (outages []checker.AccessOutage) {
	for _, fault := range trial.Faults {
		if role, _ := trial.Plan.LocateHost(fault.Host); role != link.Server && fault.Kind.blocksAccess() {
			outages = append(outages, trial.newAccessOutage(fault.Host, checker.Period{Start: fault.Start, End: fault.End}))
		}
	}
	return outages
}

func (trial *Trial) newAccessOutage(participant int, period checker.Period) checker.AccessOutage {
	role, index := trial.Plan.LocateHost(participant)
	if role == link.Speaker {
		return checker.AccessOutage{Period: period, Role: checker.RoleSpeaker, Index: index}
	}
	return checker.AccessOutage{Period: period, Role: checker.RoleAttendee, Index: index}
}

// regionPoller notes when a region with a fallback region has no usable server, for everybody or for one participant.
type regionPoller struct {
	trial  *Trial
	region int
	// readyTimes has the last poll at which each server of the plan was ready, or 0.
	readyTimes []time.Duration
}

// listRegionPolls returns the steps of each regionPoller during the faults.
func (trial *Trial) listRegionPolls() (polls []simulator.Fault) {
	for region, config := range trial.Meeting.Regions {
		poller := &regionPoller{trial: trial, region: region, readyTimes: make([]time.Duration, len(trial.Plan.Servers))}
		for at := trial.Meeting.Uptime; config.FallbackRegion != "" && at < trial.Meeting.Uptime+faultTime; at += regionPollInterval {
			polls = append(polls, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
				isReady := func(host int) bool { return simulation.GetNode(host).IsReady() }
				for _, outage := range poller.listOutages(checker.Period{Start: at, End: at + regionPollInterval}, isReady) {
					simulation.AddAccessOutage(outage)
				}
			}})
		}
	}
	return polls
}

func (fault Fault) overlapsPeriod(period checker.Period) bool {
	return fault.Start < period.End && period.Start < fault.End
}

// listOutages returns an outage of the region if it has no usable server in period, and otherwise one of each participant that is blocked from
// all usable ones. A region whose servers all run and have been ready is not lost.
func (poller *regionPoller) listOutages(period checker.Period, isReady func(host int) bool) (outages []checker.AccessOutage) {
	trial := poller.trial
	var usableHosts []int
	var hasAbsentServer bool
	for host, server := range trial.Plan.Servers {
		isFaulty := func(fault Fault) bool {
			return fault.Host == host && (fault.Kind.blocksAccess() || fault.Kind.stopsProgram()) && fault.overlapsPeriod(period)
		}
		switch {
		case int(server.Region) != poller.region:
		case trial.hasFault(isFaulty):
			hasAbsentServer = true
		case isReady(host):
			usableHosts, poller.readyTimes[host] = append(usableHosts, host), period.End
		case !poller.canBeUnready(host, period):
			usableHosts = append(usableHosts, host)
		case poller.readyTimes[host] == 0:
			hasAbsentServer = true
		}
	}
	if len(usableHosts) == 0 && hasAbsentServer {
		return []checker.AccessOutage{{Period: period, Role: checker.RoleServer, Index: poller.region}}
	}
	for _, fault := range trial.Faults {
		participant := max(fault.Host, fault.Peer) // The plan lists the servers first.
		canReach := func(server int) bool { return !trial.isPathBlocked(participant, server, period) }
		if fault.Kind == BlockPeer && participant >= len(trial.Plan.Servers) && len(usableHosts) > 0 && !slices.ContainsFunc(usableHosts, canReach) {
			outages = append(outages, trial.newAccessOutage(participant, period))
		}
	}
	return outages
}

// isPathBlocked reports whether a BlockPeer drops the packets between two hosts in either direction.
func (trial *Trial) isPathBlocked(host, peer int, period checker.Period) bool {
	return trial.hasFault(func(fault Fault) bool {
		return fault.Kind == BlockPeer && fault.overlapsPeriod(period) && (fault.Host == host && fault.Peer == peer || fault.Host == peer && fault.Peer == host)
	})
}

// canBeUnready reports whether a link of the server at host to other servers is cut or was within reconnectionTime, or the server has not
// been ready since a fault of its own. It admits nobody while it is cut off from all others, or cannot catch up.
func (poller *regionPoller) canBeUnready(host int, period checker.Period) bool {
	trial := poller.trial
	return trial.hasFault(func(fault Fault) bool {
		if role, _ := trial.Plan.LocateHost(fault.Host); role != link.Server || fault.Start >= period.End {
			return false
		}
		if fault.Host == host && (fault.Kind.blocksAccess() || fault.Kind.stopsProgram()) {
			return poller.readyTimes[host] < fault.End+reconnectionTime
		}
		isLinkFault := slices.Contains([]Kind{Partition, OneWayPartition, CutBackbone}, fault.Kind) || fault.Kind == CutFromServers && fault.Host == host ||
			(fault.Kind == CutLink || fault.Kind == BlockPeer) && (fault.Host == host || fault.Peer == host) && fault.Peer < len(trial.Plan.Servers)
		return isLinkFault && period.Start < fault.End+reconnectionTime
	})
}
