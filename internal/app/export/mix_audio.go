package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"golang.org/x/sync/errgroup"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// The MP4's sound is mixed and encoded in segments, in parallel, because one ffmpeg does both on about one core.
// See journal/decisions/parallel-mix.md.
const (
	sampleRate, aacFrameSampleCount = 48000, 1024
	// segmentDuration and segmentMargin are whole numbers of AAC frames, of which three last 64 ms.
	segmentDuration = 960 * 64 * time.Millisecond
	// segmentMargin is encoded on both sides of a segment and discarded. In it the decoders, the limiter and the encoder converge.
	segmentMargin = 8 * 64 * time.Millisecond
	// mixDirectory is in workDirectory, and has the voices' segments.
	mixDirectory = "mix"
	// mixedAudioName is an ADTS file. Its first frame precedes time 0, and only primes a decoder.
	mixedAudioName = mixDirectory + "/mix.aac"
)

func countSamples(duration time.Duration) int {
	return int(duration.Microseconds() * sampleRate / 1e6)
}

// getSegmentInput returns the span that is encoded for the segment at index.
func getSegmentInput(index int) (start, end time.Duration) {
	return max(time.Duration(index)*segmentDuration-segmentMargin, 0), time.Duration(index+1)*segmentDuration + segmentMargin
}

// encodeSegment returns the ADTS frames of the segment at index, of a mix that ends at endTime.
func (job *exportJob) encodeSegment(ctx context.Context, voices []*MediaFile, interpreted ranges.Set, index int, endTime time.Duration) ([]byte, error) {
	start, end := getSegmentInput(index)
	var arguments []string
	filters := []string{fmt.Sprintf("anullsrc=r=%d:cl=stereo,atrim=end_sample=%d[silence]", sampleRate, countSamples(min(end, endTime)-start))}
	labels := []string{"[silence]"}
	for _, voice := range voices {
		if index < len(voice.splitter.segments) && voice.splitter.segments[index].name != "" {
			segment, label := voice.splitter.segments[index], fmt.Sprintf("[voice%d]", len(labels))
			filter := fmt.Sprintf("[%d:a]atrim=start_sample=%d", len(labels)-1, countSamples(segment.leadDuration))
			if voice.Language == media.OriginalLanguage {
				filter += buildAttenuationFilter(interpreted, start-segment.leadDuration, end)
			}
			filters = append(filters, filter+label)
			arguments, labels = append(arguments, "-i", workDirectory+"/"+mixDirectory+"/"+segment.name), append(labels, label)
		}
	}
	filters = append(filters, fmt.Sprintf("%samix=inputs=%d:duration=first:normalize=0,alimiter=level=0:latency=1", strings.Join(labels, ""), len(labels)))
	var output bytes.Buffer
	if err := job.runFFmpeg(ctx, append(arguments, "-filter_complex", strings.Join(filters, ";"), "-c:a", "aac", "-b:a", "128k", "-f", "adts", "pipe:1"), &output); err != nil {
		return nil, err
	}
	var frames mpeg4audio.ADTSPackets
	if err := frames.Unmarshal(output.Bytes()); err != nil {
		return nil, fmt.Errorf("parse the sound from %v: %w", start, err)
	}
	// The encoder's frame n + 1 decodes to the samples of the input's frame n.
	getFrameIndex := func(programmeTime time.Duration) int {
		return 1 + countSamples(programmeTime-start)/aacFrameSampleCount
	}
	if expectedCount := getFrameIndex(min(end, endTime)); len(frames) < expectedCount {
		return nil, fmt.Errorf("the sound from %v has %d AAC frames, expected at least %d", start, len(frames), expectedCount)
	}
	if segmentEnd := end - segmentMargin; segmentEnd < endTime {
		frames = frames[:getFrameIndex(segmentEnd)]
	}
	if index > 0 {
		frames = frames[getFrameIndex(start+segmentMargin):]
	}
	return frames.Marshal()
}

// writeMixedAudio writes mixedAudioName. The speakers among voices are attenuated in the milliseconds of interpreted.
func (job *exportJob) writeMixedAudio(voices []*MediaFile, interpreted ranges.Set) error {
	var endTime time.Duration
	for _, voice := range voices {
		if voice.splitter.err != nil {
			return voice.splitter.err
		}
		endTime = max(endTime, voice.splitter.endTime)
	}
	file, err := os.Create(job.getWorkPath(mixedAudioName))
	if err != nil {
		return err
	}
	return errors.Join(job.encodeSegments(file, voices, interpreted, endTime), file.Close())
}

// encodeSegments writes the segments to output in order. Each worker keeps its segment until the previous one is written.
func (job *exportJob) encodeSegments(output io.Writer, voices []*MediaFile, interpreted ranges.Set, endTime time.Duration) error {
	encoders, ctx := errgroup.WithContext(job.ctx)
	encoders.SetLimit(runtime.GOMAXPROCS(0))
	segmentCount, previousWrite := int((endTime+segmentDuration-1)/segmentDuration), make(chan struct{})
	close(previousWrite)
	for index := range segmentCount {
		awaitedWrite, ownWrite := previousWrite, make(chan struct{})
		previousWrite = ownWrite
		encoders.Go(func() error {
			frames, err := job.encodeSegment(ctx, voices, interpreted, index, endTime)
			if err != nil {
				return err
			}
			select {
			case <-awaitedWrite:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			defer close(ownWrite)
			job.reportProgress(MixingStage, int64(index+1), 2*int64(segmentCount))
			_, err = output.Write(frames)
			return err
		})
	}
	return encoders.Wait()
}
