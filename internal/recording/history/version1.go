package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// calendarErrorBound is how far the calendar clocks of two servers are assumed to differ in a recording of version 1.
const calendarErrorBound = 2 * time.Second

// version1Source is a source that was recorded without marks and clock readings. Its notes list the frames that servers
// saw on air and off air, and its commands have only calendar times.
type version1Source struct {
	source        Source
	onAir, offAir ranges.Set
	// anchors are on calendar time.
	anchors []anchor
}

// findVersion1Source returns nil unless a server of version 1 saw source.
func (collector *Collector) findVersion1Source(source Source) *version1Source {
	var whole ranges.Set
	for kind := range media.Kind(media.RecordedKindCount) {
		whole.AddRange(ranges.Range{Stream: source.getStream(kind), End: math.MaxUint32})
	}
	old := &version1Source{
		source: source, onAir: whole.GetIntersection(collector.sets[onAirNote]), offAir: whole.GetIntersection(collector.sets[offAirNote]),
	}
	if len(old.onAir)+len(old.offAir) == 0 {
		return nil
	}
	for _, author := range collector.getObservers(0) {
		for _, own := range author.getSortedAnchors() {
			if own.source == source {
				own.time += author.wallOffset
				old.anchors = append(old.anchors, own)
			}
		}
	}
	return old
}

// HasVersion1Programme reports whether a server of version 1 put anything on air.
func (collector *Collector) HasVersion1Programme() bool { return len(collector.sets[onAirNote]) > 0 }

// placeEntry returns the bounds of entry on the source's clock.
func (old *version1Source) placeEntry(entry *control.Entry) interval {
	if len(old.anchors) == 0 {
		return unknownInterval
	}
	entryTime := time.Duration(entry.Time.UnixNano())
	nearest := slices.MinFunc(old.anchors, func(left, right anchor) int {
		return cmp.Compare((left.time - entryTime).Abs(), (right.time - entryTime).Abs())
	})
	estimate := clock.Instant(time.Duration(nearest.timestamp)*media.TimestampUnit + entryTime - nearest.time)
	bounds := interval{earliest: estimate.Add(-calendarErrorBound), latest: estimate.Add(calendarErrorBound)}
	// A stream that went on air after the command shows that it had taken effect.
	for _, part := range old.onAir {
		if start := clock.Instant(time.Duration(part.First) * media.TimestampUnit); entry.Kind.IsOnAir() && start >= estimate {
			bounds.latest = min(bounds.latest, start)
		}
	}
	return bounds
}

// findDisputedFrames returns what a server aired around a command that it evidently lacked, as in a partition: each period that
// applied does not prove on air, if a server aired frames of it beyond the command's error bound.
func (old *version1Source) findDisputedFrames(applied *SourceRule) (disputed ranges.Set) {
	for _, contradiction := range old.onAir.GetIntersection(applied.offAir) {
		for _, period := range applied.notOnAir {
			if period.Stream == contradiction.Stream && period.First < contradiction.End && contradiction.First < period.End {
				disputed.AddRange(period)
			}
		}
	}
	return disputed.GetIntersection(old.onAir)
}

// findOverrunFrames returns the frames that one server went on airing while another kept them off air, unless the log proves them
// on air. Where airing begins with such frames and outlasts them, the other server was the late one.
func (old *version1Source) findOverrunFrames(applied *SourceRule) (overrun ranges.Set) {
	for _, aired := range old.onAir {
		for contested := range old.offAir.IterateOverlaps(aired) {
			if contested.First > aired.First || contested.End == aired.End {
				overrun.AddRange(contested)
			}
		}
	}
	return overrun.GetIntersection(applied.notOnAir)
}

// addObservations makes the frames that a server aired count as on air, and the disputed ones as uncertain, since a calendar
// clock can have been wrong instead. Beside a frame that a server kept off air, it makes those that nobody saw uncertain,
// since a log of version 1 can have lost a command.
func (old *version1Source) addObservations(applied *SourceRule) {
	disputed := old.findDisputedFrames(applied)
	applied.observed = old.onAir.GetDifference(disputed).GetDifference(old.findOverrunFrames(applied))
	applied.offAir = applied.offAir.GetDifference(disputed)
	applied.offAir.AddSet(old.offAir)
	seen := old.onAir.GetUnion(old.offAir)
	for kind := range media.Kind(media.RecordedKindCount) {
		stream := old.source.getStream(kind)
		for _, gap := range (ranges.Set{{Stream: stream, End: math.MaxUint32}}).GetDifference(seen) {
			if (gap.First > 0 && !old.onAir.HasCounter(stream, gap.First-1)) || old.offAir.HasCounter(stream, gap.End) {
				applied.notOnAir.AddRange(gap)
			}
		}
	}
}

// findVersion1Turns joins the frames of a still picture, which version 1 noted singly, unless another stream was the picture midway.
func (timeline *Timeline) findVersion1Turns(author *observer) ranges.Set {
	var milliseconds ranges.Set
	for _, part := range author.mainPicture {
		shot := timeline.newShot(part)
		milliseconds.AddRange(ranges.Range{
			Stream: media.StreamID{Kind: part.Stream.Kind}, First: uint32(shot.Start.Milliseconds()), End: uint32(shot.End.Milliseconds()),
		})
	}
	turns := slices.Clone(author.mainPicture)
	for index := 1; index < len(author.mainPicture); index++ {
		before, after := author.mainPicture[index-1], author.mainPicture[index]
		gap := ranges.Range{Stream: before.Stream, First: before.End, End: after.First}
		if before.Stream != after.Stream || time.Duration(gap.End-gap.First)*media.TimestampUnit > MaxStillDuration {
			continue
		}
		midpoint := timeline.GetProgrammeTime(gap.Stream, gap.First+(gap.End-gap.First)/2)
		if !milliseconds.HasCounter(media.StreamID{Kind: gap.Stream.Kind}, uint32(midpoint.Milliseconds())) {
			turns.AddRange(gap)
		}
	}
	return turns
}
