package checker

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// maxSwitchOverlap exceeds the time around a switch in which the attendees of a region get the pictures of both speakers.
const maxSwitchOverlap = 1500 * time.Millisecond

// checkProgrammeTurns checks that the programme has each exported key frame that the first region saw while it saw no other speaker.
func (evaluation *evaluation) checkProgrammeTurns() {
	meeting, summary := evaluation.meeting, evaluation.summary
	if evaluation.usesFileTimes {
		return
	}
	for stream, log := range summary.Sent {
		aired := summary.Aired[airedKey{Speaker: stream.Speaker, Kind: stream.Kind}]
		for _, frame := range log.Frames {
			if stream.Kind != media.MainVideo || !frame.IsKey || int(frame.Index) >= 64*len(aired) || !aired.hasSlot(int(frame.Index)) ||
				!summary.Export.SpeakerFiles.HasCounter(stream, frame.FirstCounter) || summary.Export.Programme.HasCounter(stream, frame.FirstCounter) {
				continue
			}
			captureTime := meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)
			if !evaluation.canLoseTurnNotes(captureTime) && !evaluation.hasCompetingPicture(stream, int(frame.Index)) {
				summary.Violations.addViolation(OnAirNotExported, captureTime, programmeLabel,
					"lacks the key frame %v counter %d, which was the first region's only picture", stream, frame.FirstCounter)
			}
		}
	}
}

// getFinalStillDuration returns for how long the program of stream went on after its last frame of main video at captureTime,
// if that was a still screen, and otherwise 0.
func (evaluation *evaluation) getFinalStillDuration(stream media.StreamID, captureTime time.Duration) time.Duration {
	stream.Kind = media.ThumbnailVideo
	log := evaluation.summary.Sent[stream]
	if log == nil || len(log.Frames) == 0 {
		return 0
	}
	return evaluation.getStillDuration(stream.Speaker, log.Frames[len(log.Frames)-1].Index, captureTime)
}

// getInterruptedStillDuration returns for how long the program of stream went on after its frame of main video at captureTime,
// if its thumbnail shows that it was interrupted within maxStillPause, and otherwise 0.
func (evaluation *evaluation) getInterruptedStillDuration(stream media.StreamID, captureTime time.Duration) time.Duration {
	stream.Kind = media.ThumbnailVideo
	log := evaluation.summary.Sent[stream]
	for position := 0; log != nil && position+1 < len(log.Frames); position++ {
		index, nextIndex := log.Frames[position].Index, log.Frames[position+1].Index
		if nextIndex != index+1 && evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, nextIndex) > captureTime {
			return evaluation.getStillDuration(stream.Speaker, index, captureTime)
		}
	}
	return 0
}

// getStillDuration returns the time from captureTime to the thumbnail frame at thumbnailIndex, if that is a still screen's pause, and otherwise 0.
func (evaluation *evaluation) getStillDuration(speaker media.SpeakerID, thumbnailIndex uint32, captureTime time.Duration) time.Duration {
	pause := evaluation.meeting.getCaptureTime(speaker, media.ThumbnailVideo, thumbnailIndex) - captureTime
	if pause <= evaluation.meeting.intervals[media.MainVideo] || pause >= maxStillPause {
		return 0
	}
	return pause
}

// canLoseTurnNotes reports whether a server of the first region restarted after captureTime, and so can have lost unsaved notes.
// The restart that ends a run, long after any disk fault, loses only the last maxSwitchOverlap.
func (evaluation *evaluation) canLoseTurnNotes(captureTime time.Duration) bool {
	return slices.ContainsFunc(evaluation.summary.ServerOutages, func(outage ServerOutage) bool {
		return outage.IsRestart && outage.Server.Region == 0 && outage.Start > captureTime &&
			outage.Start < max(evaluation.meeting.measured.End, captureTime+maxSwitchOverlap)
	})
}

// hasCompetingPicture reports whether, within maxSwitchOverlap of the slot at index, the first region can have seen another stream than shown.
// That includes a turn whose older key frame was still in transit, if attendees at reduced quality then had its thumbnail as the picture,
// or nobody saw shown any longer.
func (evaluation *evaluation) hasCompetingPicture(shown media.StreamID, index int) bool {
	distance := int(maxSwitchOverlap / evaluation.meeting.intervals[media.MainVideo])
	for stream, log := range evaluation.summary.Sent {
		aired := evaluation.summary.Aired[airedKey{Speaker: stream.Speaker, Kind: media.MainVideo}]
		if stream != shown && stream.Kind == media.MainVideo && slices.ContainsFunc(log.Frames, func(frame numberedFrame) bool {
			other := int(frame.Index)
			if frame.IsKey && other <= index && other >= index-distance/2 && evaluation.summary.Export.Programme.HasCounter(stream, frame.FirstCounter) &&
				(evaluation.hasFallbackPicture(stream, evaluation.meeting.getCaptureTime(shown.Speaker, shown.Kind, uint32(index))) ||
					!evaluation.wasAired(shown, other+distance/2, other+2*distance)) {
				return true
			}
			return other >= index-distance && other <= index+distance && other < 64*len(aired) && aired.hasSlot(other)
		}) {
			return true
		}
	}
	return false
}

// hasFallbackPicture reports whether the first region's picture was a thumbnail frame of the epoch of stream, captured within half of maxSwitchOverlap after start.
func (evaluation *evaluation) hasFallbackPicture(stream media.StreamID, start time.Duration) bool {
	stream.Kind = media.ThumbnailVideo
	log, aired := evaluation.summary.Sent[stream], evaluation.summary.Aired[airedKey{Speaker: stream.Speaker, Kind: stream.Kind, IsFallback: true}]
	return log != nil && slices.ContainsFunc(log.Frames, func(frame numberedFrame) bool {
		return (Period{start, start + maxSwitchOverlap/2}).containsTime(evaluation.meeting.getCaptureTime(stream.Speaker, stream.Kind, frame.Index)) &&
			int(frame.Index) < 64*len(aired) && aired.hasSlot(int(frame.Index))
	})
}

// wasAired reports whether the first region saw a slot of stream from firstIndex up to endIndex.
func (evaluation *evaluation) wasAired(stream media.StreamID, firstIndex, endIndex int) bool {
	aired := evaluation.summary.Aired[airedKey{Speaker: stream.Speaker, Kind: stream.Kind}]
	for index := firstIndex; index < min(endIndex, 64*len(aired)); index++ {
		if aired.hasSlot(index) {
			return true
		}
	}
	return false
}
