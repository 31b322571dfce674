package statistics

import (
	"cmp"
	"maps"
	"slices"
)

// minStepSeconds is the resolution of a short Timeline. Every step is minStepSeconds times a power of 2.
const minStepSeconds = 2

// Bucket holds the events of one step.
type Bucket struct {
	// Start is a Unix time and a multiple of the step.
	Start  int64  `json:"t"`
	Counts Counts `json:"c"`
}

// Timeline holds the steps that had events, in order.
type Timeline struct {
	StepSeconds int64    `json:"step_seconds"`
	Buckets     []Bucket `json:"buckets"`
}

// addCounts adds the events of the Unix time second, and doubles the step to stay within maxBucketCount.
func (timeline *Timeline) addCounts(second int64, counts Counts, maxBucketCount int) {
	timeline.StepSeconds = max(timeline.StepSeconds, minStepSeconds)
	start := second - second%timeline.StepSeconds
	index, isFound := slices.BinarySearchFunc(timeline.Buckets, start, func(bucket Bucket, start int64) int { return cmp.Compare(bucket.Start, start) })
	if !isFound {
		timeline.Buckets = slices.Insert(timeline.Buckets, index, Bucket{Start: start})
	}
	timeline.Buckets[index].Counts.Add(counts)
	for len(timeline.Buckets) > maxBucketCount {
		coarser := Timeline{StepSeconds: 2 * timeline.StepSeconds}
		for _, bucket := range timeline.Buckets {
			coarser.addCounts(bucket.Start, bucket.Counts, len(timeline.Buckets))
		}
		*timeline = coarser
	}
}

func (timeline *Timeline) clone() Timeline {
	return Timeline{StepSeconds: timeline.StepSeconds, Buckets: slices.Clone(timeline.Buckets)}
}

// Point is the Figures of one step.
type Point struct {
	// Time is the Unix time of the middle of the step.
	Time float64 `json:"time"`
	// IsAfterGap is true if the steps before this one are omitted, because their figures lack the attendees of a server.
	IsAfterGap bool `json:"is_after_gap,omitempty"`
	Figures
}

// Scope selects all regions if Region is empty, and all of a region's attendees if Site is nil.
type Scope struct {
	Region string
	Site   *string
}

// series holds the timelines of one scope by region, and the Unix times of the first and last sample.
type series struct {
	timelines               map[string][]Timeline
	firstSecond, lastSecond int64
	isSite                  bool
	// occupancy is nil if a Part has no spans. The audience is then the sum of the servers' audiences.
	occupancy *occupancy
}

// selectSeries takes parts that have samples, and the people of scope.
func selectSeries(parts []*Part, scope Scope, people audience) series {
	selected := series{timelines: map[string][]Timeline{}, isSite: scope.Site != nil, occupancy: new(people.getOccupancy())}
	for index, part := range parts {
		if part.IsFromVersion1 {
			selected.occupancy = nil
		}
		if index == 0 || part.FirstSecond < selected.firstSecond {
			selected.firstSecond = part.FirstSecond
		}
		selected.lastSecond = max(selected.lastSecond, part.LastSecond)
		timeline := part.Total
		if scope.Site != nil {
			timeline = part.Sites[*scope.Site]
		}
		if scope.Region == "" || scope.Region == part.Region {
			selected.timelines[part.Region] = append(selected.timelines[part.Region], timeline)
		}
	}
	return selected
}

func (selected series) getFigures(capShare float64, start, end int64, byRegion map[string]Counts) Figures {
	figures := SumRegions(capShare, end-start, slices.Collect(maps.Values(byRegion))...)
	if selected.occupancy != nil {
		presence := Counts{AttendeeSeconds: uint64(selected.occupancy.sumSeconds(start, end))}
		figures.AttendeeCount = presence.GetFigures(end - start).AttendeeCount
	}
	if selected.isSite {
		figures.CapRate = 0
	}
	return figures
}

// getPoints sums the timelines at the longest of their steps, and omits the steps that overlap gaps.
func (selected series) getPoints(capShare float64, gaps []gap) []Point {
	step := int64(minStepSeconds)
	for _, timelines := range selected.timelines {
		for _, timeline := range timelines {
			step = max(step, timeline.StepSeconds)
		}
	}
	steps := map[int64]map[string]Counts{}
	for region, timelines := range selected.timelines {
		for _, timeline := range timelines {
			for _, bucket := range timeline.Buckets {
				start := bucket.Start - bucket.Start%step
				if steps[start] == nil {
					steps[start] = map[string]Counts{}
				}
				addToMap(steps[start], region, bucket.Counts)
			}
		}
	}
	// The first and the last step of an interval without events get a point, so that no plot draws a line across it.
	starts := slices.Sorted(maps.Keys(steps))
	for index := 1; index < len(starts); index++ {
		if first, last := starts[index-1]+step, starts[index]-step; first <= last {
			steps[first], steps[last] = nil, nil
		}
	}
	points := make([]Point, 0, len(steps))
	for _, start := range slices.Sorted(maps.Keys(steps)) {
		first, end := max(start, selected.firstSecond), min(start+step, selected.lastSecond+1)
		points = append(points, Point{Time: float64(first+end) / 2, Figures: selected.getFigures(capShare, first, end, steps[start])})
	}
	return removeGapPoints(points, step, gaps)
}

func addToMap(sums map[string]Counts, key string, counts Counts) {
	sum := sums[key]
	sum.Add(counts)
	sums[key] = sum
}

// BuildTimeline returns the Figures of scope over time.
func BuildTimeline(parts []*Part, scope Scope, capShare float64) []Point {
	people := audience{}
	for _, part := range parts {
		for index := range part.Attendees {
			record := &part.Attendees[index]
			if (scope.Region == "" || scope.Region == part.Region) && (scope.Site == nil || *scope.Site == record.Site) {
				people.addRecord(part, record)
			}
		}
	}
	return selectSeries(selectPartsWithSamples(parts), scope, people).getPoints(capShare, findGaps(parts, people))
}

func selectPartsWithSamples(parts []*Part) []*Part {
	return slices.DeleteFunc(slices.Clone(parts), func(part *Part) bool { return !part.hasSamples() })
}
