package workload

import (
	"fmt"
	"math/rand/v2"

	"example.com/meshrelay/internal/testbed/scenario"
)

// Draw returns the workload of seed: that of DrawWithAgents, with a share of pages, in every second seed a fault of the whole region,
// and in every third a class that cannot upload. From FirstOutageSeed on, addOutages adds more, and from FirstStallSeed on
// addStallsAndPolicers.
func Draw(seed uint64) *Workload {
	workload, random := DrawWithAgents(seed), generator{rand.New(rand.NewPCG(seed, 0x7061676573))}
	workload.PagePercent = drawChoice(random, 0, 50, 90, 100, 100)
	if random.IntN(2) == 0 {
		workload.Events = append(workload.Events, random.drawRegionFault(workload)...)
	}
	if random.IntN(3) == 0 {
		workload.Classes = append(workload.Classes, random.drawReceiveOnlyClass(workload))
	}
	if seed >= FirstOutageSeed {
		random.addOutages(workload)
	}
	if seed >= FirstStallSeed {
		random.addStallsAndPolicers(workload)
	}
	return workload
}

// drawReceiveOnlyClass returns homes without upload that are about a tenth or a quarter of the audience, as phones are.
func (random generator) drawReceiveOnlyClass(workload *Workload) Class {
	class := drawChoice(random, workload.Classes...)
	class.Weight, class.Site, class.IsReceiveOnly = max(workload.sumWeights()/drawChoice(random, 3, 9), 1), scenario.Site{}, true
	return class
}

// drawRegionFault returns a stall of all servers, a restart of all servers, or a mass reload.
func (random generator) drawRegionFault(workload *Workload) []Event {
	start, length := random.IntN(maxFaultStart+1), 1+random.IntN(maxFaultLength)
	switch random.IntN(3) {
	case 0:
		const maxStallSeconds = 3
		return workload.listServerEvents(start, start+maxStallSeconds, fmt.Sprint("action: pause_server, for: ", random.drawMilliseconds(200, 1000*maxStallSeconds)))
	case 1:
		return workload.listServerEvents(start, start+length, fmt.Sprintf("action: kill_server, for: %ds", length))
	default:
		count := min(workload.AttendeeCount/drawChoice(random, 2, 4, 10), length*maxJoinRate)
		return []Event{
			{Start: start, End: start + length, Keys: fmt.Sprintf("action: leave, select: {count: %d}, silent: true, over: %ds", count, length)},
			{Start: start + 1, End: start + 1 + length, Keys: fmt.Sprintf("action: join, region: audience, count: %d, over: %ds", count, length)},
		}
	}
}

// listServerEvents returns one event with keys for each server of the audience's region.
func (workload *Workload) listServerEvents(start, end int, keys string) (events []Event) {
	for index := range workload.ServerCount {
		events = append(events, Event{Start: start, End: end, Keys: fmt.Sprintf("%s, server: {region: audience, index: %d}", keys, index)})
	}
	return events
}
