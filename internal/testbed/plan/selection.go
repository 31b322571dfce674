package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"example.com/meshrelay/internal/testbed/scenario"
)

// IsSelectedAtRunTime reports whether the driver must call SelectTopUploaders at the event's Start.
func (event *Event) IsSelectedAtRunTime() bool {
	return event.Select.Order == scenario.OrderTopUploaders
}

// SelectTopUploaders returns the targets of event. uploads lists the attendees that are present; the
// method applies the event's region and class filters.
func (plan *Plan) SelectTopUploaders(event *Event, uploads []Upload) []Target {
	return plan.SelectLocalTopUploaders(event, uploads, nil)
}

// SelectLocalTopUploaders is SelectTopUploaders for one of several workers, which ranks only its own
// attendees. getOwner returns the worker of an attendee, and uploads lists one worker's attendees.
// The event's count is split among the workers in proportion to their eligible attendees, so the
// total does not grow with the number of workers.
func (plan *Plan) SelectLocalTopUploaders(event *Event, uploads []Upload, getOwner func(attendee int) int) []Target {
	uploads = slices.DeleteFunc(slices.Clone(uploads), func(upload Upload) bool { return !plan.isEligible(event, upload.Attendee) })
	if len(uploads) == 0 {
		return nil
	}
	slices.SortFunc(uploads, func(left, right Upload) int {
		return cmp.Or(cmp.Compare(right.SentBytes, left.SentBytes), cmp.Compare(left.Attendee, right.Attendee))
	})
	count := getSelectedCount(event, len(uploads))
	if getOwner != nil {
		count = min(plan.getWorkerQuota(event, getOwner, getOwner(uploads[0].Attendee)), len(uploads))
	}
	attendees := make([]int, count)
	for index := range attendees {
		attendees[index] = uploads[index].Attendee
	}
	return buildTargets(event, attendees)
}

// getWorkerQuota rounds cumulative shares, so the quotas of all workers add up to the event's count.
func (plan *Plan) getWorkerQuota(event *Event, getOwner func(attendee int) int, worker int) int {
	var eligibleCount, precedingCount, ownCount int
	for index := range plan.Attendees {
		if attendee := &plan.Attendees[index]; attendee.Start > event.Start || attendee.Leave <= event.Start || !plan.isEligible(event, index) {
			continue
		}
		eligibleCount++
		if owner := getOwner(index); owner < worker {
			precedingCount++
		} else if owner == worker {
			ownCount++
		}
	}
	if eligibleCount == 0 {
		return 0
	}
	count := getSelectedCount(event, eligibleCount)
	return count*(precedingCount+ownCount)/eligibleCount - count*precedingCount/eligibleCount
}

// SelectServer returns the index of the event's server in its region. sentBytes holds what each
// server of that region sent in the last TrafficWindow.
func (event *Event) SelectServer(sentBytes []int64) int {
	if event.Server.Index != scenario.BusiestServer {
		return event.Server.Index
	}
	return slices.Index(sentBytes, slices.Max(sentBytes))
}

func (plan *Plan) isEligible(event *Event, index int) bool {
	attendee, selection := &plan.Attendees[index], &event.Select
	return (selection.Region == scenario.Any || selection.Region == attendee.Region) &&
		(selection.Class == scenario.Any || selection.Class == attendee.Class) &&
		(selection.Order != scenario.OrderSites || attendee.Site != NoSite)
}

func getSelectedCount(event *Event, eligibleCount int) int {
	return min(event.Select.Count+scenario.MultiplyRoundingUp(eligibleCount, event.Select.Share), eligibleCount)
}

// drawTargets selects among present attendees in random order or by whole sites.
func (plan *Plan) drawTargets(random *rand.Rand, event *Event, present []int) []Target {
	eligible := slices.DeleteFunc(present, func(index int) bool { return !plan.isEligible(event, index) })
	count := getSelectedCount(event, len(eligible))
	shuffleSlice(random, eligible)
	if event.Select.Order == scenario.OrderSites {
		ranks := random.Perm(len(plan.Sites))
		getRank := func(attendee int) int { return ranks[plan.Attendees[attendee].Site] }
		slices.SortStableFunc(eligible, func(left, right int) int { return cmp.Compare(getRank(left), getRank(right)) })
		for count > 0 && count < len(eligible) && getRank(eligible[count]) == getRank(eligible[count-1]) {
			count++
		}
	}
	return buildTargets(event, eligible[:count])
}

func buildTargets(event *Event, attendees []int) []Target {
	targets := make([]Target, len(attendees))
	for index, attendee := range attendees {
		targets[index] = Target{Attendee: attendee, At: spreadEvenly(event.Start, event.Over, index, len(attendees))}
	}
	return targets
}
