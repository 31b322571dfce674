package statistics

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// maxReturnSeconds is how long after its region samples again a person's return still counts as that from a failed server.
	maxReturnSeconds = 30
	// returnedShare of those who return end a gap. The rest may have left and come back by themselves.
	returnedShare = 0.9
)

// gap is an interval in which no server has figures for the people of a run that stopped sampling. The mesh can have fed them all along.
type gap struct {
	Span
	part        *Part
	personCount int
}

// findGaps returns the gaps of people, who are the audience of one scope in parts.
func findGaps(parts []*Part, people audience) (gaps []gap) {
	for _, part := range parts {
		for index, sampled := range part.LiveSpans {
			if part.HasEnded && index == len(part.LiveSpans)-1 {
				break
			}
			if found := findGap(parts, people, part, sampled[1]); found.Span[1] > found.Span[0] {
				gaps = append(gaps, found)
			}
		}
	}
	return gaps
}

// findGap returns the gap that starts when part stops sampling at the Unix time start. It can be empty.
func findGap(parts []*Part, people audience, part *Part, start int64) gap {
	found, resumeTime := gap{Span: Span{start, start}, part: part}, findResumeTime(parts, part.Region, start)
	var returnTimes []int64
	for index := range part.Attendees {
		record := &part.Attendees[index]
		person := people[record.Subject]
		if person == nil || sumOverlap(record.Spans, Span{start - 1 - part.FirstSecond, start - part.FirstSecond}) == 0 {
			continue
		}
		found.personCount++
		nextIndex, _ := slices.BinarySearchFunc(person.Spans, start+1, func(span Span, end int64) int { return cmp.Compare(span[1], end) })
		if nextIndex < len(person.Spans) && person.Spans[nextIndex][0] <= resumeTime+maxReturnSeconds {
			returnTimes = append(returnTimes, person.Spans[nextIndex][0])
		}
	}
	if slices.Sort(returnTimes); len(returnTimes) > 0 {
		found.Span[1] = returnTimes[int(returnedShare*float64(len(returnTimes)))]
	} else if found.personCount > 0 {
		found.Span[1] = resumeTime
	}
	return found
}

// findResumeTime returns the first second from start on in which some run sampled for the attendees of region, or start if none did.
func findResumeTime(parts []*Part, region string, start int64) int64 {
	var resumeTimes []int64
	for _, part := range parts {
		if index := slices.IndexFunc(part.LiveSpans, func(span Span) bool { return span[1] > start }); index >= 0 && part.Region == region {
			resumeTimes = append(resumeTimes, max(part.LiveSpans[index][0], start))
		}
	}
	if len(resumeTimes) == 0 {
		return start
	}
	return slices.Min(resumeTimes)
}

// removeGapPoints returns points, which have stepSeconds, without those that overlap one of gaps.
func removeGapPoints(points []Point, stepSeconds int64, gaps []gap) []Point {
	kept, isAfterGap := points[:0], false
	for _, point := range points {
		start := int64(point.Time) - int64(point.Time)%stepSeconds
		if slices.ContainsFunc(gaps, func(other gap) bool { return sumOverlap([]Span{other.Span}, Span{start, start + stepSeconds}) > 0 }) {
			isAfterGap = true
			continue
		}
		point.IsAfterGap, isAfterGap = isAfterGap, false
		kept = append(kept, point)
	}
	return kept
}

// listGapWarnings names the gaps during which another server of the same region sampled. listOutages names the others.
func listGapWarnings(parts []*Part, gaps []gap) (warnings []string) {
	for _, found := range gaps {
		part, seconds := found.part, found.Span[1]-found.Span[0]
		if seconds >= minOutageSeconds && slices.ContainsFunc(parts, func(other *Part) bool {
			return other.getServingRegion() == part.getServingRegion() && sumOverlap(other.LiveSpans, Span{found.Span[0], found.Span[0] + minOutageSeconds}) > 0
		}) {
			warnings = append(warnings, fmt.Sprintf("Server %s has no figures for %d s from %s. Its audience of %d may have played on. "+
				"The plots have a gap there, and those people's times present lack it.", part.Server, seconds, time.Unix(found.Span[0], 0).UTC().Format(time.RFC3339), found.personCount))
		}
	}
	return warnings
}
