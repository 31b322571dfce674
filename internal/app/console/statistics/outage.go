package statistics

import (
	"fmt"
	"slices"
	"time"
)

// minOutageSeconds exceeds the time by which the samples of two servers can differ.
const minOutageSeconds = 5

// listOutages returns a warning for each interval in which no server of region recorded, and before which people were present.
// endSecond is the end of the report.
func listOutages(region string, regionParts []*Part, people audience, endSecond int64) (warnings []string) {
	var spans []Span
	for _, part := range regionParts {
		spans = append(spans, part.LiveSpans...)
	}
	if !slices.ContainsFunc(regionParts, func(part *Part) bool { return part.HasEnded }) {
		spans = append(spans, Span{endSecond, endSecond + 1})
	}
	spans = mergeSpans(spans)
	presence := people.getOccupancy()
	for index := 1; index < len(spans); index++ {
		start, end := spans[index-1][1], spans[index][0]
		if count := presence.sumSeconds(start-minOutageSeconds, start); count > 0 && end-start >= minOutageSeconds {
			warnings = append(warnings, fmt.Sprintf(
				"No server of %s has figures for %d s from %s, so its attendees probably received nothing. "+
					"The on-time shares count that time as missed for agents that reconnected.",
				region, end-start, time.Unix(start, 0).UTC().Format(time.RFC3339)))
		}
	}
	return warnings
}
