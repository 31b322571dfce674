package campaign

import (
	"bytes"
	_ "embed"
	"fmt"
	"math/rand/v2"
	"text/template"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

// arrivalTime is the period in which the attendees start.
const arrivalTime = 3 * time.Second

// plannedWarmup exceeds every trial's warmup. Changing it changes the meeting of every seed.
const plannedWarmup = 116 * time.Second

//go:embed meeting.yaml.tmpl
var meetingText string

var meetingTemplate = template.Must(template.New("meeting").Parse(meetingText))

// Region is the size of one region of a Meeting.
type Region struct {
	AttendeeCount, SpeakerCount, ServerCount int
	// IsOverloaded puts most attendees behind proxies, so that the egress cap limits their video.
	IsOverloaded bool
	// HasFirewalledOffices puts most attendees in offices without outside UDP.
	HasFirewalledOffices bool
	// HasLargeOffice puts most attendees in one office on Wi-Fi that stalls.
	HasLargeOffice bool
	// FallbackRegion is the name of the fallback region, or empty.
	FallbackRegion string
}

// Meeting holds the values that differ between the scenarios of trials.
type Meeting struct {
	Seed uint64
	// Uptime precedes the faults.
	Uptime time.Duration
	// Warmup contains the Uptime, the faults and the recovery from them. Duration is the time that must be good.
	Warmup, Duration          time.Duration
	Regions                   []Region
	BackboneDelay, TurnLength time.Duration
	// Cells, unless it is zero, replaces the settings by which so few attendees would stay in one group.
	Cells settings.Cells
	// MainBitrate is in kbit/s.
	MainBitrate, FrameRate, DriftPPM int
	// PagePercent is the share of the attendees that run in a page.
	PagePercent int
	Languages   []Language
}

func drawMeeting(seed uint64, random *rand.Rand) Meeting {
	meeting := Meeting{
		Seed: seed, Warmup: faultTime + recoveryTime, Duration: livenessTime, DriftPPM: 200,
		BackboneDelay: drawElement[time.Duration](random, 30, 70, 120, 169) * time.Millisecond, TurnLength: drawElement[time.Duration](random, 4, 8, 16) * time.Second,
		MainBitrate: drawElement(random, 300, 300, 600), FrameRate: drawElement(random, 15, 30),
	}
	for range drawElement(random, 1, 2, 2, 2, 2, 3) {
		meeting.Regions = append(meeting.Regions, Region{AttendeeCount: 3 + random.IntN(8), ServerCount: drawElement(random, 2, 3, 3, 3, 3, 4)})
	}
	for range drawElement(random, 2, 2, 3, 4) {
		meeting.Regions[random.IntN(len(meeting.Regions))].SpeakerCount++
	}
	switch first := &meeting.Regions[0]; random.IntN(10) {
	case 0: // Main video for all would need about twice the floor of the cap.
		first.AttendeeCount, first.IsOverloaded, meeting.MainBitrate = 24, true, 1200
	case 1: // The mesh is several hops deep.
		first.AttendeeCount = 40
	}
	if seed%5 >= 2 { // The regions split into one group for each server while the attendees arrive.
		meeting.Cells = settings.GetDefaults().Cells
		meeting.Cells.MinGroupSize = 1
	}
	if seed%5 == 2 { // The groups merge during a fault.
		meeting.Cells.MergeDelay = time.Second
	}
	// They split further, into two for each server. In an overloaded meeting, one copy for each would exceed every region's floor.
	if seed%5 == 2 && !meeting.Regions[0].IsOverloaded {
		meeting.Cells.MaxGroupSize = 3
	}
	if seed >= FirstPageSeed {
		meeting.PagePercent = drawElement(random, 0, 50, 90, 100)
	}
	if seed >= FirstOutageSeed {
		meeting.addFallbackRegionsAndOffices(random)
	}
	if seed >= FirstStallSeed && seed%largeOfficeInterval == 0 {
		meeting.addLargeOffice(random)
	}
	if seed >= FirstInterpreterSeed {
		meeting.addLanguages(random)
	}
	return meeting
}

// hasSmallGroups reports whether the meeting's audience can need several cells on a server.
func (meeting *Meeting) hasSmallGroups() bool {
	return meeting.Cells.MaxGroupSize > 0 && meeting.Cells.MaxGroupSize < settings.GetDefaults().Cells.MaxGroupSize
}

// BuildPlan returns the plan of the meeting, in which all attendees start within 3 s. Meetings that differ
// only in a Warmup of at most plannedWarmup have the same turns.
func (meeting *Meeting) BuildPlan() (*plan.Plan, error) {
	var text bytes.Buffer
	longest := *meeting
	longest.Warmup = max(meeting.Warmup, plannedWarmup)
	if err := meetingTemplate.Execute(&text, longest); err != nil {
		return nil, fmt.Errorf("render campaign scenario: %w", err)
	}
	source, err := scenario.Parse("campaign.yaml", text.Bytes())
	if err != nil {
		return nil, err
	}
	if meeting.hasSmallGroups() {
		for index := range source.Regions {
			source.Regions[index].PlannedAttendeeCount = plan.AttendeesPerCore // Each server gets a second cell.
		}
	}
	run := plan.New(source)
	for index := range run.Attendees {
		attendee := &run.Attendees[index]
		attendee.Start = time.Duration(float64(attendee.Start) / float64(source.Warmup/2) * float64(arrivalTime))
	}
	source.Warmup, run.End = meeting.Warmup, meeting.Warmup+meeting.Duration
	return run, nil
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }
