package workload

import (
	_ "embed"
	"fmt"
	"strings"
	"text/template"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	// recoverySeconds after the last fault or arrival, the quality is judged for judgedSeconds.
	recoverySeconds, judgedSeconds = 15, 10
)

//go:embed workload.yaml.tmpl
var scenarioText string

var scenarioTemplate = template.Must(template.New("workload").Parse(scenarioText))

// Class is one type of link.
type Class struct {
	// Weight is the class's part of the audience, relative to the other classes.
	Weight           int
	Uplink, Downlink scenario.Rate
	Delay, Queue     time.Duration
	LossPercent      float64
	NAT              string
	// Site has Size 0 for homes.
	Site scenario.Site
	// IsReceiveOnly is true if the class's attendees have turned sharing off.
	IsReceiveOnly bool
	// Stall is the zero value for a link that never stalls.
	Stall link.Stall
	// UDPRate is 0 without a policer.
	UDPRate scenario.Rate
}

// Media is what the speakers publish.
type Media struct {
	MainBitrate                       scenario.Rate
	MainFrameRate, ThumbnailFrameRate int
	AudioFrame                        time.Duration
}

// Event is one fault or join burst.
type Event struct {
	// Start and End are seconds of the measured time.
	Start, End int
	// Keys has the event's keys but at, in YAML.
	Keys string
}

// Workload is one meeting. Its attendees are in one region, and half of its speakers in another.
type Workload struct {
	Seed                                             uint64
	AttendeeCount, PlannedAttendeeCount, ServerCount int
	// The attendees arrive in the first half of WarmupSeconds.
	WarmupSeconds           int
	Diameter, BackboneDelay time.Duration
	Classes                 []Class
	Media                   Media
	ChurnPercent            int
	// PagePercent is the share of the attendees that run in a page.
	PagePercent int
	// HasFallbackRegion makes the other region the fallback region of the audience.
	HasFallbackRegion bool
	Events            []Event
	// ProcessStalls has the keys of each item of process_stalls, in YAML.
	ProcessStalls []string
}

// GetFirstJudgedSecond returns the second of the measured time from which the due quality is expected.
func (workload *Workload) GetFirstJudgedSecond() int {
	lastChange := -workload.WarmupSeconds / 2
	for _, event := range workload.Events {
		lastChange = max(lastChange, event.End)
	}
	return max(lastChange+recoverySeconds, 0)
}

// GetDurationSeconds returns the measured time.
func (workload *Workload) GetDurationSeconds() int {
	return workload.GetFirstJudgedSecond() + judgedSeconds
}

func (workload *Workload) sumWeights() (totalWeight int) {
	for _, class := range workload.Classes {
		totalWeight += class.Weight
	}
	return totalWeight
}

// GetShare returns the share of class in the form of a scenario file.
func (workload *Workload) GetShare(class Class) string {
	return fmt.Sprintf("%.3f%%", 100*float64(class.Weight)/float64(workload.sumWeights()))
}

// FormatScenario returns the workload as a scenario file.
func (workload *Workload) FormatScenario() string {
	var text strings.Builder
	if err := scenarioTemplate.Execute(&text, workload); err != nil {
		panic(err) // The template is fixed, and a Builder never fails.
	}
	return text.String()
}
