package simulator_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// This is deep-cascade for one cell.
func TestPagesKeepTheirPictureWhenTheBestUplinksCongestTwice(t *testing.T) {
	t.Parallel()
	result := simulateWithoutViolation(t, parseScenario(t, `warmup: 16s
duration: 13s
browser_share: 100%
regions: [{name: east, attendees: 300, speakers: 2, servers: 3, diameter: 40ms}]
backbone: {default: {delay: 40ms}}
churn: {per_minute: 0}
access_classes:
  - {name: fibre, share: 16%, uplink: 30Mbps, downlink: 100Mbps, delay: 4ms, jitter: 2ms, loss: 0.2%, loss_burst: 2, queue: 60ms, nat: cone}
  - {name: cable, share: 44%, uplink: 5Mbps, downlink: 60Mbps, delay: 8ms, jitter: 2ms, loss: 0.3%, loss_burst: 2, queue: 200ms, nat: cone}
  - {name: dsl, share: 40%, uplink: 1Mbps, downlink: 12Mbps, delay: 15ms, jitter: 3ms, loss: 0.5%, loss_burst: 2, queue: 400ms, nat: cone}
events:
  - {at: 1s, action: degrade, select: {share: 8%, order: top_uploaders}, for: 20s, uplink: 800kbps, queue: 800ms}
  - {at: 8s, action: degrade, select: {share: 6%, order: top_uploaders}, for: 20s, uplink: 800kbps, queue: 800ms}`))
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.95)
	checkAtLeast(knownbug.ExpectFailure(t, "n-cascade1", `^picture_on_time is (\S+),`).WithMinimum(0.6), "picture_on_time", result.Total.PictureOnTime, 0.95)
}

func TestRegionOfPagesKeepsItsAudioAtTheStartOfAThrottle(t *testing.T) {
	t.Parallel()
	source := parsePageScenario(t, "duration: 4s\nevents: [{at: 0s, action: degrade, select: {region: east}, for: 7s, downlink: 400kbps}]")
	source.Regions[0].AttendeeCount, source.Warmup = 150, 10*time.Second
	result := simulateWithoutViolation(t, source)
	checkAtLeast(knownbug.ExpectFailure(t, "n-throttle1", `^audio_on_time is (\S+),`).WithMinimum(0.8), "audio_on_time", result.Total.AudioOnTime, 0.99)
}

func TestLargeOfficeOnANarrowLineKeepsItsAudioWhenItsRelaysLeave(t *testing.T) {
	t.Parallel()
	source := newCrowdedOffice(t, 400)
	source.Duration = 5 * time.Second
	result := simulateWithoutViolation(t, source)
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.85)
	checkAtLeast(t, "audio_on_time from 2 s after the departure", getMean(result, 3, 5, getAudioShare), 0.95)
	checkAtLeast(knownbug.ExpectFailure(t, "U12", `^audio_on_time at the departure is (\S+),`).WithMinimum(0.4), "audio_on_time at the departure", getMean(result, 1, 2, getAudioShare), 0.999)
}

// This is office-wifi with a fifth of its members.
func TestOfficeOnStallingWiFiHasGoodSessions(t *testing.T) {
	t.Parallel()
	source := loadScenario(t, "../../../scenarios/office-wifi.yaml", 0.2, simulator.Overrides{Warmup: 6 * time.Second, Duration: 19 * time.Second})
	result := simulateWithoutViolation(t, source)
	checkAtLeast(t, "main_on_time", result.Total.MainOnTime, 0.9)
	checkAtLeast(knownbug.ExpectFailure(t, "n-office11", `^good_session_share is (\S+),`).WithMinimum(0.15), "good_session_share", result.Total.GoodSessionShare, 0.97)
}

// The groups move back from 17 s to 22 s, and meanwhile the two regions divide a floor that the audience needs.
func TestAttendeesOnTCPKeepTheirVideoWhenTheirRegionReturns(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-region1", `^main_on_time in the return is 0(\.[0-7]\d*)?,`)
	runForClientsAndSeeds(t, 2, func(t *testing.T, settings string) {
		source := parseScenario(t, settings+regionTestSettings+fallbackRegions+"duration: 26s\nevents:"+formatServerEvents(0, 3, "at: 1s, for: 5s, action: kill_server"))
		source.AccessClasses[0].NAT, source.Regions[0].AttendeeCount, source.Regions[1].AttendeeCount, source.Regions[2].AttendeeCount = scenario.NATUDPBlocked, 6, 0, 0
		result := simulateWithoutViolation(t, source)
		checkAtLeast(t, "main_on_time of the whole return", getMeanOfEast(result, 17, 26, getMainShare), 0.35)
		lowest := getMeanOfEast(result, 12, 17, getMainShare) - 0.1
		for second := 17; second < 26; second++ {
			checkAtLeast(bug.BindSubtest(t), "main_on_time in the return", getMeanOfEast(result, second, second+1, getMainShare), lowest)
		}
	})
}
