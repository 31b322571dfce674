package workload

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	// FirstOutageSeed is the first seed that uses addOutages. Lower seeds keep the workloads that tests and the journal name.
	FirstOutageSeed = 1_000_000
	// FirstDistantFallbackSeed is the first seed whose fallback region can be further away than nearFallbackDelay, one way.
	FirstDistantFallbackSeed, nearFallbackDelay = 3_000_000, 70 * time.Millisecond
	// settledWarmupSeconds exceeds the 20 s after a start in which a fallback region treats its guest region as returning.
	settledWarmupSeconds = 24
	// maxAttendeeOutageSeconds exceeds the time after which an attendee without neighbors tries its fallback region.
	maxAttendeeOutageSeconds = 20
	// blockedRate is that of a lost direction, in bit/s.
	blockedRate = 1000
)

// addOutages gives a third of the workloads firewalled offices, half a fallback region, and each one fault of drawOutage.
func (random generator) addOutages(workload *Workload) {
	if random.IntN(3) == 0 {
		workload.Classes = append(workload.Classes, Class{
			Weight: drawChoice(random, 1, 2) * workload.sumWeights(), Uplink: 50e6, Downlink: 100e6, Delay: 2 * time.Millisecond, Queue: 50 * time.Millisecond,
			LossPercent: 0.1, NAT: "udp_blocked", Site: scenario.Site{Size: random.drawLogUniform(5, 200), Uplink: 20e6, Downlink: 100e6},
		})
	}
	if workload.HasFallbackRegion = random.IntN(2) == 0; workload.HasFallbackRegion {
		if workload.WarmupSeconds = max(workload.WarmupSeconds, settledWarmupSeconds); workload.Seed < FirstDistantFallbackSeed {
			workload.BackboneDelay = min(workload.BackboneDelay, nearFallbackDelay)
		}
	}
	workload.Events = append(workload.Events, random.drawOutage(workload)...)
}

// drawOutage returns the loss of all servers but one, the loss of one direction for some attendees, or an outage of a single attendee.
func (random generator) drawOutage(workload *Workload) []Event {
	start, length := random.IntN(maxFaultStart+1), 1+random.IntN(maxFaultLength)
	switch random.IntN(3) {
	case 0:
		keys := fmt.Sprintf("action: %s, for: %ds", drawChoice(random, "kill_server", "pause_server", "isolate_server"), length)
		events := workload.listServerEvents(start, start+length, keys)
		random.Shuffle(len(events), func(first, second int) { events[first], events[second] = events[second], events[first] })
		return events[1:]
	case 1:
		// The lowest rate of a scenario passes one small packet a second.
		keys := fmt.Sprintf("action: degrade, select: {share: %d%%}, %s: 1kbps, for: %ds", drawChoice(random, 2, 10, 30), drawChoice(random, "uplink", "downlink"), length)
		return []Event{{Start: start, End: start + length, Keys: keys}}
	default:
		length = 1 + random.IntN(maxAttendeeOutageSeconds)
		keys := fmt.Sprintf("action: degrade, select: {count: 1, order: %s}, loss: 100%%, for: %ds", drawChoice(random, "random", "top_uploaders"), length)
		return []Event{{Start: start, End: start + length, Keys: keys}}
	}
}

// blocksAccess reports whether event pauses attendees, or leaves a direction of their links no more than blockedRate.
func blocksAccess(event scenario.Event) bool {
	isBlocked := func(rate *scenario.Rate) bool { return rate != nil && *rate <= blockedRate }
	access := event.Access
	return event.Action == scenario.ActionPause ||
		event.Action == scenario.ActionDegrade && (isBlocked(access.Uplink) || isBlocked(access.Downlink) || access.Loss != nil && *access.Loss == 1)
}
