package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/plan"
)

const (
	// commandErrorBound is the time around a command whose frames an export may leave out.
	commandErrorBound = 250 * time.Millisecond
	// Where clock readings were lost, the bound may be wider by unnamedBoundExcess before the export must name the frames as withheld.
	// An audio frame that ends within the bound counts too.
	unnamedBoundExcess = commandErrorBound + 20*time.Millisecond
	// A speaker knows its region's commands once its frames of contactDuration were each saved within contactSaveDelay.
	contactDuration, contactSaveDelay = time.Second, 500 * time.Millisecond
	// The servers have stored a reading of a program's clock once it has been in contact for datingDuration.
	datingDuration = 2 * time.Second
	// The programme has one speaker at a time. It must have some audio within maxVoiceDistance of any that is on air, and some
	// picture within maxPictureDistance of a key frame.
	maxVoiceDistance, maxPictureDistance = 250 * time.Millisecond, time.Second
	// A shorter pause between two pictures is that of a still screen, whose picture lasts.
	maxStillPause = 3 * time.Second
)

const exportLabel, programmeLabel label = "export", "programme"

// Export is the result of an export with default options. Its sets hold counters.
type Export struct {
	// Chunks has all that the export read. The other sets have those in playable files.
	Chunks, SpeakerFiles, Programme ranges.Set
	// FileTimes has the time of each frame in the files, by stream and first counter.
	FileTimes map[media.StreamID]map[uint32]time.Duration
	// Withheld has the streams of each epoch that the export names as withheld, wholly or in part.
	Withheld map[media.StreamID]bool
	// Problems has the export's own messages, which only serve to describe a violation.
	Problems []string
	// Time is when the sources were read. IsSettled is true if every fault had ended long enough before for all regions to seal.
	Time      time.Duration
	IsSettled bool
	// IsComplete is true if the command would exit with 0.
	IsComplete bool
	// Awaited has a stream of each gap that the export names, without an epoch for a missing final record, if it would be complete without them.
	Awaited []media.StreamID
	// Sealed has the chunks in the seals of the sources.
	Sealed ranges.Set
	// Backups has the exports of the run's backups.
	Backups  []*Export
	Restores []Restore
	// RegionCuts has those of the run.
	RegionCuts []RegionCut
}

// RegionCut is a period in which the servers of the region at index Region exchange no packet with those of any other.
type RegionCut struct {
	Period
	Region int
}

// NoteExport reports the export of the run's recording. At most one shard calls it.
func (shard *Shard) NoteExport(export *Export) { shard.summary.Export = export }

// coverage has the times that the programme covers, or those that it must cover.
type coverage struct {
	voice, picture []time.Duration
}

func (times *coverage) addTime(kind media.Kind, instant time.Duration) {
	if kind == media.Audio {
		times.voice = append(times.voice, instant)
	} else {
		times.picture = append(times.picture, instant)
	}
}

// checkExport checks that the playable files have nothing that was off air, and all that was saved and on air.
func (evaluation *evaluation) checkExport() {
	if evaluation.summary.Export == nil {
		return
	}
	var actual, expected coverage
	evaluation.usesFileTimes = evaluation.canMisplacePrograms()
	for stream := range evaluation.summary.iterateRecordedLogs() {
		evaluation.checkExportedFrames(stream, &actual)
		evaluation.checkOmittedFrames(stream, &expected)
	}
	evaluation.checkProgrammeTrack("audio", actual.voice, expected.voice, maxVoiceDistance)
	evaluation.checkProgrammeTrack("picture", actual.picture, expected.picture, maxPictureDistance)
	evaluation.checkProgrammeTurns()
	evaluation.checkExportStatus(evaluation.summary.Export)
	for _, backup := range evaluation.summary.Export.Backups {
		evaluation.checkExportStatus(backup)
	}
}

// canMisplacePrograms reports whether the export may have no true measure of when a speaker's program ran: one was never in
// contact for datingDuration, or all servers of a region were down at once and a server's calendar was stepped.
func (evaluation *evaluation) canMisplacePrograms() bool {
	for stream := range evaluation.summary.iterateRecordedLogs() {
		if evaluation.findContactTime(stream, 0, datingDuration) == plan.Never {
			return true
		}
	}
	return evaluation.summary.HasServerClockStep && slices.ContainsFunc(evaluation.summary.ServerOutages, evaluation.stopsWholeRegion)
}

// stopsWholeRegion reports whether no process of a server of its region runs at the start of last.
func (evaluation *evaluation) stopsWholeRegion(last ServerOutage) bool {
	downCount := 0
	for _, other := range evaluation.summary.ServerOutages {
		if other.IsRestart && other.Server.Region == last.Server.Region && (Period{other.Start, other.End}).containsTime(last.Start) {
			downCount++
		}
	}
	return downCount == evaluation.meeting.scenario.Regions[last.Server.Region].ServerCount
}

// getCoverageTime returns the time by which the programme's coverage of an exported frame is judged.
func (evaluation *evaluation) getCoverageTime(stream media.StreamID, frame numberedFrame) time.Duration {
	if evaluation.usesFileTimes {
		return evaluation.summary.Export.FileTimes[stream][frame.FirstCounter]
	}
	return evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
}

// checkExportedFrames checks the frames of stream that are in a file, and adds those of the programme to actual.
func (evaluation *evaluation) checkExportedFrames(stream media.StreamID, actual *coverage) {
	summary, restrictions := evaluation.summary, evaluation.listRestrictions(stream.Speaker, stream.Kind)
	log := summary.Sent[stream]
	for position, frame := range log.Frames {
		captureTime := evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
		if summary.Export.Programme.HasCounter(stream, frame.FirstCounter) {
			if evaluation.meeting.isInterpreter(stream.Speaker) {
				summary.Violations.addViolation(WrongChunk, captureTime, programmeLabel, "has %v counter %d, expected no interpreter", stream, frame.FirstCounter)
			}
			coverageTime := evaluation.getCoverageTime(stream, frame)
			actual.addTime(stream.Kind, coverageTime)
			if stream.Kind != media.Audio && position+1 < len(log.Frames) {
				pause := evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, log.Frames[position+1].Index) - captureTime
				if pause < maxStillPause {
					actual.addTime(stream.Kind, coverageTime+pause/2)
				} else if stream.Kind == media.MainVideo {
					actual.addTime(stream.Kind, coverageTime+evaluation.getInterruptedStillDuration(stream, captureTime))
				}
			} else if stream.Kind == media.MainVideo {
				actual.addTime(stream.Kind, coverageTime+evaluation.getFinalStillDuration(stream, captureTime))
			}
		} else if !summary.Export.SpeakerFiles.HasCounter(stream, frame.FirstCounter) {
			continue
		}
		if index := findRestriction(restrictions, captureTime); index >= 0 {
			summary.Violations.addViolation(OffAirExported, captureTime, exportLabel,
				"has %v counter %d, which is off air after %v", stream, frame.FirstCounter, restrictions[index])
		} else if log.getChunks(frame)[0].IsMarked {
			summary.Violations.addViolation(OffAirExported, captureTime, exportLabel,
				"has %v counter %d, which the speaker marked as off air", stream, frame.FirstCounter)
		}
	}
}

// findRestriction returns the index of one of restrictions that is in force at captureTime, or -1.
func findRestriction(restrictions []restriction, captureTime time.Duration) int {
	return slices.IndexFunc(restrictions, func(restriction restriction) bool {
		command := restriction.command
		return (command == nil || command.LostTime == plan.Never && captureTime > command.Time) && captureTime < restriction.getEndTime()
	})
}

// checkOmittedFrames checks the frames of stream that are in no speaker's file, and adds to expected the frames that the
// programme must cover. It counts each excused frame that was on air under the first exemption that applies.
func (evaluation *evaluation) checkOmittedFrames(stream media.StreamID, expected *coverage) {
	meeting, summary := evaluation.meeting, evaluation.summary
	log, getPromiseStart := summary.Sent[stream], evaluation.newPromiseStartFunc(meeting.getSpeakerRegion(stream.Speaker))
	region := meeting.getSpeakerRegion(stream.Speaker)
	exemptions, markedExemptions := evaluation.listExemptions(stream, region)
	fallbackExemptions := slices.Concat(evaluation.listFallbackExemptions(stream, stream.Kind), evaluation.listFallbackExemptions(stream, media.ThumbnailVideo))
	isDated := evaluation.findContactTime(stream, 0, datingDuration) != plan.Never
	isWithheld := len(exemptions) > 0 && summary.Export.Withheld[stream]
	restrictions, hasReference := evaluation.listRestrictions(stream.Speaker, stream.Kind), false
	for _, frame := range log.Frames {
		chunks, captureTime := log.getChunks(frame), meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
		periods, fallbackPeriods, markTime := exemptions, []Period(nil), captureTime
		if chunks[0].IsMarked {
			periods, fallbackPeriods, markTime = markedExemptions, fallbackExemptions, max(captureTime, log.StartTime)
		}
		containsMark := func(period Period) bool { return period.containsTime(markTime) }
		isNearCapture := func(period Period) bool {
			return captureTime >= period.Start-unnamedBoundExcess && captureTime-unnamedBoundExcess < period.End
		}
		isSaved := !slices.ContainsFunc(chunks, func(chunk sentChunk) bool { return !chunk.IsSaved })
		isExported := summary.Export.SpeakerFiles.HasCounter(stream, frame.FirstCounter)
		var exemption string
		switch {
		case !isSaved:
		case slices.ContainsFunc(periods, containsMark):
			if exemption = "near_command"; chunks[0].IsMarked {
				exemption = "marked_after_reversal"
			}
		case evaluation.isDeletable(captureTime):
			exemption = "deleted"
		case slices.ContainsFunc(chunks, func(chunk sentChunk) bool { return captureTime < getPromiseStart(chunk) }):
			exemption = "lost_disks"
		case slices.ContainsFunc(fallbackPeriods, containsMark):
			exemption = "marked_by_fallback_region"
		case !frame.IsKey && !hasReference:
			exemption = "undecodable"
		case isExported:
		case log.IsProvisional && summary.hasExportedFinalVersion(stream, frame.Index):
			evaluation.exemptionCounts["final_version_exported"]++
			hasReference = true
			continue
		case (!isDated || evaluation.canLoseClockReadings(stream, captureTime)) &&
			(isWithheld || slices.ContainsFunc(periods, isNearCapture) || slices.ContainsFunc(fallbackPeriods, isNearCapture)):
			exemption = "lost_clock_readings"
		case isWithheld && evaluation.precedesUndatedCommand(stream, meeting.listSavingRegions(region, chunks[0])[0], captureTime):
			exemption = "precedes_undated_command"
		}
		if exemption != "" && !isExported && findRestriction(restrictions, captureTime) < 0 {
			evaluation.exemptionCounts[exemption]++
		}
		isOwed := isSaved && exemption == ""
		if isOwed && !isExported {
			summary.Violations.addViolation(OnAirNotExported, captureTime, exportLabel,
				"lacks %v counter %d, which was saved and on air (marked: %t, problems: %q)",
				stream, frame.FirstCounter, chunks[0].IsMarked, summary.Export.Problems)
		}
		if isOwed && isExported && frame.IsKey && stream.Kind != media.ThumbnailVideo && !meeting.isInterpreter(stream.Speaker) {
			expected.addTime(stream.Kind, evaluation.getCoverageTime(stream, frame))
		}
		hasReference = isOwed || isExported
	}
}

// hasExportedFinalVersion reports whether a speaker's file has the frame at index of provisional in another stream of the same computer.
func (summary *Summary) hasExportedFinalVersion(provisional media.StreamID, index uint32) bool {
	for stream, log := range summary.Sent {
		if stream != provisional && stream.Speaker == provisional.Speaker && stream.Kind == provisional.Kind && log.Computer == summary.Sent[provisional].Computer &&
			slices.ContainsFunc(log.Frames, func(frame numberedFrame) bool {
				return frame.Index == index && summary.Export.SpeakerFiles.HasCounter(stream, frame.FirstCounter)
			}) {
			return true
		}
	}
	return false
}

// canLoseClockReadings reports whether the program that sends stream was out of contact around captureTime, while a server
// restarted. The readings that date a command on the program's clock can then have been lost before they were stored.
func (evaluation *evaluation) canLoseClockReadings(stream media.StreamID, captureTime time.Duration) bool {
	contactTime := evaluation.findContactTime(stream, captureTime, datingDuration)
	return contactTime > captureTime+datingDuration+contactSaveDelay &&
		slices.ContainsFunc(evaluation.summary.ServerOutages, func(outage ServerOutage) bool {
			return outage.IsRestart && outage.End > captureTime && outage.Start < contactTime
		})
}

// precedesUndatedCommand reports whether another region than speakerRegion, which the speaker used, issued a command against stream
// between two times at which all its servers were down, all within one RegionCut between the two. captureTime must lie between the first
// and the command. Each start has a new clock, so only wall clocks can tell how long after the first the command was issued.
func (evaluation *evaluation) precedesUndatedCommand(stream media.StreamID, speakerRegion int, captureTime time.Duration) bool {
	isDownIn := func(region int, period Period) bool {
		return slices.ContainsFunc(evaluation.summary.ServerOutages, func(last ServerOutage) bool {
			return last.IsRestart && int(last.Server.Region) == region && period.containsTime(last.Start) && evaluation.stopsWholeRegion(last)
		})
	}
	return slices.ContainsFunc(evaluation.listRestrictions(stream.Speaker, stream.Kind), func(restriction restriction) bool {
		command := restriction.command
		return command != nil && command.Region != speakerRegion && captureTime <= command.Time &&
			slices.ContainsFunc(evaluation.summary.Export.RegionCuts, func(cut RegionCut) bool {
				return (cut.Region == command.Region || cut.Region == speakerRegion) &&
					isDownIn(command.Region, Period{cut.Start, captureTime}) && isDownIn(command.Region, Period{command.Time, cut.End})
			})
	})
}

// listExemptions returns the periods in which frames of stream need not be exported: around and after a command that took
// them off air, until region has its reversal. For a frame that the speaker marked, each period lasts until
// the speaker must have learned of that.
func (evaluation *evaluation) listExemptions(stream media.StreamID, region int) (exemptions, markedExemptions []Period) {
	for _, restriction := range evaluation.listRestrictions(stream.Speaker, stream.Kind) {
		var start time.Duration
		if restriction.command != nil {
			start = restriction.command.Time - commandErrorBound
		}
		end, markedEnd := plan.Never, plan.Never
		reversals := slices.Concat(restriction.reversals, restriction.repetitions)
		markedExemptions = append(markedExemptions, evaluation.listLapses(stream, region, reversals)...)
		for _, reversal := range reversals {
			settleTime := reversal.getSettleTime(region)
			if settleTime != plan.Never && evaluation.isProtected(reversal) {
				end = min(end, max(settleTime, reversal.Time+commandErrorBound))
				markedEnd = min(markedEnd, evaluation.findContactTime(stream, settleTime, contactDuration))
			}
		}
		exemptions, markedExemptions = append(exemptions, Period{start, end}), append(markedExemptions, Period{start, markedEnd})
	}
	return exemptions, markedExemptions
}

// listFallbackExemptions returns the marked exemptions of the fallback region of stream's speaker, for as long as the speaker has its
// state from there: from a frame that a server of that region has acknowledged, until the next contact after the last such frame.
// Those frames are of sentKind, since stream itself may pause meanwhile.
func (evaluation *evaluation) listFallbackExemptions(stream media.StreamID, sentKind media.Kind) (periods []Period) {
	meeting, log := evaluation.meeting, evaluation.summary.Sent[media.StreamID{Epoch: stream.Epoch, Speaker: stream.Speaker, Kind: sentKind}]
	fallback := meeting.scenario.Regions[meeting.getSpeakerRegion(stream.Speaker)].FallbackRegion
	if fallback == nil || log == nil {
		return nil
	}
	_, exemptions := evaluation.listExemptions(stream, *fallback)
	usesFallback := func(position int) bool {
		return position < len(log.Frames) && log.getChunks(log.Frames[position])[0].AcknowledgedBy&^ownServers != 0
	}
	start := plan.Never
	for position, frame := range log.Frames {
		if !usesFallback(position) {
			continue
		}
		captureTime := meeting.getCaptureTime(stream.Speaker, sentKind, frame.Index)
		if start = min(start, captureTime); !usesFallback(position + 1) {
			end := evaluation.findContactTime(stream, captureTime, contactDuration)
			for _, exemption := range exemptions {
				periods = append(periods, Period{max(exemption.Start, start), min(exemption.End, end)})
			}
			start = plan.Never
		}
	}
	return slices.DeleteFunc(periods, func(period Period) bool { return period.Start >= period.End })
}

// listLapses returns the periods in which region can lack every reversal that it had applied. Each starts when all
// its servers stop while no reversal is in every region. It ends once one is, or all those servers are back, and the speaker must have learned that.
func (evaluation *evaluation) listLapses(stream media.StreamID, region int, reversals []*Command) (lapses []Period) {
	durableTime := plan.Never
	for _, reversal := range reversals {
		durableTime = min(durableTime, slices.Max(reversal.DurableTimes))
	}
	isOfRegion := func(outage ServerOutage) bool { return outage.IsRestart && int(outage.Server.Region) == region }
	for _, last := range evaluation.summary.ServerOutages {
		isIssued := slices.ContainsFunc(reversals, func(reversal *Command) bool { return reversal.Time <= last.Start })
		if !isOfRegion(last) || !isIssued || last.Start >= durableTime || !evaluation.stopsWholeRegion(last) {
			continue
		}
		returnTime := last.End
		for _, other := range evaluation.summary.ServerOutages {
			if isOfRegion(other) && (Period{other.Start, other.End}).containsTime(last.Start) {
				returnTime = max(returnTime, other.End)
			}
		}
		lapse := Period{last.Start, min(durableTime, returnTime)}
		if lapse.End != plan.Never {
			lapse.End = evaluation.findContactTime(stream, lapse.End, contactDuration)
		}
		lapses = append(lapses, lapse)
	}
	return lapses
}

// findContactTime returns when the program that sends stream had first been in contact with its servers for duration
// after start, or plan.Never.
func (evaluation *evaluation) findContactTime(stream media.StreamID, start, duration time.Duration) time.Duration {
	if stream.Kind = media.ThumbnailVideo; evaluation.meeting.isInterpreter(stream.Speaker) { // These are sent also in silence.
		stream.Kind = media.Audio
	}
	log := evaluation.summary.Sent[stream]
	if log == nil {
		return plan.Never
	}
	var previousIndex uint32
	for _, frame := range log.Frames {
		chunk, captureTime := log.getChunks(frame)[0], evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
		if !chunk.IsSaved || chunk.SaveTime-captureTime > contactSaveDelay || frame.Index != previousIndex+1 {
			start = max(start, captureTime)
		} else if captureTime >= start+duration {
			return chunk.SaveTime
		}
		previousIndex = frame.Index
	}
	return plan.Never
}

func (evaluation *evaluation) checkProgrammeTrack(name string, actual, expected []time.Duration, maxDistance time.Duration) {
	slices.Sort(actual)
	for _, captureTime := range expected {
		if index, _ := slices.BinarySearch(actual, captureTime-maxDistance); index == len(actual) || actual[index] > captureTime+maxDistance {
			evaluation.summary.Violations.addViolation(OnAirNotExported, captureTime, label("programme"),
				"has no %s within %v of a frame that was saved and on air", name, maxDistance)
		}
	}
}
