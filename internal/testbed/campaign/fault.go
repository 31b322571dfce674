package campaign

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/misbehavior"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// Kind is what a Fault does to its host.
type Kind string

// The program of the first five kinds starts again at the fault's End.
const (
	// Crash kills the program, whose completed writes survive.
	Crash Kind = "crash"
	// PowerLoss also drops or tears unsynced writes.
	PowerLoss Kind = "power_loss"
	// OldDisk is a PowerLoss after which the disk is as it was at half the time.
	OldDisk Kind = "old_disk"
	// EmptyDisk is a PowerLoss after which the disk is empty.
	EmptyDisk Kind = "empty_disk"
	// Leave makes an attendee send a Goodbye.
	Leave Kind = "leave"

	Pause Kind = "pause"
	// Stall freezes an attendee or a server repeatedly. Unlike in a Pause, the checker excuses nothing.
	Stall Kind = "stall"
	// Police drops an attendee's UDP above a rate.
	Police        Kind = "police"
	Isolate       Kind = "isolate"
	BlockOutgoing Kind = "block_outgoing"
	BlockIncoming Kind = "block_incoming"
	// BlockPeer drops the host's packets to the fault's Peer, and no others.
	BlockPeer Kind = "block_peer"
	// CutLink drops the packets between two servers, and CutFromServers those between one server and all others.
	CutLink        Kind = "cut_link"
	CutFromServers Kind = "cut_from_servers"
	// CutBackbone drops the packets between the servers of the host's region and those of all others. Unlike in a Partition, its
	// participants still reach their fallback region.
	CutBackbone Kind = "cut_backbone"
	// BlockToServers drops a host's packets to all servers of its region, and BlockFromServers their packets to it.
	BlockToServers   Kind = "block_to_servers"
	BlockFromServers Kind = "block_from_servers"
	// Partition separates the host's region from all others, and OneWayPartition drops the packets from
	// the host's region to the Peer's.
	Partition       Kind = "partition"
	OneWayPartition Kind = "one_way_partition"
	Reorder         Kind = "reorder"
	Duplicate       Kind = "duplicate"
	SmallMTU        Kind = "mtu_1280"
	// Congest gives the host 10% loss and an uplink of 500 kbit/s behind a deep queue.
	Congest       Kind = "congest"
	ChangeAddress Kind = "change_address"
	// StopReading makes a host stop reading its TCP connections.
	StopReading Kind = "stop_reading"
	// The wall clock steps by an hour at Start, and stays wrong.
	ClockForward  Kind = "clock_forward"
	ClockBackward Kind = "clock_backward"
	// The wall clock steps by clockSkew at Start, and back at End.
	ClockAhead  Kind = "clock_ahead"
	ClockBehind Kind = "clock_behind"
	// The next three kinds damage one file at Start.
	FlipBit    Kind = "flip_bit"
	ZeroRange  Kind = "zero_range"
	DeleteFile Kind = "delete_file"

	SlowDisk Kind = "slow_disk"
	FullDisk Kind = "full_disk"
	// SecondProgram starts another program with the speaker's token on another host, for good.
	SecondProgram Kind = "second_program"
	// StillScreen limits a speaker's main video to key frames, and Talk makes a speaker talk outside their turn.
	StillScreen Kind = "still_screen"
	Talk        Kind = "talk"
	// ChangeLanguage makes an attendee select a random language at Start, and another at End.
	ChangeLanguage Kind = "change_language"
	// Rewind makes an attendee jump back at Start, and return to live at End. It does so again after the faults.
	Rewind Kind = "rewind"

	Corrupt    = Kind(scenario.MisbehaviorCorrupt)
	Withhold   = Kind(scenario.MisbehaviorWithhold)
	Greedy     = Kind(scenario.MisbehaviorGreedy)
	Overreport = Kind(misbehavior.Overreport)
)

const (
	reorderShare, reorderDelay = 0.2, 60 * time.Millisecond
	duplicateShare             = 0.2
	smallMTU                   = 1280
	slowDiskLatency            = 400 * time.Millisecond
	clockSkew                  = 25 * time.Second
	congestedLoss              = 0.1
	congestedUplink            = 500_000
	congestedQueue             = 800 * time.Millisecond
)

// Fault is one disturbance of a trial.
type Fault struct {
	Kind Kind
	// Host and Peer are host indexes of the plan.
	Host, Peer int
	Start, End time.Duration
}

func describeHost(run *plan.Plan, host int) string {
	switch role, index := run.LocateHost(host); role {
	case link.Server:
		return fmt.Sprintf("server-%s-%d", run.Scenario.Regions[run.Servers[index].Region].Name, run.Servers[index].Index)
	case link.Speaker:
		return fmt.Sprintf("speaker-%d (region%d)", index, run.Speakers[index].Region)
	default:
		attendee := &run.Attendees[index]
		return fmt.Sprintf("attendee-%d (region%d, %s)", index, attendee.Region, run.Scenario.AccessClasses[attendee.Class].Name)
	}
}

func (fault *Fault) describeFault(run *plan.Plan) string {
	text := fmt.Sprintf("%6.3f s to %6.3f s: %s of %s", fault.Start.Seconds(), fault.End.Seconds(), fault.Kind, describeHost(run, fault.Host))
	switch {
	case fault.Kind == StartWaiting || fault.Kind == Delete || fault.Kind == BackUp:
		text = fmt.Sprintf("%6.3f s: %s", fault.Start.Seconds(), fault.Kind)
	case fault.Kind.isCommand():
		target := selectIf(fault.Kind.hasTarget(), " of "+describeHost(run, fault.Peer))
		text = fmt.Sprintf("%6.3f s: %s%s at %s", fault.Start.Seconds(), fault.Kind, target, describeHost(run, fault.Host))
	case fault.Kind == BlockPeer || fault.Kind == OneWayPartition || fault.Kind == CutLink:
		text += " toward " + describeHost(run, fault.Peer)
	}
	return text
}

func (kind Kind) stopsProgram() bool {
	return kind == Crash || kind == PowerLoss || kind == OldDisk || kind == EmptyDisk || kind == Leave
}

// addToOptions schedules the fault. index is unique among the faults of options. uptime is Meeting.Uptime.
func (fault Fault) addToOptions(options *simulator.Options, index int, uptime time.Duration) {
	if fault.Kind.isCommand() {
		fault.addCommand(options, uptime)
		return
	}
	addAction := func(at time.Duration, apply func(simulation *simulator.Simulation)) {
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: apply})
	}
	diskKey := -1 - index
	switch fault.Kind {
	case SecondProgram:
		spareHost := options.Plan.GetHostCount() + len(options.SpareSpeakers)
		options.SpareSpeakers = append(options.SpareSpeakers, fault.Host-options.Plan.GetSpeakerHost(0))
		addAction(fault.Start, func(simulation *simulator.Simulation) { simulation.GetNode(spareHost).Start() })
		return
	case Stall:
		fault.addStalls(options)
		return
	case ChangeLanguage:
		fault.addLanguageChange(options)
		return
	case Rewind:
		fault.addRewind(options, uptime)
		return
	case BackUp:
		fault.addBackup(options)
		return
	case Restore:
		fault.addRestore(options)
		return
	case OldDisk:
		addAction(fault.Start/2, func(simulation *simulator.Simulation) { simulation.GetNode(fault.Host).SaveDisk(diskKey) })
	case Corrupt, Withhold, Greedy, Overreport:
		options.CanMisbehave = true
	case CutBackbone, Partition:
		if role, index := options.Plan.LocateHost(fault.Host); role == link.Server {
			cut := checker.RegionCut{Period: checker.Period{Start: fault.Start, End: fault.End}, Region: int(options.Plan.Servers[index].Region)}
			options.RegionCuts = append(options.RegionCuts, cut)
		}
	default:
	}
	addAction(fault.Start, func(simulation *simulator.Simulation) {
		fault.applyOnce(simulation.GetNode(fault.Host), diskKey)
		fault.setActive(simulation, options.Plan, true)
	})
	addAction(fault.End, func(simulation *simulator.Simulation) {
		target := simulation.GetNode(fault.Host)
		if fault.Kind == Leave {
			target.Kill()
		}
		if fault.setActive(simulation, options.Plan, false); fault.Kind.stopsProgram() {
			target.Start()
		}
	})
}

// applyOnce does what is not undone at the fault's End.
func (fault Fault) applyOnce(target *simulator.Node, diskKey int) {
	switch fault.Kind {
	case Crash:
		target.Kill()
	case PowerLoss:
		target.CutPower()
	case OldDisk:
		target.CutPower()
		target.RestoreDisk(diskKey)
	case EmptyDisk:
		target.CutPower()
		target.EraseDisk()
	case Leave:
		target.Leave()
	case ChangeAddress:
		target.GetHost().ChangeAddress()
	case ClockForward:
		target.StepWallClock(time.Hour)
	case ClockBackward:
		target.StepWallClock(-time.Hour)
	case FlipBit, ZeroRange, DeleteFile:
		damages := map[Kind]disk.Damage{FlipBit: disk.FlipBit, ZeroRange: disk.ZeroRange, DeleteFile: disk.DeleteFile}
		target.DamageDisk(damages[fault.Kind], uint64(fault.Start))
	default:
	}
}

// selectIf returns value if condition is true, and otherwise the zero value.
func selectIf[T any](condition bool, value T) (selected T) {
	if condition {
		return value
	}
	return selected
}

// setActive begins or ends a lasting fault. Of two overlapping faults of a kind, the first End ends both.
func (fault Fault) setActive(simulation *simulator.Simulation, run *plan.Plan, isActive bool) {
	target := simulation.GetNode(fault.Host)
	switch fault.Kind {
	case Pause:
		target.SetPaused(isActive)
	case Isolate, BlockOutgoing, BlockIncoming:
		target.SetBlocked(isActive && fault.Kind != BlockIncoming, isActive && fault.Kind != BlockOutgoing)
	case StillScreen:
		target.HasStillScreen = isActive
	case Talk:
		target.IsAlwaysTalking = isActive
	case CutFromServers:
		target.SetCutFromServers(isActive)
	case CutLink:
		Fault{Kind: BlockPeer, Peer: fault.Peer}.setLinkFault(target.GetHost(), run, isActive)
		Fault{Kind: BlockPeer, Peer: fault.Host}.setLinkFault(simulation.GetNode(fault.Peer).GetHost(), run, isActive)
	case CutBackbone:
		fault.setBackboneCut(simulation, run, isActive)
	case BlockToServers, BlockFromServers:
		fault.setServersBlocked(simulation, run, isActive)
	case ClockAhead, ClockBehind:
		if isActive == (fault.Kind == ClockAhead) {
			target.StepWallClock(clockSkew)
		} else {
			target.StepWallClock(-clockSkew)
		}
	case SlowDisk:
		target.GetDisk().ExtraLatency = selectIf(isActive, slowDiskLatency)
	case FullDisk:
		target.GetDisk().IsFull = isActive
	case Corrupt, Withhold, Greedy, Overreport:
		target.SetMisbehavior(selectIf(isActive, scenario.Misbehavior(fault.Kind)))
	case Partition, OneWayPartition:
		region, peerRegion := int(target.GetHost().GetInfo().Region), int(simulation.GetNode(fault.Peer).GetHost().GetInfo().Region)
		for other := range run.Scenario.Regions {
			if other != region && (fault.Kind == Partition || other == peerRegion) {
				simulation.GetNetwork().SetPartitioned(region, other, isActive)
			}
			if other != region && fault.Kind == Partition {
				simulation.GetNetwork().SetPartitioned(other, region, isActive)
			}
		}
	default:
		fault.setLinkFault(target.GetHost(), run, isActive)
	}
}

func (fault Fault) setBackboneCut(simulation *simulator.Simulation, run *plan.Plan, isActive bool) {
	region := run.Servers[fault.Host].Region
	for host, server := range run.Servers {
		for peer, other := range run.Servers {
			if server.Region == region && other.Region != region {
				Fault{Kind: CutLink, Host: host, Peer: peer}.setActive(simulation, run, isActive)
			}
		}
	}
}

func (fault Fault) setServersBlocked(simulation *simulator.Simulation, run *plan.Plan, isActive bool) {
	region := simulation.GetNode(fault.Host).GetHost().GetInfo().Region
	for host, server := range run.Servers {
		sender, receiver := fault.Host, host
		if fault.Kind == BlockFromServers {
			sender, receiver = receiver, sender
		}
		if server.Region == region {
			Fault{Kind: BlockPeer, Peer: receiver}.setLinkFault(simulation.GetNode(sender).GetHost(), run, isActive)
		}
	}
}

func (fault Fault) setLinkFault(host *link.Host, run *plan.Plan, isActive bool) {
	now, impairment := fault.End, host.GetImpairment()
	if isActive {
		now = fault.Start
	}
	switch fault.Kind {
	case BlockPeer:
		if isActive {
			host.BlockPeer(fault.Peer)
		} else {
			host.UnblockPeer(fault.Peer)
		}
	case StopReading:
		host.SetStreamReading(now, !isActive)
	case Congest:
		access := run.GetLinkConfig().Hosts[fault.Host].Access
		if isActive {
			access.Loss, access.Uplink, access.Queue = congestedLoss, congestedUplink, congestedQueue
		}
		host.SetAccess(now, access)
	case Police:
		access := run.GetLinkConfig().Hosts[fault.Host].Access
		access.UDPRate = selectIf(isActive, drawElement(fault.newRandom(), policedRates...))
		host.SetAccess(now, access)
	case Reorder:
		impairment.ReorderShare, impairment.ReorderDelay = selectIf(isActive, reorderShare), reorderDelay
	case Duplicate:
		impairment.DuplicateShare = selectIf(isActive, duplicateShare)
	case SmallMTU:
		impairment.MTU = selectIf(isActive, smallMTU)
	default:
	}
	host.SetImpairment(impairment)
}
