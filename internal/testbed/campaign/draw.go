package campaign

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	minFaultCount, maxFaultCount = 3, 12
	// Fault durations are log-uniform, so that some end before any timeout and some after all.
	minFaultDuration, maxFaultDuration = 30 * time.Millisecond, 13 * time.Second
	// followUpDelay bounds the time from an earlier fault's start or end to a fault that follows it.
	followUpDelay = 500 * time.Millisecond
	// FirstSourceFaultSeed is the first seed that draws StillScreen and Talk. Lower seeds keep the trials that tests replay.
	FirstSourceFaultSeed = 1_000_000
	// minAudienceLossDuration exceeds the time in which a cell stops counting a silent attendee, plus the shortest cells.merge_delay.
	minAudienceLossDuration = 4 * time.Second
)

// roleKinds lists the faults of each role. A repeated kind is drawn more often.
var roleKinds = map[link.Role][]Kind{
	link.Server: {
		Crash, PowerLoss, PowerLoss, OldDisk, OldDisk, EmptyDisk, EmptyDisk, Pause, Pause, Isolate, Isolate, BlockOutgoing, BlockIncoming,
		BlockPeer, BlockPeer, Partition, OneWayPartition, Reorder, Duplicate, SmallMTU, ClockForward, ClockBackward, SlowDisk, FullDisk,
	},
	link.Speaker: {
		Crash, PowerLoss, OldDisk, EmptyDisk, Pause, Isolate, BlockOutgoing, BlockIncoming, BlockPeer, Reorder, Duplicate, SmallMTU,
		Congest, ChangeAddress, ClockForward, ClockBackward, SlowDisk, FullDisk, SecondProgram,
	},
	link.Attendee: {
		Crash, Leave, Pause, Pause, Isolate, BlockOutgoing, BlockIncoming, BlockPeer, Reorder, Duplicate, SmallMTU, Congest, ChangeAddress,
		StopReading, ClockForward, ClockBackward, Corrupt, Corrupt, Withhold, Greedy, Overreport,
	},
}

// faultDrawer draws the faults of one trial.
type faultDrawer struct {
	random *rand.Rand
	hosts  []link.HostConfig
	faults []Fault
	// diskLossServers holds the one server of each region that may lose its disk. Losing two is outside the
	// promise, so only one trial in ten does, in which the map is nil.
	diskLossServers map[int]int
}

// DrawTrial returns the trial of seed.
func DrawTrial(seed uint64) (*Trial, error) {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	random := rand.New(rand.NewChaCha8(key))
	meeting := drawMeeting(seed, random)
	run, err := meeting.BuildPlan()
	if err != nil {
		return nil, err
	}
	drawer := &faultDrawer{random: random, hosts: run.GetLinkConfig().Hosts, diskLossServers: selectIf(random.IntN(10) > 0, map[int]int{})}
	for range minFaultCount + random.IntN(maxFaultCount-minFaultCount+1) {
		drawer.addFault()
	}
	drawer.addCommands()
	if meeting.Cells.MergeDelay > 0 && meeting.Cells.MergeDelay < minAudienceLossDuration {
		drawer.addAudienceLoss(drawer.drawEventTime())
	}
	if seed >= FirstSourceFaultSeed {
		drawer.addSourceFaults()
	}
	if seed >= FirstBackupSeed {
		drawer.addBackups()
	}
	if seed >= FirstPageSeed {
		drawer.addRegionFault()
	}
	if seed >= FirstOutageSeed {
		drawer.addOutages()
	}
	if seed >= FirstStallSeed {
		drawer.addStallsAndPolicers()
	}
	if len(meeting.Languages) > 0 {
		drawer.addLanguageChanges()
	}
	if seed >= FirstRewindSeed {
		drawer.addRewinds()
	}
	drawer.delayFaults(meeting.Uptime)
	return &Trial{Meeting: meeting, Plan: run, Faults: drawer.faults}, nil
}

// drawHost draws among the hosts for which isEligible is true, or returns fallback.
func (drawer *faultDrawer) drawHost(fallback int, isEligible func(host int, config *link.HostConfig) bool) int {
	var eligible []int
	for host := range drawer.hosts {
		if isEligible(host, &drawer.hosts[host]) {
			eligible = append(eligible, host)
		}
	}
	if eligible == nil {
		return fallback
	}
	return drawElement(drawer.random, eligible...)
}

func (drawer *faultDrawer) addFault() {
	random := drawer.random
	role := drawElement(random, link.Server, link.Server, link.Server, link.Speaker, link.Speaker, link.Attendee, link.Attendee)
	fault, region := Fault{Kind: drawElement(random, roleKinds[role]...), Start: time.Duration(random.Int64N(int64(faultTime)))}, scenario.Any
	if len(drawer.faults) > 0 && random.IntN(2) == 0 {
		// A fault during another one's failover or recovery finds more than two independent ones.
		earlier := drawElement(random, drawer.faults...)
		fault.Start, region = drawElement(random, earlier.Start, earlier.End)+time.Duration(random.Int64N(int64(followUpDelay))), drawer.hosts[earlier.Host].Region
	}
	fault.Host = drawer.drawHost(-1, func(_ int, config *link.HostConfig) bool {
		return config.Role == role && (region == scenario.Any || config.Region == region) && (fault.Kind != StopReading || config.NAT == link.UDPBlocked)
	})
	if fault.Host < 0 {
		return
	}
	region = drawer.hosts[fault.Host].Region
	fault.Peer = drawer.drawHost(fault.Host, func(host int, config *link.HostConfig) bool {
		if fault.Kind == OneWayPartition {
			return config.Role == link.Server && config.Region != region
		}
		return host != fault.Host && (config.Role == link.Server && (config.Region == region || role == link.Server) || config.Role == link.Speaker && role == link.Server && config.Region == region)
	})
	if role == link.Server && (fault.Kind == OldDisk || fault.Kind == EmptyDisk) {
		fault.Host = drawer.selectDiskLossServer(fault.Host)
	}
	duration := float64(minFaultDuration) * math.Pow(float64(maxFaultDuration/minFaultDuration), math.Sqrt(random.Float64()))
	fault.Start = min(fault.Start, faultTime-minFaultDuration).Truncate(time.Millisecond) + time.Millisecond
	fault.End = min(fault.Start+time.Duration(duration), faultTime).Truncate(time.Millisecond)
	drawer.faults = append(drawer.faults, fault)
	drawer.addConcurrentFaults(fault)
}

// addSourceFaults gives about half the speakers a still screen for a while, and in half the trials lets all start talking at once.
func (drawer *faultDrawer) addSourceFaults() {
	talkStart, isSimultaneous := drawer.drawEventTime(), drawer.random.IntN(2) == 0
	for host, config := range drawer.hosts {
		if config.Role == link.Speaker && isSimultaneous {
			drawer.appendFault(Talk, host, host, talkStart, talkStart+drawer.drawDuration(maxFaultDuration))
		}
		if config.Role == link.Speaker && drawer.random.IntN(2) == 0 {
			start := drawer.drawDuration(faultTime / 2)
			drawer.appendFault(StillScreen, host, host, start, start+drawer.drawDuration(faultTime))
		}
	}
}

// addAudienceLoss takes most attendees of a region away for long enough that its groups merge. They split again afterwards.
func (drawer *faultDrawer) addAudienceLoss(instant time.Duration) {
	region, kind := drawer.hosts[drawer.drawRole(link.Attendee)].Region, drawElement(drawer.random, Leave, Crash, Isolate)
	start := min(instant, faultTime-minAudienceLossDuration)
	end := start + minAudienceLossDuration + drawer.drawDuration(minAudienceLossDuration)
	for host, config := range drawer.hosts {
		if config.Role == link.Attendee && config.Region == region && drawer.random.IntN(6) > 0 {
			drawer.appendFault(kind, host, host, start, end)
		}
	}
}

// addConcurrentFaults repeats a fault on other hosts of the role and region: on a third of the attendees, since
// one alone rarely supplies others, and now and then on all servers, as when a rack loses power.
func (drawer *faultDrawer) addConcurrentFaults(fault Fault) {
	original := drawer.hosts[fault.Host]
	isRackFault := original.Role == link.Server && (fault.Kind == PowerLoss || fault.Kind == Pause || fault.Kind == FullDisk) && drawer.random.IntN(6) == 0
	for host, config := range drawer.hosts {
		if host != fault.Host && config.Role == original.Role && config.Region == original.Region && (isRackFault || config.Role == link.Attendee && drawer.random.IntN(3) == 0) {
			copiedFault := fault
			copiedFault.Host = host
			drawer.faults = append(drawer.faults, copiedFault)
		}
	}
}
