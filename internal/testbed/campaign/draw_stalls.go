package campaign

import (
	"math"
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator"
)

const (
	// FirstStallSeed is the first seed that draws Stall, Police and large offices. Lower seeds keep the trials that tests replay.
	FirstStallSeed = 12_000_000
	// One seed in largeOfficeInterval has a large office, since such a trial takes as long as 10 to 100 others.
	largeOfficeInterval, minOfficeSize, maxOfficeSize = 100, 100, 1500
	// During a Stall, a program runs for up to maxStallGap and is then frozen for minStall to maxStall.
	minStall, maxStall, maxStallGap = 30 * time.Millisecond, 1500 * time.Millisecond, 2 * time.Second
)

// policedRates pass only a session's pings, audio, or the picture.
var policedRates = []link.Rate{2_000, 100_000, 400_000}

func drawLogUniform(random *rand.Rand, lowest, highest float64) float64 {
	return lowest * math.Pow(highest/lowest, random.Float64())
}

// addLargeOffice replaces the audience of the first region.
func (meeting *Meeting) addLargeOffice(random *rand.Rand) {
	first := &meeting.Regions[0]
	first.AttendeeCount = int(drawLogUniform(random, minOfficeSize, maxOfficeSize))
	first.HasLargeOffice, first.HasFirewalledOffices, first.IsOverloaded = true, false, false
}

// addStallsAndPolicers adds a Stall of one server, a Stall of a third of a region's attendees, and a policer for such a third, each in
// half of the trials.
func (drawer *faultDrawer) addStallsAndPolicers() {
	for _, choice := range []struct {
		kind Kind
		role link.Role
	}{{Stall, link.Server}, {Stall, link.Attendee}, {Police, link.Attendee}} {
		if drawer.random.IntN(2) == 0 {
			host, start := drawer.drawRole(choice.role), drawer.drawEventTime()
			drawer.appendFault(choice.kind, host, host, start, start+drawer.drawDuration(maxFaultDuration))
			drawer.addConcurrentFaults(drawer.faults[len(drawer.faults)-1])
		}
	}
}

// newRandom returns a sequence that depends only on the fault, so that it stays the same in a reduced trial.
func (fault Fault) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(uint64(fault.Host), uint64(fault.Start)))
}

func (fault Fault) addStalls(options *simulator.Options) {
	random := fault.newRandom()
	setStalled := func(at time.Duration, isStalled bool) {
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
			simulation.GetNode(fault.Host).SetStalled(isStalled)
		}})
	}
	for start := fault.Start; start < fault.End; {
		end := min(start+time.Duration(drawLogUniform(random, float64(minStall), float64(maxStall))), fault.End)
		setStalled(start, true)
		setStalled(end, false)
		start = end + 1 + time.Duration(random.Int64N(int64(maxStallGap)))
	}
}
