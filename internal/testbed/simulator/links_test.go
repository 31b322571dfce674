package simulator_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
)

// simulateLinks runs testdata/links.yaml with one event. replacements are pairs of old and new text of the file.
func simulateLinks(t *testing.T, event string, replacements ...string) *checker.Result {
	t.Helper()
	text, err := os.ReadFile("testdata/links.yaml")
	if err != nil {
		t.Fatal(err)
	}
	text = fmt.Appendf(nil, "%sevents: [%s]\n", strings.NewReplacer(replacements...).Replace(string(text)), event)
	source, err := scenario.Parse("links.yaml", text)
	if err != nil {
		t.Fatal(err)
	}
	result := runSimulation(t, newOptions(source)).Result
	if result.CountViolations() > 0 {
		t.Errorf("violations are %v, expected none", result.Examples)
	}
	return result
}

func getAudioShare(point *checker.TimelinePoint) checker.Figure  { return point.AudioOnTime }
func getMainShare(point *checker.TimelinePoint) checker.Figure   { return point.MainOnTime }
func getEgressShare(point *checker.TimelinePoint) checker.Figure { return point.EgressShare }

// getMean returns the mean of a figure over the seconds from start up to end.
func getMean(result *checker.Result, start, end int, getFigure func(*checker.TimelinePoint) checker.Figure) (mean checker.Figure) {
	for index := range result.Timeline {
		if point := &result.Timeline[index]; point.Second >= start && point.Second < end {
			mean += getFigure(point) / checker.Figure(end-start)
		}
	}
	return mean
}

func checkAtLeast(t testing.TB, key string, actual, lowest checker.Figure) {
	t.Helper()
	if actual.IsMissing() || actual < lowest {
		t.Errorf("%s is %v, expected at least %v", key, actual, lowest)
	}
}

func TestNarrowDownlinkKeepsAudioAndTheLevelThatFits(t *testing.T) {
	for _, link := range []string{
		"600kbps, delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 60ms",
		"900kbps, delay: 15ms, jitter: 8ms, loss: 0.5%, queue: 400ms",
		"1Mbps, delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 1s",
	} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			subject := simulateLinks(t, "", "50Mbps, delay: 15ms, jitter: 3ms, loss: 0.2%, queue: 60ms", link).Classes["subject"]
			checkAtLeast(t, "audio_on_time", subject.AudioOnTime, 0.995)
			checkAtLeast(t, "picture_on_time", subject.PictureOnTime, 0.97)
			if subject.QualityChangesPerMinute > 2 {
				t.Errorf("quality_changes_per_minute is %v, expected at most 2", subject.QualityChangesPerMinute)
			}
		})
	}
}

func TestThrottledDownlinksKeepAudioAndRecoverWithinSeconds(t *testing.T) {
	t.Parallel()
	result := simulateLinks(t, "{at: 1s, action: degrade, select: {region: europe}, for: 5s, downlink: 400kbps}")
	checkAtLeast(t, "audio_on_time from 3 s on", getMean(result, 3, 20, getAudioShare), 0.99)
	checkAtLeast(t, "main_on_time from 12 s on", getMean(result, 12, 20, getMainShare), 0.99)
}

func TestLongerRouteLowersNoLevel(t *testing.T) {
	t.Parallel()
	result := simulateLinks(t, "{at: 1s, action: degrade, select: {class: subject}, for: 19s, delay: 75ms, loss: 2%}")
	checkAtLeast(t, "main_on_time", result.Classes["subject"].MainOnTime, 0.95)
}

func TestAttendeeLeavesPolicedUDPAndReturns(t *testing.T) {
	t.Parallel()
	result := simulateLinks(t, "{at: 1s, action: degrade, select: {class: subject, share: 50%}, for: 8s, udp_rate: 64kbps}")
	checkAtLeast(t, "audio_on_time from 5 s on", getMean(result, 5, 20, getAudioShare), 0.995)
	checkAtLeast(t, "main_on_time from 7 s to 9 s", getMean(result, 7, 9, getMainShare), 0.99)
	// The servers feed each attendee on TCP, at over 4 points of egress.
	during, after := getMean(result, 7, 9, getEgressShare), getMean(result, 18, 20, getEgressShare)
	checkAtLeast(t, "the fall of egress_share", during-after, 0.08)
}

func TestSpeakerLeavesPolicedUDP(t *testing.T) {
	t.Parallel()
	result := simulateLinks(t, "{at: 1s, action: degrade_speaker, for: 12s, udp_rate: 64kbps}")
	checkAtLeast(t, "audio_on_time from 5 s on", getMean(result, 5, 20, getAudioShare), 0.995)
	checkAtLeast(t, "main_on_time from 8 s to 13 s", getMean(result, 8, 13, getMainShare), 0.99)
}

func TestSpeakerOnANarrowUplinkStaysOnUDP(t *testing.T) {
	t.Parallel()
	result := simulateLinks(t, "{at: 1s, action: degrade_speaker, for: 12s, uplink: 300kbps}", "attendees: 24", "attendees: 6")
	checkAtLeast(t, "audio_on_time", result.Total.AudioOnTime, 0.94)
}

func TestFewPublicAddressesSupplyManySymmetricNATs(t *testing.T) {
	t.Parallel()
	// Each of the 4 public addresses has to supply 9 attendees, at 14 Mbit/s. At 12 Mbit/s the servers would send 14% of that.
	result := simulateLinks(t, "", "attendees: 24", "attendees: 40", "warmup: 10s", "warmup: 16s", "duration: 20s", "duration: 4s",
		"share: 25%", "share: 90%", "loss: 0.2%, queue: 60ms, nat: cone", "loss: 0.2%, nat: symmetric",
		"share: 75%, uplink: 50Mbps", "share: 10%, uplink: 100Mbps", "jitter: 2ms, loss: 0.1%, queue: 60ms, nat: cone", "loss: 0.1%")
	if share := result.Classes["subject"].EgressShare; share > 0.03 {
		t.Errorf("egress_share behind symmetric NATs is %v, expected at most 0.03", share)
	}
}
