package checker

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/due"
	"example.com/meshrelay/internal/testbed/scenario"
)

// frameState is what a speaker's logs say about one slot.
type frameState uint8

const (
	notSent frameState = iota
	sentAsDelta
	sentAsKey
)

// evaluation settles a merged summary against the speakers' logs.
type evaluation struct {
	meeting *Meeting
	summary *Summary
	// sentFrames is indexed by speaker ID - 1, kind and slot.
	sentFrames [][media.KindCount][]frameState
	// saved is indexed by region and second.
	saved [][]savedCounts
	// dueQualities is indexed by second, region and class. It is set for the measured time.
	dueQualities [][][]due.ClassQuality
	// usesFileTimes judges the programme's coverage by the export's times and not by capture times.
	usesFileTimes bool
	// exemptionCounts becomes Result.ExportExemptions.
	exemptionCounts map[string]int64
}

// Evaluate returns the verdict on the merged summary of all shards. It consumes summary.
func (meeting *Meeting) Evaluate(summary *Summary) *Result {
	evaluation := &evaluation{meeting: meeting, summary: summary, dueQualities: meeting.computeDueQualities(), exemptionCounts: map[string]int64{}}
	slices.SortFunc(summary.Attendees, func(left, right *attendeeRecord) int {
		return cmp.Or(cmp.Compare(left.Host.Index, right.Host.Index), cmp.Compare(left.Stay.Start, right.Stay.Start))
	})
	evaluation.indexSentFrames()
	evaluation.checkPlayedFrames()
	evaluation.checkRecording()
	evaluation.checkCommands()
	evaluation.checkDeletions()
	evaluation.checkAiredFrames()
	evaluation.checkRewoundFrames()
	evaluation.checkRemovals()
	evaluation.checkExport()
	evaluation.checkRescuePriority()
	evaluation.checkFallbackPackets()
	evaluation.settleArrivals()
	for _, record := range summary.Attendees {
		evaluation.settleStartupMain(record)
		evaluation.settleStartupThumbnails(record)
	}
	evaluation.saved = evaluation.countSavedChunks()

	total := evaluation.selectAudience(scenario.Any, scenario.Any)
	result := &Result{
		Regions: map[string]Figures{}, Classes: map[string]Figures{}, ExportExemptions: evaluation.exemptionCounts,
		Total: total.computeFigures(), TotalTimeline: total.buildTimeline("total"), Backbone: evaluation.checkBackbone(),
		UnsavedChunkCounts: evaluation.countUnsavedChunks(), SpeakerBytes: summary.SpeakerBytes, EmulatorLagP99: summary.EmulatorLag.getPercentile(0.99),
		AbandonedChunkCounts: evaluation.countAbandonedChunks(),
	}
	result.UnservedClasses = evaluation.listUnservedClasses()
	if len(result.UnservedClasses) == 0 {
		total.checkMeetingCap()
	}
	var regions []*audience
	for index, region := range meeting.scenario.Regions {
		selected := evaluation.selectAudience(index, scenario.Any)
		selected.checkWindowCap(region.Name)
		evaluation.checkAudioStalls(index)
		regions, result.RegionNames = append(regions, selected), append(result.RegionNames, region.Name)
		result.Regions[region.Name] = selected.computeFigures()
		result.Timeline = append(result.Timeline, selected.buildTimeline(region.Name)...)
	}
	slices.SortStableFunc(result.Timeline, func(left, right TimelinePoint) int { return cmp.Compare(left.Second, right.Second) })
	for index, class := range meeting.scenario.AccessClasses {
		result.Classes[class.Name], result.ClassNames = evaluation.selectAudience(scenario.Any, index).computeFigures(), append(result.ClassNames, class.Name)
		if meeting.isServerFed(uint8(index)) {
			result.ServerFedClasses = append(result.ServerFedClasses, class.Name)
		}
	}
	for _, language := range meeting.scenario.Languages {
		if result.Languages == nil {
			result.Languages = map[string]Figures{}
		}
		result.Languages[language.Language.String()] = evaluation.computeLanguageFigures(language.Language)
	}
	if meeting.scenario.Scale < 1 {
		regions = []*audience{total}
	}
	result.Events = evaluation.measureRecoveries(regions)
	result.setViolations(&summary.Violations)
	return result
}

// EvaluatePartial is Evaluate for a summary that lacks shards. The result has only the violations that the others counted
// themselves, since a comparison with an absent log would report every chunk in it.
func (meeting *Meeting) EvaluatePartial(summary *Summary) *Result {
	var counted violationLog
	counted.mergeLog(&summary.Violations)
	result := meeting.Evaluate(summary)
	result.setViolations(&counted)
	return result
}

func (result *Result) setViolations(log *violationLog) {
	result.Violations, result.Examples = map[string]int64{}, map[string][]Example{}
	for violation, entry := range log {
		name := Violation(violation).String()
		if result.Violations[name] = entry.Count; entry.Count > 0 {
			result.Examples[name] = entry.Examples
		}
	}
}

func (meeting *Meeting) isServerFed(class uint8) bool {
	return meeting.scenario.AccessClasses[class].NAT == scenario.NATUDPBlocked
}

func (evaluation *evaluation) indexSentFrames() {
	meeting := evaluation.meeting
	evaluation.sentFrames = make([][media.KindCount][]frameState, len(meeting.phases))
	for speaker := range evaluation.sentFrames {
		for kind, slots := range meeting.slots[0] {
			evaluation.sentFrames[speaker][kind] = make([]frameState, len(slots))
		}
	}
	for stream, log := range evaluation.summary.Sent {
		states := evaluation.sentFrames[stream.Speaker-1][stream.Kind]
		for _, frame := range log.Frames {
			state := sentAsDelta
			if frame.IsKey {
				state = sentAsKey
			}
			if int(frame.Index) < len(states) {
				states[frame.Index] = max(states[frame.Index], state)
			}
		}
	}
}

// checkPlayedFrames checks that each played frame was sent under the numbers under which it was played.
func (evaluation *evaluation) checkPlayedFrames() {
	violations := &evaluation.summary.Violations
	for stream, frames := range evaluation.summary.Played {
		for _, played := range frames {
			if sent, _ := evaluation.summary.Sent[stream].findFrame(played.Frame.FirstCounter); sent != played.Frame {
				violations.addViolation(WrongChunk, evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, played.Frame.Index), label("attendees"),
					"played %v as %+v, expected %+v", stream, played.Frame, sent)
				violations[WrongChunk].Count += int64(played.PlayCount) - 1
			}
		}
	}
}

func (evaluation *evaluation) settleArrivals() {
	for _, arrival := range evaluation.summary.Arrivals {
		frame, isSent := evaluation.summary.Sent[arrival.Stream].findFrame(arrival.Counter)
		if captureTime := evaluation.meeting.getCaptureTime(arrival.Stream.Speaker, media.Audio, frame.Index); isSent && evaluation.meeting.measured.containsTime(captureTime) {
			evaluation.summary.Groups[arrival.Group].Histograms[audioArrivalDelay].addSample(arrival.Time - captureTime)
		}
	}
}

func (evaluation *evaluation) getSeconds(record *attendeeRecord) []counters {
	return evaluation.summary.Groups[record.getGroupKey()].Seconds
}

// settleStartupMain counts an attendee's first main slots from the active speaker's first key frame on.
func (evaluation *evaluation) settleStartupMain(record *attendeeRecord) {
	meeting, seconds := evaluation.meeting, evaluation.getSeconds(record)
	firstIndex, hasKeyFrame := meeting.getFirstOwedIndex(media.MainVideo, record.Stay.Start), false
	for offset, outcome := range record.StartupMain {
		index := firstIndex + offset
		active := meeting.config.Plan.GetActiveSpeaker(time.Duration(index) * meeting.intervals[media.MainVideo])
		if hasKeyFrame = hasKeyFrame || evaluation.sentFrames[active][media.MainVideo][index] == sentAsKey; hasKeyFrame {
			truth := &meeting.slots[record.Host.Region][media.MainVideo][index]
			seconds[truth.second].addMainOutcome(outcome)
			if outcome&isOwed != 0 && meeting.isMeasuredSlot(truth) {
				if record.startupMainOwed++; outcome&isPictureOnTime != 0 {
					record.startupPictureOnTime++
				}
			}
		}
	}
}

// settleStartupThumbnails counts an attendee's first thumbnail slots. The relay chooses the speakers,
// so each one that the attendee showed is owed from its first key frame, and a missing one from the start.
func (evaluation *evaluation) settleStartupThumbnails(record *attendeeRecord) {
	meeting, seconds := evaluation.meeting, evaluation.getSeconds(record)
	firstIndex := meeting.getFirstOwedIndex(media.ThumbnailVideo, record.Stay.Start)
	var waiting speakerSet
	for _, outcome := range record.StartupThumbnails {
		waiting |= outcome.OnTime
	}
	for offset, outcome := range record.StartupThumbnails {
		index := firstIndex + offset
		for speaker := range evaluation.sentFrames {
			if evaluation.sentFrames[speaker][media.ThumbnailVideo][index] == sentAsKey {
				waiting &^= 1 << speaker
			}
		}
		if truth := &meeting.slots[record.Host.Region][media.ThumbnailVideo][index]; outcome.IsOwed {
			owedCount := max(int(truth.owedCount)-countOtherSpeakers(waiting, truth.accepted), 0)
			seconds[truth.second].addThumbnailOutcome(outcome.OnTime&^waiting, truth.accepted, owedCount)
		}
	}
}
