package campaign_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/simulator"
)

// checkDegradedPrimary gives the attendees' server the link access from faultStart on, and requires all media 15 s later.
func checkDegradedPrimary(t *testing.T, access link.Access) {
	t.Helper()
	for seed := range uint64(2) {
		t.Run("", func(t *testing.T) {
			trial := newTrial(t, 10*time.Second, func(meeting *campaign.Meeting) {
				meeting.Seed, meeting.Warmup, meeting.MainBitrate = 1+seed, faultStart+15*time.Second, 1200
				meeting.Regions = []campaign.Region{{AttendeeCount: 20, SpeakerCount: 2, ServerCount: 3}}
			})
			options := getDefaultOptions()
			options.Faults = []simulator.Fault{{At: faultStart, Apply: func(simulation *simulator.Simulation) {
				simulation.GetNode(0).GetHost().SetAccess(faultStart, access)
			}}}
			runTrial(t, trial, options)
		})
	}
}

func TestAttendeesLeaveAServerThatLosesPackets(t *testing.T) {
	access := link.GetServerAccess()
	access.Loss = 0.4
	checkDegradedPrimary(t, access)
}

func TestAttendeesLeaveAServerWithANarrowUplink(t *testing.T) {
	access := link.GetServerAccess()
	access.Uplink, access.Queue = 1e6, 200*time.Millisecond
	checkDegradedPrimary(t, access)
}
