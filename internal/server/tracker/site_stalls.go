package tracker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// A member inherits the stalls of its ancestors, so copies from the server pay off in a LAN whose members stall. In any other they
// only cost egress. A member that is supplied on its LAN asks the server for audio when it or its supplier stalls.
const (
	// Each stall adds stallDebt to a debt that passes with time, so it grows above one stall in that time.
	stallDebt = time.Second
	// Requests within stallDuration are one stall. One outage of the whole site then stays below frequentStallDebt for over 2 s.
	stallDuration     = 250 * time.Millisecond
	frequentStallDebt = 8 * time.Second
	maxStallDebt      = time.Minute
)

// stallMeter tells whether the members of a LAN stall often. The zero value has seen no stall.
type stallMeter struct{ lastStall, debtEnd clock.Instant }

func (meter *stallMeter) addRequest(now clock.Instant) {
	if now.Sub(meter.lastStall) >= stallDuration {
		meter.lastStall, meter.debtEnd = now, min(max(meter.debtEnd, now).Add(stallDebt), now.Add(maxStallDebt))
	}
}

func (meter *stallMeter) isFrequent(now clock.Instant) bool {
	return meter.debtEnd.Sub(now) > frequentStallDebt
}

// NoteAudioRequest tells that the member has asked the server for all manifests from some time on, and not for a lost one.
func (member *Member) NoteAudioRequest(now clock.Instant) {
	if member.nodes[stripe.Base].isLocal {
		member.site.stalls.addRequest(now)
	}
}

// needsShallowTree reports whether the LAN is worth copies from the server that keep it within targetLocalDepth: its members stall
// often, or no tree of that depth holds them. The latter is known before any media flows.
func (placement *placement) needsShallowTree(own *site) bool {
	fanOut, positionCount := min(max(maxUploadRate/placement.topology.getFullCost(), minLANCopyCount), maxLocalFanOut), 1
	for range targetLocalDepth {
		positionCount = positionCount*fanOut + 1
	}
	return len(own.members) > positionCount || own.stalls.isFrequent(placement.topology.now)
}
