package simulator

import (
	"math/rand/v2"
	"time"
)

// Preemption describes a busy processor. A program alternately runs and waits, for exponentially distributed times with
// these means. Unlike a pause, it exempts nothing from the checker. The zero value never waits.
type Preemption struct {
	RunTime, WaitTime time.Duration
}

// preemptionSeedDomain separates the random sequences of preemptions from those of the nodes.
const preemptionSeedDomain = 1 << 40

// preemptionTimer applies a Preemption to one node.
type preemptionTimer struct {
	Preemption
	target    *Node
	random    *rand.Rand
	isWaiting bool
}

func (simulation *Simulation) schedulePreemptions() {
	for host := range simulation.nodes {
		target := &simulation.nodes[host]
		if preemption := simulation.options.Preemptions[target.role]; preemption.WaitTime > 0 {
			random := rand.New(rand.NewPCG(simulation.options.Plan.Scenario.Seed, preemptionSeedDomain+uint64(host)))
			target.shard.ScheduleTimer(0, &preemptionTimer{Preemption: preemption, target: target, random: random, isWaiting: true})
		}
	}
}

// HandleExpiry implements engine.Timer.
func (timer *preemptionTimer) HandleExpiry(now time.Duration) {
	timer.isWaiting = !timer.isWaiting
	if timer.target.IsRunning() && timer.target.outages[pausedCause] == nil {
		timer.target.setFrozen(timer.isWaiting)
	}
	mean := timer.RunTime
	if timer.isWaiting {
		mean = timer.WaitTime
	}
	timer.target.shard.ScheduleTimer(now+1+time.Duration(timer.random.ExpFloat64()*float64(mean)), timer)
}
