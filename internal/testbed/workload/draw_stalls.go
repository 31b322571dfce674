package workload

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
)

// FirstStallSeed is the first seed that uses addStallsAndPolicers. Lower seeds keep the workloads that tests and the journal name.
const FirstStallSeed = 12_000_000

// addStallsAndPolicers gives half of the workloads process stalls, a third large offices on Wi-Fi, and a third a class behind a policer.
// Stalls last through the judged seconds. They take under 0.5% of the attendees' time, so that the due quality stays reachable.
func (random generator) addStallsAndPolicers(workload *Workload) {
	if random.IntN(2) == 0 {
		workload.ProcessStalls = []string{drawChoice(random,
			fmt.Sprintf("scope: page, share: %d%%, interval: 30s, min: 300ms, max: 1500ms", drawChoice(random, 5, 10, 15)),
			"scope: machine, share: 100%, interval: 5s, min: 10ms, max: 200ms, tail_index: 2",
			fmt.Sprintf("scope: server, share: %d%%, interval: %v, min: 10ms, max: 200ms, tail_index: 1.5", 100/workload.ServerCount, random.drawMilliseconds(60, 400)),
		)}
	}
	if random.IntN(3) == 0 {
		workload.Classes = append(workload.Classes, Class{
			Weight: drawChoice(random, 2, 9) * workload.sumWeights(), Uplink: 32e6, Downlink: 80e6, Delay: 3 * time.Millisecond, Queue: 80 * time.Millisecond,
			LossPercent: 0.3, NAT: drawChoice(random, "cone", "symmetric", "udp_blocked"),
			Stall: link.Stall{Interval: time.Minute, Duration: random.drawMilliseconds(100, 290)},
			Site:  scenario.Site{Size: random.drawLogUniform(50, 1501), Uplink: random.drawRate(20_000, 300_000), Downlink: random.drawRate(50_000, 500_000)},
		})
	}
	if random.IntN(3) == 0 {
		policed := drawChoice(random, workload.Classes...)
		policed.Weight, policed.UDPRate = max(workload.sumWeights()/drawChoice(random, 4, 9, 24), 1), random.drawRate(2, 2000)
		workload.Classes = append(workload.Classes, policed)
	}
}
