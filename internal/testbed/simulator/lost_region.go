package simulator

import (
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/testbed/simulator/engine"
)

// lossDetectionDelay is above the time in which a server notices that another region's has failed or returned. It also exceeds
// maxEpoch, so a shard reads only what every other has written.
const lossDetectionDelay = time.Second

// An attendee's owner polls for a request of the deployment every requestPollInterval. One on TCP then has the fallback region's response
// after streamCheckDuration, and another after agentCheckDuration, which includes the timeout of its own servers.
const requestPollInterval, streamCheckDuration, agentCheckDuration = 250 * time.Millisecond, 500 * time.Millisecond, 2500 * time.Millisecond

// outageLog has the times at which the outages of one server have started and ended. Any shard may read it.
type outageLog struct {
	mutex                sync.Mutex
	startTimes, endTimes []time.Duration
}

func (log *outageLog) addTime(times *[]time.Duration, now time.Duration) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	*times = append(*times, now)
}

func (log *outageLog) wasDown(instant time.Duration) bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	startCount, _ := slices.BinarySearch(log.startTimes, instant)
	endCount, _ := slices.BinarySearch(log.endTimes, instant)
	return startCount > endCount
}

// isRegionLost models pageconfig.Config.IsRegionLost, which a page downloads with its files.
func (simulation *Simulation) isRegionLost(now time.Duration, region int) bool {
	run := simulation.options.Plan
	for index := range run.Scenario.Regions[region].ServerCount {
		if !simulation.nodes[run.GetServerHost(region, index)].outageLog.wasDown(now - lossDetectionDelay) {
			return false
		}
	}
	return true
}

// isRegionHosted models pageconfig.Config.IsRegionLost of a server of the fallback region, which stays true until the return starts.
func (simulation *Simulation) isRegionHosted(now time.Duration, region int) bool {
	run := simulation.options.Plan
	fallback := *run.Scenario.Regions[region].FallbackRegion
	for index := range run.Scenario.Regions[fallback].ServerCount {
		if simulation.nodes[run.GetServerHost(fallback, index)].hostingLogs[region].wasDown(now - 2*maxEpoch) {
			return true
		}
	}
	return simulation.isRegionLost(now, region)
}

// watchHosting records in hostingLogs what the server's program says until it ends.
func (target *Node) watchHosting(program *serverProgram) {
	running, isHosting := program.machineSet[0], make([]bool, len(target.hostingLogs))
	var pollProgram engine.TimerFunc
	pollProgram = func(now time.Duration) {
		var hosted []uint8
		if running.handler != nil && !running.isPaused {
			hosted = program.Ingest.ListHostedGuestRegions()
		}
		for region := range target.hostingLogs {
			switch log, isHosted := &target.hostingLogs[region], slices.Contains(hosted, uint8(region)); {
			case isHosted && !isHosting[region]:
				log.addTime(&log.startTimes, now)
			case !isHosted && isHosting[region]:
				log.addTime(&log.endTimes, now)
			}
			isHosting[region] = slices.Contains(hosted, uint8(region))
		}
		if running.handler != nil {
			target.shard.ScheduleTimer(now+requestPollInterval, pollProgram)
		}
	}
	target.shard.ScheduleTimer(target.shard.GetTime()+requestPollInterval, pollProgram)
}

// watchRegionLoss models the HTTP requests by which the owner of the attendee on running learns that region is lost.
func (target *Node) watchRegionLoss(running *machine, region int) {
	program := running.getProgram().(*attendee.Attendee)
	var pollProgram engine.TimerFunc
	pollProgram = func(now time.Duration) {
		if running.handler == nil {
			return
		}
		target.shard.ScheduleTimer(now+requestPollInterval, pollProgram)
		reading := running.clock.ReadClock(now)
		status, checkDuration, isLost := program.GetStatus(reading), agentCheckDuration, target.simulation.isRegionLost
		if status.IsStream || target.simulation.options.Plan.Attendees[target.index].IsPage {
			checkDuration, isLost = streamCheckDuration, target.simulation.isRegionHosted
		}
		isAbleToAsk := !running.isPaused && target.outages[blockedCause] == nil
		mayNeedFallback := status.State == attendee.Connecting || isLost(now, region) // A test may take the other requests.
		if isAbleToAsk && mayNeedFallback && program.TakeDeploymentRequest(reading) && isLost(now, region) {
			target.shard.ScheduleTimer(now+checkDuration, engine.TimerFunc(func(time.Duration) {
				if running.handler != nil {
					running.Post(program.HandleRegionLoss)
				}
			}))
		}
	}
	target.shard.ScheduleTimer(target.shard.GetTime()+requestPollInterval, pollProgram)
}
