package autocaption

import (
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// sampleRate is that of all PCM in this package, which is mono. Speech models are trained at it.
	sampleRate     = 16_000
	sampleDuration = time.Second / sampleRate
	// prerollDuration of quiet audio precedes a span, since a word can begin below the threshold.
	prerollDuration = 200 * time.Millisecond
	// hangoverDuration of quiet audio ends a span. It exceeds the pauses within a phrase.
	hangoverDuration = 600 * time.Millisecond
	// A gap of minGapDuration to maxGapDuration is a loss, and becomes silence. A longer one can be a mute, and ends the span.
	minGapDuration, maxGapDuration = 15 * time.Millisecond, 200 * time.Millisecond
	// separatorDuration of silence follows a span, so that a recognizer ends its utterance.
	separatorDuration = time.Second
	// maxSpanCount spans last longer than a caption can be posted.
	maxSpanCount = 64
)

func countSamples(duration time.Duration) int64 { return int64(duration / sampleDuration) }

func getDuration(sampleCount int64) time.Duration { return time.Duration(sampleCount) * sampleDuration }

// getPower returns the mean square of samples, relative to full scale.
func getPower(samples []int16) (power float64) {
	for _, sample := range samples {
		power += float64(sample) * float64(sample)
	}
	return power / float64(max(len(samples), 1)) / (math.MinInt16 * math.MinInt16)
}

func isVoiced(samples []int16) bool { return 10*math.Log10(getPower(samples)) > -media.PauseLevel }

// audioBlock is a part of a recognizer's input.
type audioBlock struct {
	samples []int16
	// isSeparator is true for the silence after a span.
	isSeparator bool
}

// span is audio of one stream that was captured without a gap. Its indexes count the samples of the segmenter's output.
type span struct {
	stream media.StreamID
	// startTime is the capture time at startIndex, which is the first voiced frame.
	startTime                 clock.Instant
	startIndex, voiceEndIndex int64
}

func (found *span) getCaptureTime(index int64) clock.Instant {
	return found.startTime.Add(getDuration(min(max(index, found.startIndex), found.voiceEndIndex) - found.startIndex))
}

// segmenter omits the silence from one speaker's audio, and maps the positions in its output to capture times.
type segmenter struct {
	writeBlock func(block audioBlock)
	// sampleCount is the length of the output before the current call of writeBlock.
	sampleCount int64
	spans       []span
	isInSpan    bool
	preroll     []int16
	// stream and nextTime describe the sample that would continue the input.
	stream   media.StreamID
	nextTime clock.Instant
}

func (segments *segmenter) emitBlock(block audioBlock) {
	segments.writeBlock(block)
	segments.sampleCount += int64(len(block.samples))
}

// addSamples takes ownership of samples, whose first was captured at captureTime.
func (segments *segmenter) addSamples(stream media.StreamID, captureTime clock.Instant, samples []int16) {
	switch gap := captureTime.Sub(segments.nextTime); {
	case stream != segments.stream || gap.Abs() > maxGapDuration || !segments.isInSpan && gap.Abs() > minGapDuration:
		segments.endSpan()
		segments.stream, segments.nextTime = stream, captureTime
	case gap > minGapDuration:
		segments.emitBlock(audioBlock{samples: make([]int16, countSamples(gap))})
		segments.nextTime = captureTime
	}
	startTime, hasVoice := segments.nextTime, isVoiced(samples)
	segments.nextTime = startTime.Add(getDuration(int64(len(samples))))
	if !segments.isInSpan && !hasVoice {
		segments.preroll = append(segments.preroll, samples...)
		segments.preroll = segments.preroll[max(int64(len(segments.preroll))-countSamples(prerollDuration), 0):]
		return
	}
	if !segments.isInSpan {
		added := span{stream: stream, startTime: startTime, startIndex: segments.sampleCount + int64(len(segments.preroll))}
		segments.spans = append(segments.spans[max(len(segments.spans)+1-maxSpanCount, 0):], added)
		samples, segments.preroll, segments.isInSpan = append(segments.preroll, samples...), nil, true
	}
	segments.emitBlock(audioBlock{samples: samples})
	if current := &segments.spans[len(segments.spans)-1]; hasVoice {
		current.voiceEndIndex = segments.sampleCount
	} else if segments.sampleCount-current.voiceEndIndex >= countSamples(hangoverDuration) {
		segments.endSpan()
	}
}

// endSpan is also called when the input pauses.
func (segments *segmenter) endSpan() {
	if segments.isInSpan {
		segments.emitBlock(audioBlock{samples: make([]int16, countSamples(separatorDuration)), isSeparator: true})
	}
	segments.isInSpan, segments.preroll = false, nil
}

// locateSpeech returns the stream and the capture times of the voice between two positions of the output, if it has any.
func (segments *segmenter) locateSpeech(startIndex, endIndex int64) (stream media.StreamID, start, end clock.Instant, isFound bool) {
	spans := slices.DeleteFunc(slices.Clone(segments.spans), func(candidate span) bool {
		return candidate.voiceEndIndex <= startIndex || candidate.startIndex >= endIndex
	})
	if len(spans) == 0 {
		return stream, 0, 0, false
	}
	return spans[0].stream, spans[0].getCaptureTime(startIndex), spans[len(spans)-1].getCaptureTime(endIndex), true
}
