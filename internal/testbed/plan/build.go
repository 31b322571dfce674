package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/scenario"
)

// churnStep is the resolution of the churn process.
const churnStep = 100 * time.Millisecond

// New derives the plan of source, to which the caller has already applied the scale and the seed.
func New(source *scenario.Scenario) *Plan {
	plan := &Plan{Scenario: source, End: source.Warmup + source.Duration}
	for _, event := range source.Events {
		planned := Event{Event: event, Start: source.Warmup + event.At, End: Never}
		if event.For > 0 {
			planned.End = planned.Start + event.For
		}
		plan.Events = append(plan.Events, planned)
	}
	random := plan.newRandom(speakerStream, 0)
	for index, region := range source.Regions {
		for server := range region.ServerCount {
			plan.Servers = append(plan.Servers, deployment.ServerID{Region: uint8(index), Index: uint8(server)})
		}
		for range region.SpeakerCount {
			plan.Speakers = append(plan.Speakers, Speaker{
				ID: media.SpeakerID(len(plan.Speakers) + 1), Region: index,
				Position: plan.drawPosition(random, index), Clock: plan.drawClockError(random),
			})
		}
	}
	plan.drawTurns()
	for index := range plan.Events {
		plan.Events[index].Speaker = plan.GetActiveSpeaker(plan.Events[index].Start)
	}
	plan.drawAttendees()
	plan.addLanguages()
	return plan
}

// population tracks one region's attendees while the plan is drawn in order of time.
type population struct {
	plan   *Plan
	region int
	random *rand.Rand
	// arrivals holds the attendees that have not started, sorted by Start.
	arrivals []int
	// staying holds the attendees that have started and have no Leave.
	staying []int
	// vacancies holds, for each class, one site index for each host that the site can still take.
	vacancies [][]int
	// dueJoins and dueLeaves accumulate fractions of churn.
	dueJoins, dueLeaves float64
}

func (plan *Plan) drawAttendees() {
	source := plan.Scenario
	populations := make([]*population, len(source.Regions))
	for index, region := range source.Regions {
		phases := plan.newRandom(churnStream, index)
		populations[index] = &population{
			plan: plan, region: index, random: plan.newRandom(attendeeStream, index),
			vacancies: make([][]int, len(source.AccessClasses)), dueJoins: phases.Float64(), dueLeaves: phases.Float64(),
		}
		populations[index].addCohort(region.AttendeeCount, 0, source.Warmup/2)
	}
	// Churn begins once the initial attendees have arrived.
	now := source.Warmup / 2
	advanceChurn := func(end time.Duration) {
		for now < end {
			step := min(churnStep, end-now)
			for _, population := range populations {
				population.drawChurn(now, step)
			}
			now += step
		}
	}
	for index := range plan.Events {
		advanceChurn(plan.Events[index].Start)
		plan.resolveEvent(index, populations)
	}
	advanceChurn(plan.End)
	plan.selectPages()
	plan.addOfficeRelays()
}

// addOfficeRelays appends the relays, which run from the start. It draws nothing.
func (plan *Plan) addOfficeRelays() {
	for index := range plan.Sites {
		site := &plan.Sites[index]
		for range plan.Scenario.AccessClasses[site.Class].Site.RelayCount {
			plan.Attendees = append(plan.Attendees, Attendee{
				Region: site.Region, Class: site.Class, Site: index, SiteHostIndex: len(site.Attendees), Position: site.Position, Leave: Never, IsOfficeRelay: true,
			})
			site.Attendees = append(site.Attendees, len(plan.Attendees)-1)
		}
	}
}

// selectPages spreads the pages evenly over each class, and so over its sites. It draws nothing.
func (plan *Plan) selectPages() {
	counts, share := make([]float64, len(plan.Scenario.AccessClasses)), plan.Scenario.BrowserShare
	for index := range plan.Attendees {
		count := &counts[plan.Attendees[index].Class]
		plan.Attendees[index].IsPage = int((*count+1)*share) > int(*count*share)
		*count++
	}
}

func (plan *Plan) resolveEvent(index int, populations []*population) {
	event := &plan.Events[index]
	if event.Action == scenario.ActionJoin {
		weights := make([]float64, len(populations))
		for region := range weights {
			switch event.Region {
			case scenario.Any:
				weights[region] = float64(plan.Scenario.Regions[region].AttendeeCount)
			case region:
				weights[region] = 1
			}
		}
		for region, count := range apportionCount(event.Count, weights) {
			populations[region].addCohort(count, event.Start, event.Over)
		}
		return
	}
	if event.Select.Order == "" || event.IsSelectedAtRunTime() {
		return
	}
	var present []int
	for _, population := range populations {
		population.admitArrivals(event.Start)
		present = append(present, population.staying...)
	}
	event.Targets = plan.drawTargets(plan.newRandom(eventStream, index), event, present)
	if event.Action != scenario.ActionLeave {
		return
	}
	for _, target := range event.Targets {
		populations[plan.Attendees[target.Attendee].Region].setLeave(target.Attendee, target.At, event.IsSilent)
	}
	for _, population := range populations {
		population.staying = slices.DeleteFunc(population.staying, func(attendee int) bool { return plan.Attendees[attendee].Leave != Never })
	}
}

// addCohort adds count attendees that arrive evenly over period, in random order of class and site.
func (population *population) addCohort(count int, start, period time.Duration) {
	plan := population.plan
	var cohort []int
	for class, classCount := range apportionCount(count, plan.Scenario.Regions[population.region].ClassShares) {
		for range classCount {
			cohort = append(cohort, population.addAttendee(class))
		}
	}
	shuffleSlice(population.random, cohort)
	for index, attendee := range cohort {
		plan.Attendees[attendee].Start = spreadEvenly(start, period, index, count)
	}
	population.arrivals = append(population.arrivals, cohort...)
	slices.SortStableFunc(population.arrivals, func(left, right int) int {
		return cmp.Compare(plan.Attendees[left].Start, plan.Attendees[right].Start)
	})
}

// addAttendee adds an attendee without a Start. It opens a site only if the class's sites are full.
func (population *population) addAttendee(class int) (index int) {
	plan, random, region := population.plan, population.random, population.region
	index = len(plan.Attendees)
	attendee := Attendee{Region: region, Class: class, Site: NoSite, Position: plan.drawPosition(random, region), Clock: plan.drawClockError(random), Leave: Never}
	if size := plan.Scenario.AccessClasses[class].Site.Size; size > 0 {
		vacancies := population.vacancies[class]
		if len(vacancies) == 0 {
			vacancies = slices.Repeat([]int{len(plan.Sites)}, size)
			plan.Sites = append(plan.Sites, Site{Region: region, Class: class, Position: attendee.Position})
		}
		attendee.Site, population.vacancies[class] = vacancies[len(vacancies)-1], vacancies[:len(vacancies)-1]
		site := &plan.Sites[attendee.Site]
		attendee.Position, attendee.SiteHostIndex = site.Position, len(site.Attendees)
		site.Attendees = append(site.Attendees, index)
	}
	plan.Attendees = append(plan.Attendees, attendee)
	return index
}

func (population *population) admitArrivals(now time.Duration) {
	for len(population.arrivals) > 0 && population.plan.Attendees[population.arrivals[0]].Start <= now {
		population.staying, population.arrivals = append(population.staying, population.arrivals[0]), population.arrivals[1:]
	}
}

func (population *population) setLeave(index int, leave time.Duration, isSilent bool) {
	attendee := &population.plan.Attendees[index]
	attendee.Leave, attendee.IsLeaveSilent = leave, isSilent
	if attendee.Site != NoSite {
		population.vacancies[attendee.Class] = append(population.vacancies[attendee.Class], attendee.Site)
	}
}

// drawChurn draws the joins and leaves of the period from now to now+step.
func (population *population) drawChurn(now, step time.Duration) {
	plan, random := population.plan, population.random
	population.admitArrivals(now)
	due := float64(len(population.staying)) * plan.Scenario.Churn.PerMinute / 2 * step.Minutes()
	drawTime := func() time.Duration { return now + 1 + time.Duration(random.Int64N(int64(step))) }
	for population.dueLeaves += due; population.dueLeaves >= 1 && len(population.staying) > 0; population.dueLeaves-- {
		staying := population.staying
		position := random.IntN(len(staying))
		population.setLeave(staying[position], drawTime(), random.Float64() < plan.Scenario.Churn.SilentShare)
		staying[position] = staying[len(staying)-1]
		population.staying = staying[:len(staying)-1]
	}
	for population.dueJoins += due; population.dueJoins >= 1; population.dueJoins-- {
		class, _ := drawWeightedIndex(random, plan.Scenario.Regions[population.region].ClassShares)
		index := population.addAttendee(class)
		plan.Attendees[index].Start = drawTime()
		population.staying = append(population.staying, index)
	}
}
