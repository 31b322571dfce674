package rewindstore

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// openEnd ends a span that no command has lifted. It leaves room for offsets.
	openEnd = time.Duration(math.MaxInt64 / 2)
	// driftDivisor bounds the drift between two servers' clocks at 200 ppm.
	driftDivisor = 5000
)

// restriction is a span of the programme that is withheld: from everybody by a cut, or else from the speaker whom command names.
type restriction struct {
	command    *control.Entry
	start, end instant
}

func (rule *restriction) getSpan(reference instant) rewindwire.Span {
	return rewindwire.Span{Start: rule.start.getPosition(reference), End: rule.end.getPosition(reference)}
}

// onAirRule judges stored frames by the control log as it is now. A command is dated by its issuer's monotonic clock, so that a wrong
// calendar moves nothing. The issuer's calendar remains for a command whose issuer has restarted before this region learned of it.
type onAirRule struct {
	snapshot     *control.Snapshot
	dates        commandDates
	restrictions []restriction
}

// updateRestrictions returns the earliest position at which a restriction has changed, or openEnd. current is the instant of now.
func (rule *onAirRule) updateRestrictions(now clock.Instant, current instant, host Host) (changeStart time.Duration) {
	dateCommand := func(entry *control.Entry) date {
		if known, isKnown := rule.dates.byID[entry.ID]; isKnown {
			return known
		}
		localTime, errorBound, isDated := host.DateCommand(now, entry.Stamp)
		if !isDated {
			return date{instant: getCalendarInstant(entry.Time)}
		}
		rule.dates.addDate(entry.ID, date{current.addDuration(localTime.Sub(now)), errorBound + now.Sub(localTime).Abs()/driftDivisor})
		return rule.dates.byID[entry.ID]
	}
	var restrictions []restriction
	for _, span := range rule.snapshot.ListOffAirSpans() {
		start, end := dateCommand(span.Start), date{instant: instant{position: openEnd}}
		if span.End != nil {
			end = dateCommand(span.End)
		}
		// A frame's capture time has an error of its own.
		restrictions = append(restrictions, restriction{span.Start, start.addDuration(-start.errorBound - media.MaxErrorBound), end.addDuration(end.errorBound)})
	}
	for _, cut := range rule.snapshot.RewindCuts {
		added := restriction{cut.Entry, getCalendarInstant(cut.Start), getCalendarInstant(cut.End)}
		if issued, age := dateCommand(cut.Entry), cut.Entry.Time.Sub(cut.Start); issued.timeline != (timeline{}) {
			errorBound := issued.errorBound + age.Abs()/driftDivisor
			added.start, added.end = issued.addDuration(-age-errorBound), issued.addDuration(cut.End.Sub(cut.Entry.Time)+errorBound)
		}
		restrictions = append(restrictions, added)
	}
	changeStart = min(findChangeStart(restrictions, rule.restrictions, current), findChangeStart(rule.restrictions, restrictions, current))
	rule.restrictions = restrictions
	return changeStart
}

// findChangeStart returns the earliest start of those of restrictions that others lacks, on its own timeline or on that of current.
func findChangeStart(restrictions, others []restriction, current instant) time.Duration {
	known, start := make(map[restriction]bool, len(others)), openEnd
	for _, other := range others {
		known[other] = true
	}
	for _, candidate := range restrictions {
		if !known[candidate] {
			start = min(start, candidate.start.position, candidate.start.getPosition(current))
		}
	}
	return start
}

// listCuts returns the latest cuts.
func (rule *onAirRule) listCuts(current instant) (cuts []rewindwire.Span) {
	for index := range rule.restrictions {
		if cut := &rule.restrictions[index]; cut.command.Kind == control.CutRewind {
			cuts = append(cuts, cut.getSpan(current))
		}
	}
	return cuts[max(len(cuts)-rewindwire.MaxCutCount, 0):]
}

// selectFrames returns the frames of file that may be played, without the video that depends on a withheld frame.
func (rule *onAirRule) selectFrames(file *segmentFile) []frame {
	var broken *frame
	return slices.DeleteFunc(slices.Clone(file.frames), func(candidate frame) bool {
		isDependent := broken != nil && broken.part == candidate.part && broken.stream == candidate.stream && !candidate.header.IsKey
		if broken = nil; isDependent || rule.isWithheld(file, &candidate) {
			broken = &candidate
		}
		return broken != nil
	})
}

func (rule *onAirRule) isWithheld(file *segmentFile, candidate *frame) bool {
	position := file.slot.GetStart() + candidate.offset
	sourcePosition := position - time.Duration(candidate.header.SourceAge)*media.TimestampUnit
	for index := range rule.restrictions {
		span, command := rule.restrictions[index].getSpan(instant{timeline: file.timeline, calendarOffset: file.calendarOffset}), rule.restrictions[index].command
		switch {
		case position < span.Start || sourcePosition > span.End:
		case command.Kind == control.CutRewind:
			return true
		case command.Kind == control.MuteSpeaker && candidate.stream.Kind != media.Audio:
		case command.ConcernsSpeaker(rule.snapshot.GetSpeakerAt(candidate.stream.Speaker, candidate.stream.Epoch)):
			return true
		}
	}
	return false
}
