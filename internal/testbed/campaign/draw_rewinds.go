package campaign

import (
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator"
)

// FirstRewindSeed is the first seed that draws Rewind and the producer's commands on it. Lower seeds keep the trials that tests replay.
const FirstRewindSeed = 30_000_000

const (
	// cutDuration is the time before a CutRewind that it cuts.
	cutDuration = 4 * time.Second
	// lateRewindTime is when a last rewind passes over the faults, after every command's deadline. It ends before the liveness is measured.
	lateRewindTime = faultTime + recoveryTime - 5*time.Second
)

// addRewinds makes a third of a region's attendees rewind together, up to three times, and may restrict that.
func (drawer *faultDrawer) addRewinds() {
	for range 1 + drawer.random.IntN(3) {
		host, start := drawer.drawRole(link.Attendee), drawer.drawEventTime()
		drawer.appendFault(Rewind, host, host, start, start+drawer.drawDuration(faultTime))
		drawer.addConcurrentFaults(drawer.faults[len(drawer.faults)-1])
	}
	for range drawer.random.IntN(3) {
		host := drawer.drawRole(link.Server)
		drawer.appendFault(drawElement(drawer.random, CutRewind, CutRewind, DisableRewind, EnableRewind), host, host, drawer.drawEventTime(), 0)
	}
}

func (fault Fault) addRewind(options *simulator.Options, uptime time.Duration) {
	random := fault.newRandom()
	options.HasRewinds = true
	addPeriod := func(start, end, maxOffset time.Duration) {
		offset, speed := 1+time.Duration(random.Int64N(int64(maxOffset))), drawElement(random, 1, 1.5, 2)
		options.Faults = append(options.Faults,
			simulator.Fault{At: start, Apply: func(simulation *simulator.Simulation) { simulation.GetNode(fault.Host).Rewind(offset, speed) }},
			simulator.Fault{At: end, Apply: func(simulation *simulator.Simulation) { simulation.GetNode(fault.Host).ReturnToLive() }})
	}
	addPeriod(fault.Start, fault.End, fault.Start)
	addPeriod(uptime+lateRewindTime, uptime+lateRewindTime+2*time.Second, lateRewindTime)
}
