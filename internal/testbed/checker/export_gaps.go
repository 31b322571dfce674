package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/plan"
)

// closingDelay bounds the time from a command's completion until a speaker's disk has a record that ends after it, also while offline.
const closingDelay = 1500 * time.Millisecond

// spoolDelay bounds the time from a frame's capture until a working disk has it. It is five times spool.WriteInterval.
const spoolDelay = 500 * time.Millisecond

// speakerCrash lasts from the kill of a program until the next start on its computer, or plan.Never.
type speakerCrash struct {
	Period
	Speaker  media.SpeakerID
	Computer int
}

// NoteCrash records that the program was killed.
func (speaker *Speaker) NoteCrash() {
	crash := speakerCrash{Period{speaker.shard.getTime(), plan.Never}, media.SpeakerID(speaker.host.Index + 1), speaker.computer}
	speaker.shard.summary.SpeakerCrashes = append(speaker.shard.summary.SpeakerCrashes, crash)
}

// NoteStart ends the period of NoteCrash.
func (speaker *Speaker) NoteStart() {
	for index, crash := range speaker.shard.summary.SpeakerCrashes {
		if int32(crash.Speaker) == speaker.host.Index+1 && crash.Computer == speaker.computer && crash.End == plan.Never {
			speaker.shard.summary.SpeakerCrashes[index].End = speaker.shard.getTime()
		}
	}
}

// hasCrashedOnAir reports whether a program of the speaker of awaited was killed while it can have been on air, or stayed down into such a time.
// If the epoch of awaited has frames, that must have been the next kill on their computer.
func (evaluation *evaluation) hasCrashedOnAir(awaited media.StreamID) bool {
	awaited.Kind = media.ThumbnailVideo // It is sent also in silence.
	log := evaluation.summary.Sent[awaited]
	for _, crash := range evaluation.summary.SpeakerCrashes {
		if crash.Speaker != awaited.Speaker || log != nil && (crash.Computer != log.Computer || crash.Start < log.StartTime) {
			continue
		}
		if isOnAir := evaluation.canBeOnAir(crash.Speaker, crash.Period); isOnAir || log != nil {
			return isOnAir
		}
	}
	return false
}

// countAbandonedChunks returns Result.AbandonedChunkCounts.
func (evaluation *evaluation) countAbandonedChunks() []int64 {
	crashes, counts := evaluation.summary.SpeakerCrashes, make([]int64, len(evaluation.meeting.phases))
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		index := slices.IndexFunc(crashes, func(crash speakerCrash) bool {
			return crash.Speaker == stream.Speaker && crash.Computer == log.Computer && crash.Start >= log.StartTime
		})
		if index < 0 || crashes[index].End == plan.Never || log.HasLostSpool || log.IsProvisional {
			continue
		}
		for _, frame := range log.Frames {
			captureTime := evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
			for _, chunk := range log.getChunks(frame) {
				if !chunk.IsSaved && max(captureTime, log.StartTime)+spoolDelay < crashes[index].Start && !evaluation.isDeletable(captureTime) {
					counts[stream.Speaker-1]++
				}
			}
		}
	}
	return counts
}

// canBeOnAir reports whether some time of period has no restriction that the speaker's record must show.
func (evaluation *evaluation) canBeOnAir(speaker media.SpeakerID, period Period) bool {
	restrictions, instants := evaluation.listRestrictions(speaker, media.MainVideo), []time.Duration{period.Start}
	for _, restriction := range restrictions {
		if end := restriction.getEndTime(); end != plan.Never && end > period.Start && end-commandErrorBound <= period.End {
			instants = append(instants, end)
		}
	}
	return slices.ContainsFunc(instants, func(instant time.Duration) bool {
		return !slices.ContainsFunc(restrictions, func(restriction restriction) bool {
			command := restriction.command
			return (command == nil || command.LostTime == plan.Never && instant-closingDelay > command.CompleteTime) && instant < restriction.getEndTime()
		})
	})
}

// checkOnAirChunks checks that export, which is complete, has every chunk that was certainly on air, whether or not it was ever saved.
func (evaluation *evaluation) checkOnAirChunks(export *Export) {
	for stream, log := range evaluation.summary.iterateRecordedLogs() {
		isRemoved := evaluation.hasCommand(control.RevokeSubject, func(command *Command) bool {
			return command.Target.Role == RoleSpeaker && command.Target.Index == int32(stream.Speaker)-1
		})
		// Nothing tells of a program that no server has heard, if its disk is lost or is another than that of the speaker's final record.
		isUnknown := (log.HasLostSpool || log.Computer != 0) &&
			!slices.ContainsFunc(log.Chunks, func(chunk sentChunk) bool { return chunk.IsSaved && chunk.SaveTime < export.Time })
		if counter, captureTime := evaluation.findAbsentOnAirChunk(export, stream); captureTime != plan.Never && !isRemoved && !isUnknown {
			evaluation.summary.Violations.addViolation(WrongExportStatus, export.Time, exportLabel,
				"is complete without %v counter %d, which was captured on air at %v", stream, counter, captureTime)
		}
	}
}

// lacksOnAirChunk reports whether export lacks a chunk of the epoch of awaited that was certainly on air.
func (evaluation *evaluation) lacksOnAirChunk(export *Export, awaited media.StreamID) bool {
	for awaited.Kind = 0; awaited.Kind.IsRecorded(); awaited.Kind++ {
		if _, captureTime := evaluation.findAbsentOnAirChunk(export, awaited); captureTime != plan.Never {
			return true
		}
	}
	return false
}

// findAbsentOnAirChunk returns the first chunk of stream that was certainly on air and that export lacks. captureTime is plan.Never without one.
func (evaluation *evaluation) findAbsentOnAirChunk(export *Export, stream media.StreamID) (counter uint32, captureTime time.Duration) {
	log, restrictions := evaluation.summary.Sent[stream], evaluation.listRestrictions(stream.Speaker, stream.Kind)
	if log == nil || log.IsRestored {
		return 0, plan.Never
	}
	for _, frame := range log.Frames {
		captureTime = evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
		isRestricted := canBeRestricted(restrictions, captureTime)
		for index, chunk := range log.getChunks(frame) {
			if counter = frame.FirstCounter + uint32(index); !isRestricted && !chunk.IsMarked && !export.Chunks.HasCounter(stream, counter) && !evaluation.isDeletable(captureTime) {
				return counter, captureTime
			}
		}
	}
	return 0, plan.Never
}

func canBeRestricted(restrictions []restriction, captureTime time.Duration) bool {
	return slices.ContainsFunc(restrictions, func(restriction restriction) bool {
		return (restriction.command == nil || captureTime >= restriction.command.Time) &&
			(captureTime <= restriction.getEndTime() || restriction.reversals[0].LostTime != plan.Never)
	})
}
