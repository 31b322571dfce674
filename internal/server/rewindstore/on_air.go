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

// issueTime is the position at which a command was accepted, within errorBound.
type issueTime struct{ position, errorBound time.Duration }

// restriction is a span of the programme that is withheld: from everybody by a cut, or else from the speaker whom command names.
type restriction struct {
	command *control.Entry
	// calendar is the span by the calendars of its commands. positions is the span on the current timeline, and is zero if a
	// command could not be dated on it.
	calendar, positions rewindwire.Span
}

// getSpan returns the span in the positions of a file that is on the current timeline, or is not.
func (rule *restriction) getSpan(isOnTimeline bool, calendarOffset time.Duration) rewindwire.Span {
	if isOnTimeline && rule.positions != (rewindwire.Span{}) {
		return rule.positions
	}
	return rewindwire.Span{Start: rule.calendar.Start - calendarOffset, End: rule.calendar.End - calendarOffset}
}

// onAirRule judges stored frames by the control log as it is now. A command is dated by its issuer's monotonic clock, so that a wrong
// calendar moves nothing. The calendars remain for a command or a segment from before a restart.
type onAirRule struct {
	snapshot     *control.Snapshot
	timeline     timeline
	restrictions []restriction
	// issueTimes keeps the first dating of each command on timeline, which is the most exact one.
	issueTimes map[control.EntryID]issueTime
}

func getCalendarPosition(wallTime time.Time) time.Duration { return time.Duration(wallTime.UnixNano()) }

// updateRestrictions returns the earliest position at which a restriction has changed, or openEnd. position is that of now.
func (rule *onAirRule) updateRestrictions(now clock.Instant, position, calendarOffset time.Duration, host Host) (changeStart time.Duration) {
	dateCommand := func(entry *control.Entry) (issued issueTime, isDated bool) {
		if issued, isDated = rule.issueTimes[entry.ID]; isDated {
			return issued, true
		}
		localTime, errorBound, isDated := host.DateCommand(now, entry.Stamp)
		if isDated {
			issued = issueTime{position: position - now.Sub(localTime), errorBound: errorBound + now.Sub(localTime).Abs()/driftDivisor}
			rule.issueTimes[entry.ID] = issued
		}
		return issued, isDated
	}
	var restrictions []restriction
	for _, span := range rule.snapshot.ListOffAirSpans() {
		// A frame's capture time has an error of its own.
		added := restriction{command: span.Start, calendar: rewindwire.Span{Start: getCalendarPosition(span.Start.Time) - media.MaxErrorBound, End: openEnd}}
		start, isDated := dateCommand(span.Start)
		end := issueTime{position: openEnd}
		if span.End != nil {
			var isEndDated bool
			end, isEndDated = dateCommand(span.End)
			added.calendar.End, isDated = getCalendarPosition(span.End.Time), isDated && isEndDated
		}
		if isDated {
			added.positions = rewindwire.Span{Start: start.position - start.errorBound - media.MaxErrorBound, End: end.position + end.errorBound}
		}
		restrictions = append(restrictions, added)
	}
	for _, cut := range rule.snapshot.RewindCuts {
		added := restriction{command: cut.Entry, calendar: rewindwire.Span{Start: getCalendarPosition(cut.Start), End: getCalendarPosition(cut.End)}}
		if issued, isDated := dateCommand(cut.Entry); isDated {
			age := cut.Entry.Time.Sub(cut.Start)
			errorBound := issued.errorBound + age.Abs()/driftDivisor
			added.positions = rewindwire.Span{Start: issued.position - age - errorBound, End: issued.position - cut.Entry.Time.Sub(cut.End) + errorBound}
		}
		restrictions = append(restrictions, added)
	}
	changeStart = min(findChangeStart(restrictions, rule.restrictions, calendarOffset), findChangeStart(rule.restrictions, restrictions, calendarOffset))
	rule.restrictions = restrictions
	return changeStart
}

// findChangeStart returns the earliest start of those of restrictions that others lacks, by either dating.
func findChangeStart(restrictions, others []restriction, calendarOffset time.Duration) time.Duration {
	known, start := make(map[restriction]bool, len(others)), openEnd
	for _, other := range others {
		known[other] = true
	}
	for _, candidate := range restrictions {
		if !known[candidate] {
			start = min(start, candidate.getSpan(true, calendarOffset).Start, candidate.getSpan(false, calendarOffset).Start)
		}
	}
	return start
}

// listCuts returns the latest cuts.
func (rule *onAirRule) listCuts(calendarOffset time.Duration) (cuts []rewindwire.Span) {
	for index := range rule.restrictions {
		if cut := &rule.restrictions[index]; cut.command.Kind == control.CutRewind {
			cuts = append(cuts, cut.getSpan(true, calendarOffset))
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
		span, command := rule.restrictions[index].getSpan(file.timeline == rule.timeline, file.calendarOffset), rule.restrictions[index].command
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
