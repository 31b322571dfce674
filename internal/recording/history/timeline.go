package history

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// MaxPause is the longest time without a frame on air that is not shortened to shortenedPause.
	MaxPause       = 30 * time.Second
	shortenedPause = 2 * time.Second
)

// section is a stretch of common time without a long pause. Its programme time is common time minus shift.
type section struct{ start, end, shift time.Duration }

// Timeline is what was on air, in programme time: whole milliseconds since the first frame on air.
type Timeline struct {
	// Shots are sorted and do not overlap.
	Shots []Shot
	// Duration is the time of the last frame on air.
	Duration time.Duration
	// StartTime is the calendar time of the first frame on air.
	StartTime time.Time

	common   commonClock
	sections []section
}

// BuildTimeline returns the timeline of onAir, the timestamps from the first to the last frame of each stretch that a
// stream was on air. Where regions showed different pictures, as in a partition, it takes that of preferredRegion.
func (collector *Collector) BuildTimeline(preferredRegion int, onAir ranges.Set) *Timeline {
	observers := collector.getObservers(preferredRegion)
	for _, author := range observers {
		author.addReadingAnchors()
	}
	timeline := &Timeline{common: alignObservers(observers, newClockGraph(observers, collector.observers, nil))}
	timeline.common.addLinkedSources(listEpochLinks(observers))
	for _, part := range onAir {
		// An epoch's generation is about the Unix time of its start, and the only date of a source that nobody noted.
		if source := GetSource(part.Stream); timeline.common[source] == nil {
			timeline.common[source] = []anchor{{source: source, timestamp: part.First, time: time.Duration(source.Epoch.GetGeneration()) * time.Second}}
		}
	}
	if len(onAir) > 0 {
		timeline.buildSections(onAir)
		timeline.buildShots(observers, preferredRegion)
	}
	return timeline
}

func (timeline *Timeline) buildSections(onAir ranges.Set) {
	var spans []section
	for _, part := range onAir {
		start, _ := timeline.common.translateTimestamp(GetSource(part.Stream), part.First)
		end, _ := timeline.common.translateTimestamp(GetSource(part.Stream), part.End-1)
		spans = append(spans, section{start: start, end: end})
	}
	slices.SortFunc(spans, func(left, right section) int { return cmp.Compare(left.start, right.start) })
	current := section{start: spans[0].start, end: spans[0].start, shift: spans[0].start}
	for _, span := range spans {
		if pause := span.start - current.end; pause > MaxPause {
			timeline.sections = append(timeline.sections, current)
			current.start, current.shift = span.start, current.shift+pause-shortenedPause
		}
		current.end = max(current.end, span.end)
	}
	timeline.sections = append(timeline.sections, current)
	timeline.Duration, timeline.StartTime = (current.end - current.shift).Truncate(time.Millisecond), time.Unix(0, int64(spans[0].start)).UTC()
}

// GetProgrammeTime returns the time of the frame of stream with timestamp, which is within BuildTimeline's onAir.
func (timeline *Timeline) GetProgrammeTime(stream media.StreamID, timestamp uint32) time.Duration {
	commonTime, _ := timeline.common.translateTimestamp(GetSource(stream), timestamp)
	found := timeline.sections[timeline.findSection(commonTime)]
	return max(min(commonTime, found.end)-found.shift, 0).Truncate(time.Millisecond)
}

// ConvertSpan returns the programme times of the calendar times from start to end, at least a millisecond apart. A span that overlaps
// the programme is clipped to it. Any other is at 0 if it precedes the first frame, within the shortenedPause of its pause, or after
// Duration. The timeline must have a frame.
func (timeline *Timeline) ConvertSpan(start, end time.Time) (programmeStart, programmeEnd time.Duration) {
	first, last := time.Duration(start.UnixNano()), time.Duration(end.UnixNano())
	if index := slices.IndexFunc(timeline.sections, func(next section) bool { return max(first, next.start) < min(last, next.end) }); index >= 0 {
		first, last = max(first, timeline.sections[index].start), min(last, timeline.sections[index].end)
	}
	programmeStart = timeline.convertTime(first)
	return programmeStart, max(timeline.convertTime(last), programmeStart+time.Millisecond)
}

func (timeline *Timeline) convertTime(commonTime time.Duration) time.Duration {
	index := timeline.findSection(commonTime)
	found := timeline.sections[index]
	if index+1 < len(timeline.sections) && commonTime > found.end {
		share := float64(commonTime-found.end) / float64(timeline.sections[index+1].start-found.end)
		commonTime = found.end + time.Duration(share*float64(shortenedPause))
	}
	return max(commonTime-found.shift, 0).Truncate(time.Millisecond)
}

// findSection returns the index of the last section that starts at or before commonTime, or 0.
func (timeline *Timeline) findSection(commonTime time.Duration) int {
	return sort.Search(len(timeline.sections)-1, func(index int) bool { return timeline.sections[index+1].start > commonTime })
}

// newShot returns the programme times of the timestamps in part.
func (timeline *Timeline) newShot(part ranges.Range) Shot {
	start, last := timeline.GetProgrammeTime(part.Stream, part.First), timeline.GetProgrammeTime(part.Stream, part.End-1)
	return Shot{Stream: part.Stream, Start: start, End: last + time.Millisecond}
}
