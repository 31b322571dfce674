package simulator_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/server/ingest"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// runWithText makes every server publish 20 questions, and two captions a second in each of 8 languages, during the measured time.
// It returns the sorted delays of the captions from the servers to the attendees, and the number of captions.
func runWithText(tb testing.TB, source *scenario.Scenario) (outcome *simulator.Outcome, delays []time.Duration, captionCount int) {
	tb.Helper()
	const languageCount, captionBytes, questionCount, questionBytes = 8, 120, 20, 200
	var mutex sync.Mutex
	options, serverCount := newOptions(source), 0
	options.PlayText = func(now time.Duration, item livetext.Item) {
		if postTime, err := strconv.Atoi(item.Value); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			delays = append(delays, now-time.Duration(postTime))
		}
	}
	for _, region := range source.Regions {
		serverCount += region.ServerCount
	}
	items := make([]livetext.Item, languageCount+questionCount)
	for index := range questionCount {
		items[languageCount+index] = livetext.Item{Key: fmt.Sprint("question/", index), Value: strings.Repeat("?", questionBytes)}
	}
	publishItems := func(at time.Duration, published []livetext.Item) {
		options.Faults = append(options.Faults, simulator.Fault{At: at, Apply: func(simulation *simulator.Simulation) {
			for host := range serverCount {
				simulation.GetNode(host).PostTask(func(now clock.Instant, machine any) {
					if target, isIngest := machine.(*ingest.Machine); isIngest {
						target.SetText(now, published)
					}
				})
			}
		}})
	}
	publishItems(source.Warmup/2, slices.Clone(items))
	for at := source.Warmup; at < source.Warmup+source.Duration-time.Second; at += time.Second / 2 / languageCount {
		items[captionCount%languageCount] = livetext.Item{Key: fmt.Sprint("caption/", captionCount), Value: fmt.Sprintf("%0*d", captionBytes, at)}
		captionCount++
		publishItems(at, slices.Clone(items))
	}
	outcome = runSimulation(tb, options)
	slices.Sort(delays)
	return outcome, delays, captionCount
}

func TestTextReachesEveryAttendeeBeforeItsAudioPlays(t *testing.T) {
	t.Parallel()
	const attendeeCount = 300
	outcome, delays, captionCount := runWithText(t, parseScenario(t, `warmup: 14s
duration: 8s
browser_share: 50%
regions: [{name: east, attendees: 300, speakers: 5, servers: 3, diameter: 25ms}]
backbone: {default: {delay: 40ms}}
access_classes:
  - {name: home, share: 95%, uplink: 20Mbps, downlink: 100Mbps, delay: 10ms}
  - {name: proxy, share: 5%, uplink: 10Mbps, downlink: 40Mbps, delay: 10ms, nat: udp_blocked}
churn: {per_minute: 0}`))
	if expected := attendeeCount * captionCount; len(delays) != expected {
		t.Fatalf("%d captions were received, expected %d", len(delays), expected)
	}
	if longest := delays[len(delays)-1]; longest > 480*time.Millisecond {
		t.Errorf("the longest delay is %v, expected at most the playout delay", longest)
	}
	if result := outcome.Result; result.CountViolations() > 0 || result.Total.AudioOnTime < 0.9999 {
		t.Errorf("audio is %v with %d violations, expected at least 0.9999 and none", result.Total.AudioOnTime, result.CountViolations())
	}
}

// BenchmarkTextDelivery times captions in the regions of town-hall, or on one server of its largest region, whose share of
// 100,000 attendees is 5,625. Select one size, with -benchtime 1x.
func BenchmarkTextDelivery(b *testing.B) {
	const scenarioAttendeeCount = 70_000
	for _, size := range []struct {
		scope         string
		attendeeCount int
	}{{"server", 562}, {"server", 5625}, {"meeting", 5000}, {"meeting", 100_000}} {
		attendeeCount := size.attendeeCount
		b.Run(fmt.Sprintf("%s=%d", size.scope, attendeeCount), func(b *testing.B) {
			source := loadScenario(b, "../../../scenarios/town-hall.yaml", float64(attendeeCount)/scenarioAttendeeCount, simulator.Overrides{})
			source.Events, source.GoLiveAt, source.Churn, source.Warmup, source.Duration = nil, nil, scenario.Churn{}, 30*time.Second, 6*time.Second
			if size.scope == "server" {
				source.Regions, source.Backbone = source.Regions[:1], [][]scenario.Link{source.Backbone[0][:1]}
				source.Regions[0].AttendeeCount, source.Regions[0].ServerCount, source.Regions[0].SpeakerCount = attendeeCount, 1, 5
			}
			outcome, delays, captionCount := runWithText(b, source)
			total := outcome.Result.Total
			b.ReportMetric(100*float64(len(delays))/float64(captionCount*total.AttendeeCount), "%received")
			b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "ms-p50")
			b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "ms-p99")
			b.ReportMetric(100*float64(total.AudioOnTime), "%audio")
			b.ReportMetric(100*float64(total.EgressShare), "%egress")
			b.ReportMetric(float64(outcome.Result.CountViolations()), "violations")
		})
	}
}
