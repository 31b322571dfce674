package export

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// minWithheldDuration exceeds the error bounds of two adjacent commands for a connected speaker, which are left out
// without a report.
const minWithheldDuration = time.Second

// WithheldMedia is a part of an epoch that can have been on air, which its marks and the control log do not prove.
type WithheldMedia struct {
	Speaker media.SpeakerID `json:"speaker"`
	Epoch   media.Epoch     `json:"epoch,string"`
	// StartSeconds and EndSeconds are the timestamps of the first and the last frame, since the start of the speaker's program.
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	Reason       string  `json:"reason"`
}

func getTimestampDuration(timestamp uint32) time.Duration {
	return time.Duration(timestamp) * media.TimestampUnit
}

// readControlLog unites the servers' logs, and describes those that are damaged or unreadable.
func readControlLog(ctx context.Context, recording *archive.Archive, collector *history.Collector) (log history.ControlLog, logErrors []string) {
	regions := recording.GetRegions()
	for _, region := range regions {
		log.IsRead = append(log.IsRead, make([]bool, len(region.Servers)))
	}
	// A server of version 1 wrote no file for an empty log, and did not record whether the meeting started live.
	isVersion1 := !collector.HasClockNotes()
	for _, stored := range recording.ReadControlLogs(ctx) {
		log.Entries = append(log.Entries, stored.Entries...)
		log.StartsLive = log.StartsLive || stored.StartsLive
		log.HasStartedLive = log.HasStartedLive || stored.HasStartedLive
		if stored.Err != nil {
			logErrors = append(logErrors, stored.Err.Error())
		} else if stored.Region < len(regions) && stored.Server < len(regions[stored.Region].Servers) && (stored.IsPresent || isVersion1) {
			log.IsRead[stored.Region][stored.Server] = true
		}
	}
	for index, region := range regions {
		if recording.WasParked(region) { // Its commands are in the home region's logs.
			log.IsRead[index] = slices.Repeat([]bool{true}, deployment.MaxServersPerRegion)
			continue
		}
		// A retired server's commands are in the others' logs, but a region of which no log was read stays missing.
		hasLog := slices.Contains(log.IsRead[index], true)
		for server, name := range region.Servers {
			log.IsRead[index][server] = log.IsRead[index][server] || name == segment.VacantName && hasLog
		}
	}
	log.StartsLive = log.StartsLive || (collector.HasVersion1Programme() && !hasEntry(log, control.GoLive))
	log.Meeting, log.RecordedEnds = recording.GetRecordedEnds()
	return log, logErrors
}

func hasEntry(log history.ControlLog, kind control.ActionKind) bool {
	return slices.ContainsFunc(log.Entries, func(entry control.Entry) bool { return entry.Kind == kind })
}

// reportControlLog reports the regions whose commands log can lack.
func (selection *Selection) reportControlLog(log history.ControlLog, regions []segment.RegionNames) {
	hasStarted := log.StartsLive || hasEntry(log, control.GoLive) || hasEntry(log, control.EndMeeting)
	if !hasStarted { // Servers also seal a meeting that they have set aside.
		selection.AddProblem(archive.Unverified, "the meeting has not gone live in any source, and can have done so later")
	}
	status := archive.Incomplete
	if selection.HasWholeSeal && hasStarted { // Every sealed chunk is present, and withheld media is reported by itself.
		status = archive.Unverified
	}
	for _, region := range log.GetMissingRegions() {
		selection.AddProblem(status, "region %s can have commands that were not read; expected the control log of all its servers but one, "+
			"and of at least one", regions[region].Name)
	}
}

// applyRule returns the rule for the frames of source.
func (source *indexedSource) applyRule(rule *history.Rule) *history.SourceRule {
	for _, stream := range source.streams {
		rule.NoteMarks(source.id, func(yield func(uint32, media.Mark) bool) {
			for _, frame := range stream.frames {
				// NoteMarks expects the order of capture, and an interleaved frame is newer than the parts after it.
				if !frame.isInterleaved && !yield(frame.getContentTimestamp(), frame.mark) {
					return
				}
			}
		})
	}
	return rule.ApplyToSource(source.id)
}

func (frame Frame) judgeContent(kind media.Kind, rule *history.SourceRule) history.Verdict {
	timestamp := frame.getContentTimestamp()
	// The frame must have been on air at every time at which it can have been captured.
	span := max(getTimestampDuration(frame.sourceSpan)-getTimestampDuration(timestamp-frame.sourceTimestamp), 0)
	return max(rule.JudgeFrame(kind, timestamp, span+frame.getDuration()), rule.JudgeContent(kind, frame.sourceTimestamp, timestamp),
		rule.JudgeTimeBeforeOrigin(time.Duration(frame.beforeOriginMilliseconds)*time.Millisecond))
}

// keepOnAirFrames removes the frames of source that their mark or the control log does not allow. It returns the
// timestamps from the first to the last frame of each stretch that remains.
func (selection *Selection) keepOnAirFrames(source *indexedSource, rule *history.SourceRule, includesWithheld bool) (onAir ranges.Set) {
	late := findLatePeriods(source, rule)
	judgeFrame := func(kind media.Kind, candidate Frame) history.Verdict {
		verdict := history.OffAir
		if candidate.mark == media.OnAir {
			verdict = candidate.judgeContent(kind, rule)
		}
		if verdict == history.OffAir && late.overlapsFrame(kind, candidate) {
			return history.Uncertain
		}
		return verdict
	}
	isUncertain := func(kind media.Kind, candidate Frame) bool { return judgeFrame(kind, candidate) == history.Uncertain }
	lateOmissions := late.findLongOmissions(isUncertain)
	hasLateOmission := func(part ranges.Range) bool { return len(lateOmissions.GetIntersection(ranges.Set{part})) > 0 }
	var uncertain ranges.Set
	for kind := range media.Kind(media.RecordedKindCount) {
		uncertain.AddSet(findContentStretches(source.streams[kind].frames, func(candidate Frame) bool {
			return isUncertain(kind, candidate)
		}))
	}
	withheld := slices.DeleteFunc(uncertain, func(part ranges.Range) bool {
		duration := max(getTimestampDuration(part.End-part.First), rule.GetUncertainDuration(part.First, part.End))
		return rule.IsMeasured && part.End <= rule.LogEnd && duration < minWithheldDuration && !rule.HasWideBound(part.First, part.End) &&
			!hasLateOmission(part)
	})
	for _, part := range withheld {
		selection.addWithheld(source, part, getWithholdingReason(rule, part, hasLateOmission(part)), includesWithheld)
	}
	shifts := findSkipShifts(source.streams[media.Audio].frames)
	for kind := range media.Kind(media.RecordedKindCount) {
		isSelected := func(candidate Frame) bool {
			verdict := judgeFrame(kind, candidate)
			return verdict == history.OnAir ||
				(verdict == history.Uncertain && includesWithheld && withheld.HasCounter(media.StreamID{}, candidate.getContentTimestamp()))
		}
		stream := &source.streams[kind]
		onAir.AddSet(findStretches(stream.id, stream.frames, shifts.getTimestamp, isSelected))
		stream.frames = slices.DeleteFunc(stream.frames, func(candidate Frame) bool { return !isSelected(candidate) })
		for index, frame := range stream.frames {
			stream.frames[index].Timestamp = shifts.getTimestamp(frame)
		}
	}
	return onAir
}

// findStretches returns, under the name stream, the timestamps that each run of matching frames spans. A pause of
// over history.MaxPause ends a run.
func findStretches(stream media.StreamID, frames []Frame, getTimestamp func(Frame) uint32, isMatch func(candidate Frame) bool) (stretches ranges.Set) {
	wasMatch := false
	for index, next := range frames {
		isMatching := isMatch(next)
		if isMatching {
			stretch := ranges.Range{Stream: stream, First: getTimestamp(next), End: getTimestamp(next) + 1}
			if wasMatch && getTimestampDuration(next.Timestamp)-getTimestampDuration(frames[index-1].Timestamp) <= history.MaxPause {
				stretch.First = min(stretch.First, getTimestamp(frames[index-1]))
			}
			stretches.AddRange(stretch)
		}
		wasMatch = isMatching
	}
	return stretches
}

// findContentStretches is findStretches by content timestamps. All content from before the epoch's origin has the timestamp 0,
// so the stretch from there has at least the duration of those frames.
func findContentStretches(frames []Frame, isMatch func(candidate Frame) bool) ranges.Set {
	stretches := findStretches(media.StreamID{}, frames, Frame.getContentTimestamp, isMatch)
	var earlyDuration uint32
	for _, part := range findStretches(media.StreamID{}, frames, func(frame Frame) uint32 { return frame.Timestamp }, func(candidate Frame) bool {
		return candidate.getContentTimestamp() == 0 && isMatch(candidate)
	}) {
		earlyDuration += part.End - part.First
	}
	stretches.AddRange(ranges.Range{End: earlyDuration})
	return stretches
}

func getWithholdingReason(rule *history.SourceRule, part ranges.Range, isLate bool) string {
	switch {
	case part.End > rule.LogEnd:
		return "a control log that was not read can have taken it off air"
	case !rule.IsMeasured:
		return "no server saw this start of the speaker's program, so a command can have taken it off air"
	case rule.HasPossibleRemoval:
		return "a participant was removed while a server was cut off from this speaker, and a log of version 1 does not tell which"
	case isLate:
		return "the encoder or the speaker's program delayed it across a command, so it can have been off air"
	default:
		return "a command that can have taken it off air cannot be dated closely enough"
	}
}

func (selection *Selection) addWithheld(source *indexedSource, part ranges.Range, reason string, isIncluded bool) {
	start, end := getTimestampDuration(part.First), getTimestampDuration(part.End-1)
	selection.Withheld = append(selection.Withheld, WithheldMedia{
		Speaker: source.id.Speaker, Epoch: source.id.Epoch, StartSeconds: start.Seconds(), EndSeconds: end.Seconds(), Reason: reason,
	})
	description := fmt.Sprintf("%v of speaker %d, from %v in epoch %016x",
		(end - start).Round(time.Millisecond), source.id.Speaker, start.Round(time.Millisecond), uint64(source.id.Epoch))
	if isIncluded {
		selection.Problems = append(selection.Problems, fmt.Sprintf("included %s, although %s", description, reason))
	} else {
		selection.addProblem("withheld %s: %s", description, reason)
	}
}
