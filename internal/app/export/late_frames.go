package export

import (
	"math"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
)

// latePeriods has, for each stream, the timestamps that the control log has on air and that the span of a late frame covers.
// A stall of the encoder or of the speaker's program can have decided the mark of a frame that overlaps them.
type latePeriods struct {
	source     *indexedSource
	timestamps ranges.Set
}

func (frame Frame) isLate() bool {
	return frame.repeat == media.Original && getTimestampDuration(frame.sourceSpan) > media.MaxErrorBound
}

// getCaptureRange returns the timestamps at which an original frame of stream can have been captured.
func (frame Frame) getCaptureRange(stream media.StreamID) ranges.Range {
	end := min(uint64(frame.sourceTimestamp)+uint64(frame.sourceSpan)+1, math.MaxUint32)
	return ranges.Range{Stream: stream, First: frame.sourceTimestamp, End: uint32(end)}
}

// applyRevisions lowers the earliest capture times. The latest ones stay, since an undeclared file arrives like a queue.
func (source *indexedSource) applyRevisions(revisions recording.Revisions) {
	for _, stream := range source.streams {
		for index := range stream.frames {
			stream.frames[index].lowerSourceTime(revisions.SumDurations(stream.frames[index].sourceTimestamp))
		}
	}
}

// lowerSourceTime extends the span of frame backward by duration, which is in media.TimestampUnit.
func (frame *Frame) lowerSourceTime(duration uint32) {
	lowered := min(duration, frame.sourceTimestamp)
	frame.sourceTimestamp, frame.sourceSpan = frame.sourceTimestamp-lowered, frame.sourceSpan+lowered
	frame.addTimeBeforeOrigin(duration - lowered)
}

func (frame *Frame) addTimeBeforeOrigin(duration uint32) {
	frame.beforeOriginMilliseconds = uint16(min(int64(frame.beforeOriginMilliseconds)+getTimestampDuration(duration).Milliseconds(), math.MaxUint16))
}

func findLatePeriods(source *indexedSource, rule *history.SourceRule) latePeriods {
	var spans ranges.Set
	for _, stream := range source.streams {
		for _, frame := range stream.frames {
			if frame.isLate() {
				spans.AddRange(frame.getCaptureRange(stream.id))
			}
		}
	}
	return latePeriods{source: source, timestamps: rule.SelectOnAirTimestamps(spans)}
}

func (periods latePeriods) overlapsFrame(kind media.Kind, frame Frame) bool {
	for range periods.timestamps.IterateOverlaps(frame.getCaptureRange(periods.source.streams[kind].id)) {
		return frame.repeat == media.Original
	}
	return false
}

// findLongOmissions returns the stretches of over media.MaxErrorBound of the overlapping frames that match isOmitted. It skips
// video beside audio that is not late, since the large key frames of a shared screen delay video by more without any fault.
func (periods latePeriods) findLongOmissions(isOmitted func(kind media.Kind, candidate Frame) bool) (omissions ranges.Set) {
	for kind := range media.Kind(media.RecordedKindCount) {
		stretches := findContentStretches(periods.source.streams[kind].frames, func(candidate Frame) bool {
			return periods.overlapsFrame(kind, candidate) && isOmitted(kind, candidate)
		})
		for _, part := range stretches {
			if getTimestampDuration(part.End-part.First) > media.MaxErrorBound && (kind == media.Audio || !periods.hasOnlyTimelyAudio(part)) {
				omissions.AddRange(part)
			}
		}
	}
	return omissions
}

// hasOnlyTimelyAudio reports whether there is audio from the timestamps of part, and none of it is late.
func (periods latePeriods) hasOnlyTimelyAudio(part ranges.Range) (hasAudio bool) {
	for _, frame := range periods.source.streams[media.Audio].frames {
		if capture := frame.getCaptureRange(part.Stream); capture.First < part.End && part.First < capture.End {
			if frame.isLate() {
				return false
			}
			hasAudio = true
		}
	}
	return hasAudio
}
