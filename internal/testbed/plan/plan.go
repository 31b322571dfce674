// Package plan derives a run from a scenario: who is where, who arrives and leaves when, who talks,
// and whom each event affects. The result depends only on the scenario, its seed and its scale, so
// every worker and the simulator compute the same plan without communicating.
//
// Every time in a plan counts from the start of the run, which is the start of the warmup. A Plan is
// immutable. Two choices depend on measured traffic and are left to the driver, which passes its byte
// counts to SelectTopUploaders and SelectServer.
package plan

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/scenario"
)

// Never is the time of something that does not happen during the run.
const Never time.Duration = math.MaxInt64

// NoSite is the Site of an attendee outside every office.
const NoSite = -1

// RelayLANRate is the wired link of an office relay in bits per second. Its delay and loss are those of its site's class.
const RelayLANRate = 1_000_000_000

// TrafficWindow is the period before an event over which top uploaders and busiest servers are ranked.
const TrafficWindow = 5 * time.Second

// Plan is one run of a scenario.
type Plan struct {
	Scenario *scenario.Scenario
	// End is the warmup plus the measured time.
	End time.Duration
	// Attendees lists everyone who is ever present. An attendee's index is its identity.
	Attendees []Attendee
	Sites     []Site
	// Servers is sorted by region and index.
	Servers []deployment.ServerID
	// Speakers is sorted by region, and then has the interpreter of each of Scenario.Languages. The speaker at index i has ID i+1.
	Speakers []Speaker
	// Turns is sorted by Start. The first starts at 0.
	Turns []Turn
	// Events has one entry for each of Scenario.Events, in the same order.
	Events []Event
}

// GetGoLiveTime returns when the producer goes live. If startsWaiting is false, the meeting is live from time 0.
func (plan *Plan) GetGoLiveTime() (goLiveTime time.Duration, startsWaiting bool) {
	if plan.Scenario.GoLiveAt == nil {
		return 0, false
	}
	return plan.Scenario.Warmup + *plan.Scenario.GoLiveAt, true
}

// A server has baseCoreCount cores, and one more for each AttendeesPerCore that its region was sized for.
const (
	baseCoreCount    = 2
	AttendeesPerCore = 2700
)

// GetServerCoreCount returns the cores of each server of region.
func (plan *Plan) GetServerCoreCount(region int) int {
	plannedCount := plan.Scenario.Regions[region].PlannedAttendeeCount
	if plannedCount == 0 {
		plannedCount = plan.getPeakAttendeeCount(region)
	}
	return baseCoreCount + plannedCount/AttendeesPerCore
}

func (plan *Plan) getPeakAttendeeCount(region int) (peakCount int) {
	var starts, leaves []time.Duration
	for _, attendee := range plan.Attendees {
		if attendee.Region == region && !attendee.IsOfficeRelay {
			starts, leaves = append(starts, attendee.Start), append(leaves, attendee.Leave)
		}
	}
	slices.Sort(starts)
	slices.Sort(leaves)
	for index, start := range starts {
		leftCount, _ := slices.BinarySearch(leaves, start)
		peakCount = max(peakCount, index+1-leftCount)
	}
	return peakCount
}

// Position is a point on a region's disc, in units of core delay. The servers are at the origin.
type Position struct {
	X, Y time.Duration
}

// GetDelay returns the core delay between two positions in one region.
func (position Position) GetDelay(other Position) time.Duration {
	deltaX, deltaY := int64(position.X-other.X), int64(position.Y-other.Y)
	return time.Duration(math.Sqrt(float64(deltaX*deltaX + deltaY*deltaY)))
}

// clockOrigin is a correct clock's reading at the start of the run. It exceeds every offset, so that
// all readings are positive.
const clockOrigin = clock.Instant(48 * time.Hour)

// ClockError is how one host's clock is wrong. The zero value is a correct clock.
type ClockError struct {
	Offset   time.Duration
	DriftPPM float64
}

// ReadClock returns the host's clock reading at elapsed since the start of the run.
func (clockError ClockError) ReadClock(elapsed time.Duration) clock.Instant {
	return clockOrigin.Add(clockError.Offset + elapsed + time.Duration(float64(elapsed)*clockError.DriftPPM/1e6))
}

// GetElapsed inverts ReadClock. The result is at most a few nanoseconds late and never early:
// ReadClock(GetElapsed(reading)) is at least reading. It maps clock.Never to Never.
func (clockError ClockError) GetElapsed(reading clock.Instant) time.Duration {
	if reading == clock.Never {
		return Never
	}
	local := reading.Sub(clockOrigin) - clockError.Offset
	elapsed := local - time.Duration(float64(local)*clockError.DriftPPM/(1e6+clockError.DriftPPM))
	for clockError.ReadClock(elapsed) < reading {
		elapsed++
	}
	return elapsed
}

// Attendee is one stay of one attendee.
type Attendee struct {
	// Region and Class are indexes of the scenario's Regions and AccessClasses.
	Region, Class int
	// Site is an index of Plan.Sites, or NoSite.
	Site int
	// SiteHostIndex is the attendee's index in Site.Attendees.
	SiteHostIndex int
	// Position is the site's, for an attendee in a site.
	Position Position
	Clock    ClockError
	Start    time.Duration
	// Leave is Never for an attendee that stays. It reflects churn and every leave event, except those
	// that select top uploaders.
	Leave         time.Duration
	IsLeaveSilent bool
	// IsPage is true for the scenario's BrowserShare of each class.
	IsPage bool
	// IsOfficeRelay is true for a host that is owed nothing and has a link of RelayLANRate.
	IsOfficeRelay bool
	// Language is the one selected at Start.
	Language media.Language
}

// Site is one office.
type Site struct {
	Region, Class int
	Position      Position
	// Attendees holds the index of everyone who is ever in the site. With churn, they can outnumber
	// the class's site size.
	Attendees []int
}

// Speaker is one speaker, present for the whole run.
type Speaker struct {
	ID       media.SpeakerID
	Region   int
	Position Position
	Clock    ClockError
	// Language is that of an interpreter.
	Language media.Language
}

// Turn is one period in which a speaker talks. The speaker is the active one until the next Start.
type Turn struct {
	// Speaker is an index of Plan.Speakers.
	Speaker int
	// End is the next turn's Start plus the overlap, and Never for the last turn.
	Start, End time.Duration
}

// Event is a scenario event with its times and targets resolved. Joins and speaker switches need no
// action from a driver, since Plan.Attendees and Plan.Turns contain them.
type Event struct {
	scenario.Event
	// End is Never for an event without a duration.
	Start, End time.Duration
	// Targets holds the selected attendees, sorted by time. It is nil if IsSelectedAtRunTime. A target
	// may already have left because of a selection at run time; the driver then ignores it.
	Targets []Target
	// Speaker is the index of the speaker that is active at Start.
	Speaker int
}

// Target is an attendee that an event affects.
type Target struct {
	Attendee int
	// At is the event's Start, or later for a leave that is spread over time.
	At time.Duration
}

// Upload is the bytes that an attendee, present now, sent in the last TrafficWindow.
type Upload struct {
	Attendee  int
	SentBytes int64
}
