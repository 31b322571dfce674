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

// runWithGrowingCaptions makes the servers publish automatic captions of talkerCount people who talk at once. Each has a line of 4 s
// that changes five times a second. Its 7 translations have wide characters, and change at the pace of package autocaption. It returns the sorted
// delays from each revision of the spoken language until an attendee has it or a later one.
func runWithGrowingCaptions(tb testing.TB, source *scenario.Scenario, talkerCount int) (outcome *simulator.Outcome, delays []time.Duration) {
	tb.Helper()
	const languageCount, revisionInterval, revisionsPerLine, revisionsPerTranslation = 8, 200 * time.Millisecond, 20, 5
	// The value of an item has syntaxBytes besides its text.
	const syntaxBytes, spokenLineBytes, translatedLineBytes = 58, 70, 120
	var mutex sync.Mutex
	options, serverCount := newOptions(source), 0
	// arrivalTimes is indexed by the revision of the first talker's spoken language.
	arrivalTimes := map[int][]time.Duration{}
	options.PlayText = func(now time.Duration, item livetext.Item) {
		if revision, err := strconv.Atoi(item.Value); err == nil && strings.HasPrefix(item.Key, "caption/00") {
			mutex.Lock()
			defer mutex.Unlock()
			arrivalTimes[revision] = append(arrivalTimes[revision], now)
		}
	}
	for _, region := range source.Regions {
		serverCount += region.ServerCount
	}
	// Each language of each talker has its previous and its current line.
	items, revisionCount := make([]livetext.Item, 2*talkerCount*languageCount), int((source.Duration-time.Second)/revisionInterval)
	for revision := range revisionCount {
		lineIndex, step := revision/revisionsPerLine, revision%revisionsPerLine+1
		for index := range talkerCount * languageCount {
			lineBytes := spokenLineBytes
			if index%languageCount != 0 {
				if lineBytes = translatedLineBytes; step%(revisionsPerTranslation*talkerCount) != 0 && step < revisionsPerLine {
					continue
				}
			}
			value := fmt.Sprintf("%0*d", syntaxBytes+lineBytes*step/revisionsPerLine, revision)
			items[2*index+lineIndex%2] = livetext.Item{Key: fmt.Sprintf("caption/%02d%08d", index, lineIndex), Value: value, IsDeferrable: index%languageCount != 0}
		}
		published := slices.Clone(items)
		options.Faults = append(options.Faults, simulator.Fault{At: source.Warmup + time.Duration(revision)*revisionInterval, Apply: func(simulation *simulator.Simulation) {
			for host := range serverCount {
				simulation.GetNode(host).PostTask(func(now clock.Instant, machine any) {
					if target, isIngest := machine.(*ingest.Machine); isIngest {
						target.SetText(now, published)
					}
				})
			}
		}})
	}
	outcome = runSimulation(tb, options)
	var nextTimes []time.Duration
	for revision := revisionCount - 1; revision >= 0; revision-- {
		if arrivalTimes[revision] != nil { // Otherwise the servers replaced it by the next.
			nextTimes = arrivalTimes[revision]
		}
		for _, arrivalTime := range nextTimes {
			delays = append(delays, arrivalTime-source.Warmup-time.Duration(revision)*revisionInterval)
		}
	}
	slices.Sort(delays)
	return outcome, delays
}

// BenchmarkGrowingCaptions runs one server of the largest region of town-hall, whose share of 100,000 attendees is 5,625. No talker
// is the baseline, and three reach the rate of package livetext. Select one case, with -benchtime 1x.
func BenchmarkGrowingCaptions(b *testing.B) {
	const scenarioAttendeeCount = 70_000
	for _, attendeeCount := range []int{562, 5625} {
		for _, talkerCount := range []int{0, 1, 3} {
			b.Run(fmt.Sprintf("attendees=%d,talkers=%d", attendeeCount, talkerCount), func(b *testing.B) {
				source := loadScenario(b, "../../../scenarios/town-hall.yaml", float64(attendeeCount)/scenarioAttendeeCount, simulator.Overrides{})
				source.Events, source.GoLiveAt, source.Churn, source.Warmup, source.Duration = nil, nil, scenario.Churn{}, 30*time.Second, 13*time.Second
				source.Regions, source.Backbone = source.Regions[:1], [][]scenario.Link{source.Backbone[0][:1]}
				source.Regions[0].AttendeeCount, source.Regions[0].ServerCount, source.Regions[0].SpeakerCount = attendeeCount, 1, 5
				outcome, delays := runWithGrowingCaptions(b, source, talkerCount)
				if talkerCount > 0 {
					b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "ms-p50")
					b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "ms-p99")
				}
				total := outcome.Result.Total
				b.ReportMetric(100*float64(total.AudioOnTime), "%audio")
				b.ReportMetric(100*float64(total.MainOnTime), "%main")
				b.ReportMetric(100*float64(total.EgressShare), "%egress")
				b.ReportMetric(float64(outcome.Result.CountViolations()), "violations")
			})
		}
	}
}
