package simulator_test

import (
	"context"
	"log/slog"
	"regexp"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/scenario"
	"example.com/meshrelay/internal/testbed/simulator"
)

// A record about stripe.SecondBase alone is also counted under its message with secondPathSuffix.
const secondPathSuffix = " for a second path"

// logCounter counts the log records from startTime on by their message.
type logCounter struct {
	startTime time.Duration
	mutex     sync.Mutex
	counts    map[string]int
}

func (*logCounter) Enabled(context.Context, slog.Level) bool   { return true }
func (counter *logCounter) WithAttrs([]slog.Attr) slog.Handler { return counter }
func (counter *logCounter) WithGroup(string) slog.Handler      { return counter }

func (counter *logCounter) Handle(_ context.Context, record slog.Record) error {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	var isCounted, isSecondPath bool
	for attribute := range record.Attrs {
		isCounted = isCounted || attribute.Key == "at" && attribute.Value.Duration() >= counter.startTime
		isSecondPath = isSecondPath || attribute.Key == "stripes" && attribute.Value.Any() == stripe.GetMask(stripe.SecondBase)
	}
	if isCounted {
		if counter.counts[record.Message]++; isSecondPath {
			counter.counts[record.Message+secondPathSuffix]++
		}
	}
	return nil
}

// simulateAndCountLogs also returns the attendees' log records of the measured time by their message.
func simulateAndCountLogs(t *testing.T, source *scenario.Scenario) (*checker.Result, map[string]int) {
	t.Helper()
	return simulateAndCountLogsFrom(t, newOptions(source), source.Warmup)
}

// simulateAndCountLogsFrom counts from startTime, which includes the warmup.
func simulateAndCountLogsFrom(t *testing.T, options simulator.Options, startTime time.Duration) (*checker.Result, map[string]int) {
	t.Helper()
	counter := &logCounter{startTime: startTime, counts: map[string]int{}}
	options.Logger, options.LogNodes = slog.New(counter), regexp.MustCompile("^attendee")
	result := runSimulation(t, options).Result
	if result.CountViolations() > 0 {
		t.Errorf("violations are %v, expected none", result.Violations)
	}
	return result, counter.counts
}

const outagePageCount = 100

func parsePageScenario(t *testing.T, durationAndEvents string) *scenario.Scenario {
	t.Helper()
	source := parseScenario(t, `warmup: 10s
browser_share: 100%
regions: [{name: east, attendees: 1, speakers: 2, servers: 3, diameter: 30ms}]
backbone: {default: {delay: 40ms}}
access_classes: [{name: home, share: 100%, uplink: 20Mbps, downlink: 100Mbps, delay: 8ms, jitter: 1ms, loss: 0.1%, queue: 100ms, nat: cone}]
churn: {per_minute: 0}
`+durationAndEvents)
	source.Regions[0].AttendeeCount = outagePageCount
	return source
}

// The backups resume first, which is no evidence against the primary.
func TestPauseOfAllServersCausesNoFailover(t *testing.T) {
	t.Parallel()
	_, counts := simulateAndCountLogs(t, parsePageScenario(t, `duration: 5s
events:
  - {at: 1s, action: pause_server, server: {region: east, index: 0}, for: 1600ms}
  - {at: 1s, action: pause_server, server: {region: east, index: 1}, for: 1400ms}
  - {at: 1s, action: pause_server, server: {region: east, index: 2}, for: 1400ms}`))
	if count := counts["backup server promoted"]; count > 0 {
		t.Errorf("%d of %d pages failed over, expected none", count, outagePageCount)
	}
}

func TestPagesJoinWhileTheFirstServerIsDown(t *testing.T) {
	t.Parallel()
	result, _ := simulateAndCountLogs(t, parsePageScenario(t, `duration: 8s
events:
  - {at: 0s, action: kill_server, server: {region: east, index: 0}}
  - {at: 4s, action: join, region: east, count: 20, over: 100ms}`))
	if delay := result.Total.FirstAudioP99; delay > 2000 {
		t.Errorf("first audio takes %v ms, expected at most 2000", delay)
	}
}

func TestMeshOutlastsARestartOfAllServers(t *testing.T) {
	for name, pageShare := range map[string]float64{"pages": 1, "agents": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const attendeeCount = 300
			source := parsePageScenario(t, `duration: 14s
events:
  - {at: 1s, action: kill_server, server: {region: east, index: 0}, for: 7s}
  - {at: 1s, action: kill_server, server: {region: east, index: 1}, for: 7s}
  - {at: 1s, action: kill_server, server: {region: east, index: 2}, for: 7s}`)
			source.Regions[0].AttendeeCount, source.BrowserShare = attendeeCount, pageShare
			result, counts := simulateAndCountLogs(t, source)
			// A cell without credit withdraws the relays' second paths of audio, and assigns them again once it has credit.
			secondPathCount := counts["supplier dialed"+secondPathSuffix]
			if counts["supplier dialed"] > attendeeCount/4 {
				t.Errorf("%d links were opened, %d of them second paths, expected at most %d", counts["supplier dialed"], secondPathCount, attendeeCount/4)
			}
			if dialCount, adoptionCount := counts["supplier dialed"]-secondPathCount, counts["timeline adopted"]; dialCount > attendeeCount/8 || adoptionCount < attendeeCount/2 {
				t.Errorf("%d other links were opened and %d attendees adopted the timeline, expected at most %d and at least %d", dialCount, adoptionCount, attendeeCount/8, attendeeCount/2)
			}
			checkAtLeast(t, "audio_on_time from 2 s after the restart", getMean(result, 10, 14, getAudioShare), 0.999)
			checkAtLeast(t, "main_on_time from 4 s after the restart", getMean(result, 12, 14, getMainShare), 0.99)
		})
	}
}

// The cell still has the memberships that the pages have given up.
func TestLinksOutlastALongPauseOfAllServers(t *testing.T) {
	t.Parallel()
	result, counts := simulateAndCountLogs(t, parsePageScenario(t, `duration: 12s
events:
  - {at: 1s, action: pause_server, server: {region: east, index: 0}, for: 7s}
  - {at: 1s, action: pause_server, server: {region: east, index: 1}, for: 7s}
  - {at: 1s, action: pause_server, server: {region: east, index: 2}, for: 7s}`))
	if count := counts["supplier dialed"]; count > outagePageCount {
		t.Errorf("%d links were opened, expected at most %d", count, outagePageCount)
	}
	checkAtLeast(t, "main_on_time from 3 s after the pause", getMean(result, 11, 12, getMainShare), 0.99)
}

// The seed gives up its session after 5 s, and the members of its LAN keep theirs.
func TestLinksOutlastTheNewSessionOfASeed(t *testing.T) {
	t.Parallel()
	source := parsePageScenario(t, `duration: 9s
events:
  - {at: 1s, action: pause_server, server: {region: east, index: 0}, for: 5500ms}
  - {at: 1s, action: pause_server, server: {region: east, index: 1}, for: 5500ms}
  - {at: 1s, action: pause_server, server: {region: east, index: 2}, for: 5500ms}`)
	source.Regions[0].AttendeeCount, source.AccessClasses = 8, loadScenario(t, "testdata/pages.yaml", 1, simulator.Overrides{}).AccessClasses[:1]
	source.AccessClasses[0].Share = 1
	if _, counts := simulateAndCountLogs(t, source); counts["supplier dialed"] > 0 {
		t.Errorf("%d links were opened, expected none", counts["supplier dialed"])
	}
}
