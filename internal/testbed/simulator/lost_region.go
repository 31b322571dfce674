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

// An attendee's owner polls for a request of the deployment every requestPollInterval. A page then has the fallback region's response
// after pageCheckDuration, and an agent after agentCheckDuration, which includes the timeout of its own servers.
const requestPollInterval, pageCheckDuration, agentCheckDuration = 250 * time.Millisecond, 500 * time.Millisecond, 2500 * time.Millisecond

// returnDelay is the time from the return of a region's servers to that of its attendees.
const returnDelay = 10 * time.Second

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
	for age := time.Duration(0); age < returnDelay; age += lossDetectionDelay {
		if simulation.isRegionLost(now-age, region) {
			return true
		}
	}
	return false
}

// watchRegionLoss models the HTTP requests by which the owner of the attendee on running learns that region is lost.
func (target *Node) watchRegionLoss(running *machine, region int) {
	program, checkDuration, isLost := running.getProgram().(*attendee.Attendee), agentCheckDuration, target.simulation.isRegionLost
	if target.simulation.options.Plan.Attendees[target.index].IsPage {
		checkDuration, isLost = pageCheckDuration, target.simulation.isRegionHosted
	}
	var pollProgram engine.TimerFunc
	pollProgram = func(now time.Duration) {
		if running.handler == nil {
			return
		}
		target.shard.ScheduleTimer(now+requestPollInterval, pollProgram)
		reading := running.clock.ReadClock(now)
		isAbleToAsk := !running.isPaused && target.outages[blockedCause] == nil
		mayNeedFallback := program.GetStatus(reading).State == attendee.Connecting || isLost(now, region) // A test may take the other requests.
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
