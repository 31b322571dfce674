package campaign_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/campaign"
)

// runTrial requires that every attendee plays at the end.
func TestAttendeeOnTCPFindsTheRunningServers(t *testing.T) {
	for _, kind := range []campaign.Kind{campaign.Crash, campaign.Isolate} {
		for _, stoppedCount := range []int{2, 3} {
			t.Run(fmt.Sprintf("%s with %d stopped servers", kind, stoppedCount), func(t *testing.T) {
				trial := newTrial(t, 4*time.Second, func(meeting *campaign.Meeting) {
					meeting.Warmup = faultStart + time.Duration(5+5*stoppedCount)*time.Second
					meeting.Regions = []campaign.Region{{AttendeeCount: 10, SpeakerCount: 2, ServerCount: stoppedCount + 2}}
				})
				trial.Faults = []campaign.Fault{{Kind: kind, Host: findAttendee(t, trial.Plan, "proxy"), Start: faultStart, End: faultStart + 6*time.Second}}
				for host := range stoppedCount {
					trial.Faults = append(trial.Faults, campaign.Fault{Kind: campaign.Crash, Host: host, Start: faultStart, End: time.Hour})
				}
				runTrial(t, trial, getDefaultOptions())
			})
		}
	}
}
