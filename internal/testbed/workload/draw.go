package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	// One seed in largeInterval has over largeAttendeeCount attendees.
	minAttendeeCount, largeAttendeeCount, maxAttendeeCount = 30, 5000, 20_000
	largeInterval                                          = 10
	// maxJoinRate is in attendees per second.
	maxJoinRate = 2500
	// A fault starts within maxFaultStart seconds, and lasts up to maxFaultLength.
	maxFaultStart, maxFaultLength = 5, 8
)

var referenceMedia = Media{MainBitrate: 1_200_000, MainFrameRate: 30, ThumbnailFrameRate: 15, AudioFrame: 20 * time.Millisecond}

type generator struct{ *rand.Rand }

func drawChoice[T any](random generator, choices ...T) T { return choices[random.IntN(len(choices))] }

func (random generator) drawLogUniform(lowest, highest float64) int {
	return int(lowest * math.Pow(highest/lowest, random.Float64()))
}

func (random generator) drawRate(lowestKilobits, highestKilobits float64) scenario.Rate {
	return scenario.Rate(1000 * random.drawLogUniform(lowestKilobits, highestKilobits))
}

func (random generator) drawMilliseconds(lowest, highest int) time.Duration {
	return time.Duration(lowest+random.IntN(highest-lowest+1)) * time.Millisecond
}

// DrawWithAgents returns the workload of seed without pages and without a fault of the whole region.
func DrawWithAgents(seed uint64) *Workload {
	random := generator{rand.New(rand.NewPCG(seed, 0x776f726b6c6f6164))}
	workload := &Workload{
		Seed: seed, AttendeeCount: random.drawLogUniform(minAttendeeCount, largeAttendeeCount), ServerCount: drawChoice(random, 2, 3, 3, 3, 4),
		Diameter: random.drawMilliseconds(15, 40), BackboneDelay: random.drawMilliseconds(20, 150), ChurnPercent: drawChoice(random, 0, 3, 3, 15),
		Media: referenceMedia,
	}
	if seed%largeInterval == 0 {
		workload.AttendeeCount = random.drawLogUniform(largeAttendeeCount+1, maxAttendeeCount)
	}
	workload.PlannedAttendeeCount = min(workload.AttendeeCount*drawChoice(random, 2, 2, 5, 50), 65_000)
	workload.WarmupSeconds = 2 * max(random.drawLogUniform(1, 15), workload.AttendeeCount/maxJoinRate+1)
	if random.IntN(2) == 0 {
		workload.Media = Media{
			MainBitrate: random.drawRate(600, 2500), MainFrameRate: drawChoice(random, 15, 24, 30, 60), ThumbnailFrameRate: drawChoice(random, 5, 15, 30),
			AudioFrame: drawChoice[time.Duration](random, 10, 20, 40, 60) * time.Millisecond,
		}
	}
	// The limit of the uplinks is shared, or hardly any workload would be short of upload.
	maxUplinkKilobits := drawChoice(random, 2000.0, 10_000, 50_000, 50_000)
	for range 1 + random.IntN(5) {
		workload.Classes = append(workload.Classes, random.drawClass(maxUplinkKilobits))
	}
	for range random.IntN(4) {
		workload.Events = append(workload.Events, random.drawEvent(workload))
	}
	return workload
}

func (random generator) drawClass(maxUplinkKilobits float64) Class {
	class := Class{
		Weight: random.drawLogUniform(2, 40), Uplink: random.drawRate(500, maxUplinkKilobits), Downlink: random.drawRate(8000, 200_000),
		Delay: random.drawMilliseconds(2, 22), Queue: random.drawMilliseconds(40, 400), LossPercent: drawChoice(random, 0.1, 0.2, 0.5, 1),
		NAT: drawChoice(random, "none", "cone", "cone", "cone", "symmetric", "udp_blocked"),
	}
	switch random.IntN(10) {
	case 0:
		class.Downlink = random.drawRate(500, 4000)
	case 1, 2, 3:
		class.Uplink, class.Downlink, class.Delay, class.Queue = random.drawRate(20_000, 100_000), 100e6, 2*time.Millisecond, 50*time.Millisecond
		class.Site = scenario.Site{Size: random.drawLogUniform(3, 3000), Uplink: random.drawRate(2000, 300_000), Downlink: random.drawRate(5000, 300_000)}
	}
	return class
}

func (random generator) drawEvent(workload *Workload) Event {
	start, length := random.IntN(maxFaultStart+1), 1+random.IntN(maxFaultLength)
	selection := fmt.Sprintf("select: {share: %d%%, order: %s}", drawChoice(random, 2, 10, 30), drawChoice(random, "random", "top_uploaders"))
	degraded := drawChoice(random, selection, "select: {region: audience}")
	server := fmt.Sprintf("server: {region: audience, index: %s}", drawChoice(random, "busiest", fmt.Sprint(random.IntN(workload.ServerCount))))
	if random.IntN(4) == 0 {
		return Event{Start: start, End: start + 1, Keys: drawChoice(random,
			fmt.Sprintf("action: leave, %s, silent: %t", selection, random.IntN(2) == 0),
			"action: change_address, "+selection,
			fmt.Sprintf("action: join, region: audience, count: %d, over: 1s", min(workload.AttendeeCount/2, maxJoinRate)),
		)}
	}
	keys := drawChoice(random,
		fmt.Sprintf("action: degrade, %s, uplink: %v", degraded, random.drawRate(50, 500)),
		fmt.Sprintf("action: degrade, %s, downlink: %v", degraded, random.drawRate(200, 2000)),
		fmt.Sprintf("action: degrade, %s, loss: %d%%", degraded, drawChoice(random, 3, 10)),
		"action: pause, "+selection,
		fmt.Sprintf("action: misbehave, select: {share: 2%%}, mode: %s", drawChoice(random, "corrupt", "withhold", "greedy")),
		"action: kill_server, "+server,
		"action: pause_server, "+server,
		fmt.Sprintf("action: isolate_server, %s, from: %s", server, drawChoice(random, "everybody", "servers")),
		"action: partition, regions: [remote]",
		"action: restart_speaker",
	)
	return Event{Start: start, End: start + length, Keys: fmt.Sprintf("%s, for: %ds", keys, length)}
}
