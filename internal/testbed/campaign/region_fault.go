package campaign

import (
	"time"

	"example.com/meshrelay/internal/testbed/link"
)

const (
	// FirstPageSeed is the first seed that draws pages and faults of a whole region. Lower seeds keep the trials that tests replay.
	FirstPageSeed = 5_000_000
	// maxRegionFaultDuration exceeds the time after which an attendee closes the session of a silent server.
	maxRegionFaultDuration = 10 * time.Second
	// maxRestartSpread bounds the time between the restarts of two hosts after the same fault.
	maxRestartSpread = 2 * time.Second
)

// addRegionFault adds, in three trials of four, a stall of all servers of a region, their crash and restart, or a reload by most of its attendees.
func (drawer *faultDrawer) addRegionFault() {
	random, region, start := drawer.random, drawer.hosts[drawer.drawRole(link.Attendee)].Region, drawer.drawEventTime()
	end, choice := start+drawer.drawDuration(maxRegionFaultDuration), random.IntN(4)
	for host, config := range drawer.hosts {
		switch {
		case config.Region != region:
		case choice == 0 && config.Role == link.Server:
			drawer.appendFault(Pause, host, host, start, end)
		case choice == 1 && config.Role == link.Server:
			drawer.appendFault(Crash, host, host, start, end+drawer.drawDuration(maxRestartSpread))
		case choice == 2 && config.Role == link.Attendee && random.IntN(4) > 0:
			drawer.appendFault(drawElement(random, Leave, Crash), host, host, start, start+drawer.drawDuration(maxRestartSpread))
		}
	}
}
