package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
)

// Restore is the replacement of all disks of Region by `recording restore`.
type Restore struct {
	Region           int
	BackupTime, Time time.Duration
}

// isUndone reports whether a restore of region replaced disks that can have had the tombstone of deletion by a backup that can lack it.
func (evaluation *evaluation) isUndone(deletion Deletion, region int) bool {
	return slices.ContainsFunc(evaluation.summary.Export.Restores, func(restore Restore) bool {
		return restore.Region == region && restore.BackupTime <= deletion.CompleteTime && restore.Time >= deletion.PrepareTime
	})
}

// checkExportStatus checks that a complete export lacks nothing, and that a whole export of a settled meeting is complete.
func (evaluation *evaluation) checkExportStatus(export *Export) {
	violations := &evaluation.summary.Violations
	hasEnded := evaluation.hasCommand(control.EndMeeting, func(command *Command) bool {
		return command.CompleteTime < export.Time && command.LostTime == plan.Never
	})
	switch {
	case export.IsComplete && !evaluation.canHaveEnded(export.Time):
		violations.addViolation(WrongExportStatus, export.Time, exportLabel, "is complete before the meeting's end")
	case export.IsComplete:
		evaluation.checkCompleteExport(export)
		evaluation.checkLaterResends(export)
		evaluation.checkAbsentPeriods(export)
		evaluation.checkOnAirChunks(export)
	case len(export.Awaited) > 0 && !slices.ContainsFunc(export.Awaited, func(awaited media.StreamID) bool {
		return evaluation.canCloseEpoch(awaited) && !evaluation.lacksOnAirChunk(export, awaited)
	}):
	case export.IsSettled && hasEnded && len(export.Withheld) == 0 && evaluation.hasEverySavedChunk(export) && !evaluation.canLackSeal():
		violations.addViolation(WrongExportStatus, export.Time, exportLabel, "has every saved chunk, and is not complete (problems: %q)", export.Problems)
	}
}

// canCloseEpoch reports whether the servers can learn that the epoch of awaited has no further on-air media. A crash on air prevents
// that. So does a lost spool, but only if a stream was on air, or had an unsaved chunk that reports include, when its last chunk was saved.
func (evaluation *evaluation) canCloseEpoch(awaited media.StreamID) bool {
	if evaluation.hasCrashedOnAir(awaited) {
		return false
	}
	hasLostSpool, isOpen := false, false
	// An epoch without frames stands for the lost record of any epoch of that speaker.
	isMark := !slices.ContainsFunc(slices.Collect(maps.Keys(evaluation.summary.Sent)), func(stream media.StreamID) bool {
		return stream.Speaker == awaited.Speaker && stream.Epoch == awaited.Epoch
	})
	for stream, log := range evaluation.summary.Sent {
		if stream.Speaker != awaited.Speaker || stream.Epoch != awaited.Epoch && (!isMark || !log.HasLostSpool) {
			continue
		}
		wasOnAir := false
		for counter, chunk := range log.Chunks {
			if chunk.IsSaved {
				wasOnAir = !chunk.IsMarked
			} else if !chunk.IsMarked || counter == 0 {
				isOpen = true
			}
		}
		hasLostSpool, isOpen = hasLostSpool || log.HasLostSpool, isOpen || wasOnAir
	}
	return !hasLostSpool || !isOpen
}

func (evaluation *evaluation) checkCompleteExport(export *Export) {
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		region := evaluation.meeting.getSpeakerRegion(stream.Speaker)
		for _, frame := range log.Frames {
			captureTime := evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
			for index, chunk := range log.getChunks(frame) {
				counter := frame.FirstCounter + uint32(index)
				if chunk.IsMarked || export.Chunks.HasCounter(stream, counter) || evaluation.isDeletable(captureTime) {
					continue
				}
				mustKnow := func(saver int) bool { return !evaluation.canVanish(saver, captureTime, chunk.SaveTime) }
				if export.Sealed.HasCounter(stream, counter) ||
					chunk.IsSaved && chunk.SaveTime < export.Time && slices.ContainsFunc(evaluation.meeting.listSavingRegions(region, chunk), mustKnow) {
					evaluation.summary.Violations.addViolation(WrongExportStatus, export.Time, exportLabel,
						"is complete without %v counter %d, which was saved at %v", stream, counter, chunk.SaveTime)
				}
			}
		}
	}
}

// checkLaterResends checks that no period on air of which export has contactDuration was continued by a later resend.
func (evaluation *evaluation) checkLaterResends(export *Export) {
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		var exportedDuration time.Duration
		restrictions := evaluation.listRestrictions(stream.Speaker, stream.Kind)
		for _, frame := range log.Frames {
			switch chunk := log.getChunks(frame)[0]; {
			case chunk.IsMarked, canBeRestricted(restrictions, evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)):
				exportedDuration = 0
			case export.Chunks.HasCounter(stream, frame.FirstCounter):
				exportedDuration += evaluation.meeting.intervals[stream.Kind]
			case exportedDuration >= contactDuration && chunk.IsSaved && chunk.SaveTime >= export.Time:
				evaluation.summary.Violations.addViolation(WrongExportStatus, export.Time, exportLabel,
					"is complete without %v counter %d, which its speaker resent at %v", stream, frame.FirstCounter, chunk.SaveTime)
			}
		}
	}
}

// checkAbsentPeriods checks that export has an on-air chunk of each period on air that a command started, and of which a later
// resend brings contactDuration. checkLaterResends cannot see such a period.
func (evaluation *evaluation) checkAbsentPeriods(export *Export) {
	type periodID struct {
		speaker   media.SpeakerID
		startTime time.Duration
	}
	resentDurations, isExported := map[periodID]time.Duration{}, map[periodID]bool{}
	var resentPeriods []periodID
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		restrictions := evaluation.listRestrictions(stream.Speaker, stream.Kind)
		for _, frame := range log.Frames {
			chunk := log.getChunks(frame)[0]
			startTime := findOnAirStartTime(restrictions, evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index))
			switch period := (periodID{stream.Speaker, startTime}); {
			case chunk.IsMarked || startTime == plan.Never:
			case export.Chunks.HasCounter(stream, frame.FirstCounter):
				isExported[period] = true
			case chunk.IsSaved && chunk.SaveTime >= export.Time && stream.Kind == media.ThumbnailVideo: // It is sent also in silence.
				if resentDurations[period] == 0 {
					resentPeriods = append(resentPeriods, period)
				}
				resentDurations[period] += evaluation.meeting.intervals[stream.Kind]
			}
		}
	}
	for _, period := range resentPeriods {
		if resentDurations[period] >= contactDuration && !isExported[period] {
			evaluation.summary.Violations.addViolation(WrongExportStatus, export.Time, exportLabel,
				"is complete without speaker %d's period on air from %v, of which %v were resent later", period.speaker, period.startTime, resentDurations[period])
		}
	}
}

// findOnAirStartTime returns the time of the last command that ended one of restrictions before captureTime. It returns plan.Never
// if there is none, or a restriction can apply at captureTime.
func findOnAirStartTime(restrictions []restriction, captureTime time.Duration) time.Duration {
	var startTime time.Duration
	for _, restriction := range restrictions {
		if restriction.command != nil && restriction.command.Time > captureTime {
			continue
		}
		if restriction.getEndTime() > captureTime || restriction.reversals[0].LostTime != plan.Never {
			return plan.Never
		}
		startTime = max(startTime, restriction.getEndTime())
	}
	return cmp.Or(startTime, plan.Never)
}

// canVanish reports whether no file need know of a lost chunk of region: two disks were lost other than in a Restore, or
// the chunk was resent between a backup of the ended meeting and its Restore.
func (evaluation *evaluation) canVanish(region int, captureTime, saveTime time.Duration) bool {
	return evaluation.hasLostTwoDisks(region, captureTime) || slices.ContainsFunc(evaluation.summary.Export.Restores, func(restore Restore) bool {
		return restore.Region == region && evaluation.canHaveEnded(restore.BackupTime) && saveTime > restore.BackupTime
	})
}

// hasLostTwoDisks reports whether two servers of region have lost their disks at or after since, other than in a Restore.
func (evaluation *evaluation) hasLostTwoDisks(region int, since time.Duration) bool {
	isLost := map[uint8]bool{}
	for _, outage := range evaluation.summary.ServerOutages {
		isRestore := slices.ContainsFunc(evaluation.summary.Export.Restores, func(restore Restore) bool { return restore.Time == outage.Start })
		if outage.LosesDisk && int(outage.Server.Region) == region && outage.Start >= since && !isRestore {
			isLost[outage.Server.Index] = true
		}
	}
	return len(isLost) > 1
}

// canLackSeal reports whether some region has lost two disks, unless it was restored from a backup whose export was complete.
func (evaluation *evaluation) canLackSeal() bool {
	final := evaluation.summary.Export
	for region := range evaluation.meeting.slots {
		if evaluation.hasLostTwoDisks(region, 0) {
			return true
		}
	}
	return slices.ContainsFunc(final.Restores, func(restore Restore) bool {
		return !slices.ContainsFunc(final.Backups, func(backup *Export) bool { return backup.Time == restore.BackupTime && backup.IsComplete })
	})
}

// hasEverySavedChunk is false after the deletion of the ended meeting, which leaves no export.
func (evaluation *evaluation) hasEverySavedChunk(export *Export) bool {
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		for counter, chunk := range log.Chunks {
			if chunk.IsSaved && chunk.SaveTime < export.Time && !export.Chunks.HasCounter(stream, uint32(counter)) {
				frame, _ := log.findFrame(uint32(counter))
				captureTime := evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
				if isAfterEnd := chunk.IsMarked && evaluation.canHaveEnded(captureTime); !isAfterEnd && !evaluation.isDeletable(captureTime) {
					return false
				}
			}
		}
	}
	return !evaluation.isDeletable(plan.Never)
}
