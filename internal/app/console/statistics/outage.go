package statistics

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// minOutageSeconds exceeds the time by which the samples of two servers can differ.
const minOutageSeconds = 5

// groupByServingRegion returns the people whom each region's servers have served.
func groupByServingRegion(parts []*Part) map[string]audience {
	audiences := map[string]audience{}
	for _, part := range parts {
		region := part.getServingRegion()
		if audiences[region] == nil {
			audiences[region] = audience{}
		}
		for index := range part.Attendees {
			audiences[region].addRecord(part, &part.Attendees[index])
		}
	}
	return audiences
}

// listOutages returns a warning for each interval in which no server of region recorded, and before which people were present.
// audiences is the result of groupByServingRegion. endSecond is the end of the report.
func listOutages(region string, parts []*Part, audiences map[string]audience, endSecond int64) (warnings []string) {
	regionParts := slices.DeleteFunc(slices.Clone(parts), func(part *Part) bool { return part.getServingRegion() != region })
	var spans []Span
	for _, part := range regionParts {
		spans = append(spans, part.LiveSpans...)
	}
	if !slices.ContainsFunc(regionParts, func(part *Part) bool { return part.HasEnded }) {
		spans = append(spans, Span{endSecond, endSecond + 1})
	}
	spans = mergeSpans(spans)
	for index := 1; index < len(spans); index++ {
		outage := Span{spans[index-1][1], spans[index][0]}
		if outage[1]-outage[0] < minOutageSeconds {
			continue
		}
		if subjects := audiences[region].listSubjectsBefore(outage); len(subjects) > 0 {
			warnings = append(warnings, describeOutage(region, outage, subjects, audiences, parts))
		}
	}
	return warnings
}

// listSubjectsBefore returns the people who were present at the start of outage.
func (people audience) listSubjectsBefore(outage Span) (subjects []string) {
	for subject, record := range people {
		if record.sumSecondsIn(Span{outage[0] - minOutageSeconds, outage[0]}) > 0 {
			subjects = append(subjects, subject)
		}
	}
	return subjects
}

// describeOutage returns the warning for an outage of region. subjects were present at its start.
func describeOutage(region string, outage Span, subjects []string, audiences map[string]audience, parts []*Part) string {
	const consequence = "probably received nothing. The on-time shares count that time as missed for agents that reconnected."
	summary := fmt.Sprintf("No server of %s has figures for %d s from %s", region, outage[1]-outage[0], time.Unix(outage[0], 0).UTC().Format(time.RFC3339))
	sentences, servedSubjects := []string{summary + "."}, map[string]bool{}
	for _, host := range slices.Sorted(maps.Keys(audiences)) {
		var guestCount, guestSeconds int64
		for _, subject := range subjects {
			if record := audiences[host][subject]; record != nil && host != region {
				if seconds := record.sumSecondsIn(outage); seconds > 0 {
					guestCount, guestSeconds, servedSubjects[subject] = guestCount+1, guestSeconds+seconds, true
				}
			}
		}
		if guestCount > 0 {
			countingRegion := host
			if slices.ContainsFunc(parts, func(part *Part) bool { return part.Region == region && part.HostRegion == host }) {
				countingRegion = region
			}
			sentences = append(sentences, fmt.Sprintf("%d of its %d attendees used the servers of %s, for %d s on average, and the figures of %s include them.",
				guestCount, len(subjects), host, guestSeconds/guestCount, countingRegion))
		}
	}
	if len(servedSubjects) == 0 {
		return summary + ", so its attendees " + consequence
	}
	if len(servedSubjects) < len(subjects) {
		sentences = append(sentences, "The others "+consequence)
	}
	return strings.Join(sentences, " ")
}

// sumSecondsIn returns the seconds of interval in which the person was present.
func (record *AttendeeRecord) sumSecondsIn(interval Span) int64 {
	return sumOverlap(record.Spans, interval)
}

// sumOverlap returns the seconds of interval that the disjoint spans cover.
func sumOverlap(spans []Span, interval Span) (seconds int64) {
	for _, span := range spans {
		seconds += max(min(span[1], interval[1])-max(span[0], interval[0]), 0)
	}
	return seconds
}
