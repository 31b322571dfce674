package simulator

import (
	"slices"
	"sync"
	"time"
)

// lossDetectionDelay is above the time in which a server notices that another region's has failed or returned. It also exceeds
// maxEpoch, so a shard reads only what every other has written.
const lossDetectionDelay = time.Second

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
