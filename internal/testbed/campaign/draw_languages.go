package campaign

import (
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// FirstInterpreterSeed is the first seed that draws interpreters and ChangeLanguage. Lower seeds keep the trials that tests replay.
const FirstInterpreterSeed = 20_000_000

// Language has one interpreter in the region at index Region. Percent of each region's attendees listen to it at the start.
type Language struct {
	Tag             string
	Region, Percent int
}

func (meeting *Meeting) addLanguages(random *rand.Rand) {
	for _, tag := range []string{"ja", "es", "de"}[:1+random.IntN(3)] {
		meeting.Languages = append(meeting.Languages, Language{Tag: tag, Region: random.IntN(len(meeting.Regions)), Percent: drawElement(random, 0, 10, 33)})
	}
}

// addLanguageChanges makes a third of a region's attendees change their language together, up to three times.
func (drawer *faultDrawer) addLanguageChanges() {
	for range drawer.random.IntN(4) {
		host, start := drawer.drawRole(link.Attendee), drawer.drawEventTime()
		drawer.appendFault(ChangeLanguage, host, host, start, start+drawer.drawDuration(maxFaultDuration))
		drawer.addConcurrentFaults(drawer.faults[len(drawer.faults)-1])
	}
}

func (fault Fault) addLanguageChange(options *simulator.Options) {
	random := fault.newRandom()
	for _, changeTime := range []time.Duration{fault.Start, fault.End} {
		selected := drawElement(random, append([]scenario.Language{{}}, options.Plan.Scenario.Languages...)...).Language
		options.Faults = append(options.Faults, simulator.Fault{At: changeTime, Apply: func(simulation *simulator.Simulation) {
			simulation.GetNode(fault.Host).SetLanguage(selected)
		}})
	}
}
