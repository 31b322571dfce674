package campaign

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

const (
	// FirstOutageSeed is the first seed that draws fallback regions, firewalled offices and the faults of addOutages. Lower seeds keep the
	// trials that tests replay.
	FirstOutageSeed = 6_000_000
	// FirstDistantFallbackSeed is the first seed whose fallback region can be further away than nearFallbackDelay, one way. Lower seeds
	// keep the trials that tests replay.
	FirstDistantFallbackSeed, nearFallbackDelay = 8_000_000, 70 * time.Millisecond
	// settledUptime exceeds the 20 s after a start in which a fallback region treats its guest region as returning.
	settledUptime = 24 * time.Second
)

// addFallbackRegionsAndOffices gives two thirds of the meetings with several regions one fallback region or a cycle of them, mostly
// with settledUptime. In a third of the meetings, the first region has firewalled offices.
func (meeting *Meeting) addFallbackRegionsAndOffices(random *rand.Rand) {
	regions := meeting.Regions
	if len(regions) > 1 && random.IntN(3) > 0 {
		for index := range drawElement(random, 1, len(regions)) {
			regions[index].FallbackRegion = fmt.Sprint("region", (index+1)%len(regions))
		}
		meeting.Uptime = selectIf(random.IntN(4) > 0, settledUptime)
		if meeting.Warmup += meeting.Uptime; meeting.Seed < FirstDistantFallbackSeed {
			meeting.BackboneDelay = min(meeting.BackboneDelay, nearFallbackDelay)
		}
	}
	regions[0].HasFirewalledOffices = !regions[0].IsOverloaded && random.IntN(3) == 0
}

// addOutages adds one or two faults to the first region: the loss of several of its servers, the loss of one or both directions between
// them and its attendees or all its participants, or an outage of a single attendee. A third meet a CutBackbone.
func (drawer *faultDrawer) addOutages() {
	random := drawer.random
	drawFirstRegionHost := func(role link.Role) int {
		return drawer.drawHost(0, func(_ int, config *link.HostConfig) bool { return config.Role == role && config.Region == 0 })
	}
	for range 1 + random.IntN(2) {
		start, server := drawer.drawEventTime(), drawFirstRegionHost(link.Server)
		end, choice := start+drawer.drawDuration(maxFaultDuration), random.IntN(3)
		serverKind, includesSpeakers := drawElement(random, Crash, PowerLoss, Pause, Isolate, BlockOutgoing, BlockIncoming), random.IntN(2) == 0
		accessKinds := drawElement(random, []Kind{BlockToServers}, []Kind{BlockFromServers}, []Kind{BlockToServers, BlockFromServers})
		for host, config := range drawer.hosts {
			switch {
			case config.Region != 0:
			case choice == 0 && config.Role == link.Server && host != server:
				drawer.appendFault(serverKind, host, host, start+drawer.drawDuration(followUpDelay), end)
			case choice == 1 && (config.Role == link.Attendee || config.Role == link.Speaker && includesSpeakers):
				for _, kind := range accessKinds {
					drawer.appendFault(kind, host, host, start, end)
				}
			}
		}
		if choice == 2 {
			attendee := drawFirstRegionHost(link.Attendee)
			drawer.appendFault(drawElement(random, Isolate, BlockOutgoing, BlockIncoming), attendee, attendee, start, end)
		}
		if random.IntN(3) == 0 {
			drawer.appendFault(CutBackbone, server, server, start-drawer.drawDuration(3*time.Second), faultTime)
		}
	}
}

func (drawer *faultDrawer) delayFaults(delay time.Duration) {
	for index := range drawer.faults {
		drawer.faults[index].Start += delay
		drawer.faults[index].End += delay
	}
}
