package statistics

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// listUnsampledTimes returns a warning for each interval in which the meeting was live elsewhere and a region with some Part has no sample.
// A region that has lost its disks has no record of the people who were present. listOutages names the intervals for which it has one.
// audiences is the result of groupByServingRegion. endSecond is the end of the report.
func listUnsampledTimes(parts []*Part, audiences map[string]audience, endSecond int64) (warnings []string) {
	var liveSpans []Span
	spansByRegion, hasEnded := map[string][]Span{}, map[string]bool{}
	for _, part := range parts {
		if region := part.getServingRegion(); len(part.LiveSpans) > 0 {
			liveSpans, spansByRegion[region] = append(liveSpans, part.LiveSpans...), append(spansByRegion[region], part.LiveSpans...)
			hasEnded[region] = hasEnded[region] || part.HasEnded
		}
	}
	liveSpans = mergeSpans(liveSpans)
	for _, region := range slices.Sorted(maps.Keys(spansByRegion)) {
		start, end := liveSpans[0][0], liveSpans[len(liveSpans)-1][1]
		spans := mergeSpans(spansByRegion[region])
		if !hasEnded[region] { // A server that is cut off samples beyond the end.
			spans = append(spans, Span{end, end})
		}
		for _, sampled := range spans {
			gap := Span{start, sampled[0]}
			isOutage := min(gap[1], endSecond)-gap[0] >= minOutageSeconds && len(audiences[region].listSubjectsBefore(gap)) > 0
			if seconds := sumOverlap(liveSpans, gap); seconds >= minOutageSeconds && !isOutage {
				warnings = append(warnings, fmt.Sprintf("No server of %s has figures for %d s from %s. They were down or cut off, or have lost their figures.",
					region, seconds, time.Unix(gap[0], 0).UTC().Format(time.RFC3339)))
			}
			start = sampled[1]
		}
	}
	return warnings
}
