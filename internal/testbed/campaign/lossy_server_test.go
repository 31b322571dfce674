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

func TestAttendeesLeaveAServerWithADeepUplinkQueue(t *testing.T) {
	access := link.GetServerAccess()
	access.Uplink, access.Queue = 1e6, 1500*time.Millisecond
	checkDegradedPrimary(t, access)
}

func TestAttendeesKeepTheAudioIfAWithdrawnServerIsTheLastOne(t *testing.T) {
	const crashTime = faultStart + 6*time.Second
	trial := newTrial(t, 5*time.Second, func(meeting *campaign.Meeting) { meeting.Warmup = crashTime + time.Second })
	for host, start := range []time.Duration{faultStart / 2, crashTime} {
		trial.Faults = append(trial.Faults, campaign.Fault{Kind: campaign.Crash, Host: host, Start: start, End: time.Hour})
	}
	options, congested := getDefaultOptions(), link.GetServerAccess()
	congested.Downlink, congested.Queue = 5e5, 300*time.Millisecond
	options.Faults = []simulator.Fault{
		{At: faultStart, Apply: func(simulation *simulator.Simulation) {
			simulation.GetNode(2).GetHost().SetAccess(faultStart, congested)
		}},
		{At: crashTime - 2*time.Second, Apply: func(simulation *simulator.Simulation) {
			simulation.GetNode(2).GetHost().SetAccess(crashTime-2*time.Second, link.GetServerAccess())
		}},
	}
	total := runTrial(t, trial, options, "liveness_saving", "liveness_backlog").Total // One server cannot store two copies.
	checkRange(t, "audio_on_time from 1 s after the crash", total.AudioOnTime, 0.99, 1)
}
